#include "store/retention.hpp"

#include "bundle/names.hpp"
#include "store/in_use.hpp"
#include "store/installer.hpp"
#include "store/paths.hpp"

namespace kestrel::store {
namespace {

constexpr Duration kLookEvery = 2s;
constexpr Duration kRetryAfterFault = 8s;
constexpr Duration kRetryAfterRefusal = 10min;  // only a person can mend that

std::string closed_memo(const std::string& top) { return top + std::string(paths::kClosedMemoSuffix); }

bool running_low(const Context& context) {
  constexpr std::uint64_t kLowBytes = 64 << 20, kLowInodes = 1000;
  const auto free = context.disk.space(context.config.out);
  return free && (free->bytes < kLowBytes || free->inodes < kLowInodes);
}

}  // namespace

Retention::Retention(const Context& context, std::string bundle_name, Describe describe, Needed needed)
    : context_(context),
      name_(std::move(bundle_name)),
      describe_(std::move(describe)),
      needed_(std::move(needed)),
      shortages_seen_(context.room.shortages()) {}

void Retention::stop() {
  glance_.reset();
  pruner_.reset();
  left_.clear();
  listed_ = giving_up_ = false;
  shortages_seen_ = context_.room.shortages();
}

void Retention::give_up() {
  stop();
  giving_up_ = true;
}

Result<Time> Retention::step(Time now, const std::shared_ptr<const bundle::Index>& guess) {
  if (glance_) {
    if (glance_->step()) end_glance(now);
    return now;
  }
  if (pruner_) {
    const Result<bool> over = pruner_->step();
    if (over.value_or(true)) end_pass(now, over ? pruner_->trouble() : tl::unexpected(over.error()));
    return now;
  }
  if (!listed_) {
    listed_ = !KESTREL_TRY(start_next(now, guess));
    return now;
  }
  if (left_.empty()) return kNever;
  if (now < look_at_) return look_at_;
  look_at_ = now + kLookEvery;
  // Another bundle, or another program, needs the room more.
  const bool keeps_any = std::ranges::any_of(left_, [](const auto& tree) { return tree.second.whole; });
  if (keeps_any && (context_.room.shortages() != shortages_seen_ || running_low(context_))) give_up();
  const auto due = [&](const auto& tree) {
    const auto free = [&](const std::string& path) {
      return !in_use(context_.disk, path) && !is_empty_with_reader(context_.disk, path);
    };
    return now >= tree.second.retry_at || std::ranges::any_of(tree.second.in_use, free);
  };
  if (std::erase_if(left_, due) > 0) listed_ = false;
  const auto watched = std::ranges::find_if(left_, [&](const auto& tree) { return now >= tree.second.glance_at; });
  if (watched != left_.end()) glance_.emplace(context_.disk, watched->first);
  return listed_ && !glance_ ? look_at_ : now;
}

// A program that has one of its folders open may save a file there at any time.
void Retention::end_glance(Time now) {
  Left& left = left_[glance_->top()];
  if (left.sum.value_or(glance_->sum()) != glance_->sum()) left.retry_at = look_at_ = now;
  left.sum = glance_->sum();
  left.glance_at = now + glance_->pause();
  glance_.reset();
}

bool Retention::stays(const std::vector<Replaced>& trees, std::size_t at) const {
  // Without hard links each tree is a whole copy, which a stick can seldom spare.
  if (giving_up_ || ended_ || context_.disk.may_lack_modes(context_.config.out)) return false;
  if (needed_(trees[at])) return true;
  if (trees[at].damaged) {
    return at + 1 == trees.size() &&
           context_.disk.stat(trees[at].top).value_or(disk::Stat{}).kind == disk::Kind::folder;
  }
  return std::ranges::all_of(std::span(trees).subspan(at + 1), &Replaced::damaged);
}

Result<bool> Retention::start_next(Time now, const std::shared_ptr<const bundle::Index>& guess) {
  const std::string& out = context_.config.out;
  const std::vector<Replaced> trees = KESTREL_TRY(list_replaced(context_, name_));
  const auto next = std::ranges::find_if(trees, [&](const Replaced& tree) { return !left_.contains(tree.top); });
  if (next == trees.end()) return false;

  // A move aside that a kill parted from its sync must be durable before the folder that it left is removed.
  // Where this sync promises nothing, the Pruner syncs each folder.
  if (KESTREL_TRY(exists(context_.disk, paths::aside(out)))) KESTREL_TRY(context_.whole_sync.sync(out));
  std::vector<Replaced> newer{{.top = disk::join(out, name_)}};
  newer.insert(newer.end(), next + 1, trees.end());
  for (std::string& folder : list_aside(context_.disk, out, name_)) newer.push_back({.top = std::move(folder)});

  giving_up_ = giving_up_ || running_low(context_);
  Earlier tree = describe_(*next);
  const bool whole = tree.index && stays(trees, next - trees.begin());
  if (!tree.index) tree = {.top = tree.top, .index = guess};
  top_ = tree.top;
  left_[top_].whole = whole;
  glance_.emplace(context_.disk, top_);  // also at one that is to go, since that may be refused
  look_at_ = now;
  const bool closed = closed_.contains(top_) || context_.disk.stat(closed_memo(top_));
  pruner_.emplace(context_, name_, std::move(tree), std::move(newer), guess,
                  whole ? Pruner::Signed::keep : Pruner::Signed::remove,
                  closed ? Pruner::StrayLogs::none : Pruner::StrayLogs::possible);
  return true;
}

void Retention::end_pass(Time now, const Status& trouble) {
  Left& left = left_[top_];
  left.in_use = pruner_->in_use();
  look_at_ = now + kLookEvery;
  const bool refused = !trouble && trouble.error().kind == Error::Kind::denied;
  if (!left.whole && !refused) left.glance_at = kNever;
  // Its reader begins no log.
  const auto is_only_read = [&](const std::string& path) {
    return is_empty_with_reader(context_.disk, path) && !in_use(context_.disk, path);
  };
  if (!trouble) {
    left.retry_at = now + (refused ? kRetryAfterRefusal : kRetryAfterFault);
    if (std::exchange(named_[top_], trouble.error().message) != trouble.error().message) {
      context_.outputs.notify(Remark{fmt::format("part of an earlier copy of {} stays in {} for now: {}", name_,
                                                 bundle::shown(top_), trouble.error().message)});
    }
  } else if (std::ranges::all_of(left.in_use, is_only_read) && exists(context_.disk, top_).value_or(true)) {
    closed_.insert(top_);
    // Without this, a restart would take any later log for one that may be theirs.
    if (pruner_->cleared_databases()) std::ignore = context_.disk.open(closed_memo(top_), disk::Access::create);
  } else if (left.in_use.empty()) {
    closed_.erase(top_);
    left_.erase(top_);
    named_.erase(top_);
  }
  pruner_.reset();
}

}  // namespace kestrel::store
