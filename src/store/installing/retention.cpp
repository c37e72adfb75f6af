#include "store/installing/retention.hpp"

#include "bundle/names.hpp"
#include "core/disk/in_use.hpp"
#include "store/inspect/companions.hpp"
#include "store/installing/outer_logs.hpp"
#include "store/records/leftovers.hpp"
#include "store/records/paths.hpp"

namespace kestrel::store {
namespace {

constexpr Duration kLookEvery = 2s;
constexpr Duration kRetryAfterFault = 8s;
constexpr Duration kRetryAfterRefusal = 10min;  // only a person can mend that
constexpr std::size_t kToldMax = 100;           // files of one pass

bool running_low(disk::FileSystem& disk, const std::string& out) {
  constexpr std::uint64_t kLowBytes = 64 << 20, kLowInodes = 1000;
  const auto free = disk.space(out);
  return free && (free->bytes < kLowBytes || free->inodes < kLowInodes);
}

}  // namespace

Retention::Retention(const Context& context, std::string out, std::string bundle_name, Judge& judge, Heir heir)
    : context_(context), out_(std::move(out)), name_(std::move(bundle_name)), judge_(judge), heir_(std::move(heir)) {}

void Retention::stop() {
  glance_.reset();
  pruner_.reset();
  left_.clear();
  listed_ = giving_up_ = giving_up_hidden_ = false;
  for (Offer* it : {&spare_, &hidden_}) {
    it->spare.withdraw();
    it->freed = {};
    it->alike_bytes = 0;
  }
  to_offer_ = {};
}

void Retention::give_up() {
  const bool also_hidden = giving_up_hidden_ || hidden_.spare.called_for();
  stop();
  giving_up_ = true;
  giving_up_hidden_ = also_hidden;
}

bool Retention::is_called_for() { return spare_.spare.called_for() || hidden_.spare.called_for(); }

Result<Time> Retention::step(Time now, const std::shared_ptr<const bundle::Index>& newest) {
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
    listed_ = !KESTREL_TRY(start_next(now, newest));
    return now;
  }
  const auto is_idle = [](const auto& home) {
    return home.second.in_use.empty() && std::min(home.second.retry_at, home.second.glance_at) == kNever;
  };
  if (std::ranges::all_of(left_, is_idle)) return kNever;
  if (now < look_at_) return look_at_;
  look_at_ = now + kLookEvery;
  // Another bundle, or another program, needs the room more.
  const bool has_spare = std::ranges::any_of(left_, [](const auto& home) { return home.second.is_spare; });
  if (has_spare && (is_called_for() || running_low(context_.disk, out_))) give_up();
  const auto due = [&](const auto& home) {
    const auto free = [&](const std::string& path) {
      return !disk::in_use(context_.disk, path) &&
             (home.second.goal == Pruner::Goal::withdraw || !disk::has_handle(context_.disk, path));
    };
    return now >= home.second.retry_at || std::ranges::any_of(home.second.in_use, free);
  };
  if (std::erase_if(left_, due) > 0) listed_ = false;
  const auto watched = std::ranges::min_element(left_, {}, [](const auto& home) { return home.second.glance_at; });
  if (watched != left_.end() && now >= watched->second.glance_at) glance_.emplace(context_.disk, watched->first);
  return listed_ && !glance_ ? look_at_ : now;
}

// A program that has one of its folders open may save a file there at any time.
void Retention::end_glance(Time now) {
  Left& left = left_[glance_->top()];
  if (left.sum.value_or(glance_->sum()) != glance_->sum()) {
    left.retry_at = look_at_ = now;
    settled_.erase(glance_->top());
  }
  left.sum = glance_->sum();
  left.glance_at = now + glance_->pause();
  glance_.reset();
}

Result<bool> Retention::tidy(const Home& home, Left& left) {
  disk::FileSystem& disk = context_.disk;
  const std::string path = disk::join(out_, name_);
  if (awaits_logs(disk, home) && disk.stat(path).value_or(disk::Stat{}).kind != disk::Kind::file) {
    if (disk::has_handle(disk, home.top) && inspect::own_log(disk, path).value_or(path)) left.in_use = {home.top};
    if (disk::has_writer(disk, home.top)) left.in_use = {home.top};
    if (!left.in_use.empty()) return false;
    KESTREL_TRY(send_logs_after(disk, path, home));
  }
  if (home.adopted) KESTREL_TRY(settle_log_copies(context_, path, home));
  return !KESTREL_TRY(remove_if_vacant(disk, home));
}

Pruner::Others Retention::others_than(const Home& home, std::span<const Home> homes) const {
  Pruner::Others others{{judge_.newest_top(), records::shown_top(context_.disk, disk::join(out_, name_))}};
  for (const Home& later : homes) {
    if (later.serial > home.serial) others.tops.push_back(later.top);
  }
  std::erase(others.tops, home.top);
  others.tops.push_back(disk::join(out_, name_));
  return others;
}

void Retention::offer(const Earlier& tree, const bundle::Index* newest, Offer& to) {
  std::set<BlobRef> lasting;
  for (std::size_t at = 0; newest != nullptr && at < newest->segments.size(); ++at)
    lasting.insert(newest->segments[at].plain);
  const auto freed_by = [&](const std::string& path, const disk::Stat& file) -> std::optional<std::uint64_t> {
    const std::string relative = path.substr(std::min(tree.top.size() + 1, path.size()));
    const auto has_it = [&](const std::string& top) {
      return context_.disk.stat(disk::join(top, relative)).value_or(disk::Stat{}).inode == file.inode;
    };
    if (file.names > 1 && file.names > 1 + std::ranges::count_if(unfinished_, has_it)) return std::nullopt;
    const auto entry = tree.index->tree.find(relative);
    if (!entry || pruner_->work().contains(path)) return std::nullopt;
    std::uint64_t alike = 0;
    for (auto [at, end] = tree.index->segments_of(*entry); at < end; ++at) {
      if (const BlobRef& plain = tree.index->segments[at].plain; lasting.contains(plain)) alike += plain.bytes;
    }
    to.alike_bytes += std::min(alike, file.size);
    return file.size;
  };
  to.freed += freed_by_removing(context_.disk, tree.top, freed_by);
  to.spare.offer(to.kind, to.freed, to.alike_bytes);
}

Result<bool> Retention::start_next(Time now, const std::shared_ptr<const bundle::Index>& newest) {
  const std::vector<Home> homes = KESTREL_TRY(records::list_homes(context_.disk, out_, name_));
  const auto next = std::ranges::find_if(homes, [&](const Home& home) { return !left_.contains(home.folder); });
  if (next == homes.end()) return false;

  const Fate fate = judge_.fate_of(*next, homes);
  Left left;
  const bool is_settled = fate == Fate::replaced && settled_.contains(next->folder) &&
                          context_.disk.stat(next->memo(paths::kKeptMemoSuffix));
  const bool needs_pass = fate != Fate::in_service && !is_settled && KESTREL_TRY(tidy(*next, left));
  if (!needs_pass) {
    if (is_settled) left.sum = settled_.at(next->folder);
    if (is_settled) left.glance_at = now;
    left_[next->folder] = std::move(left);
    return true;
  }

  Earlier tree = judge_.describe(*next);
  giving_up_ = giving_up_ || running_low(context_.disk, out_);
  // Without hard links each tree is a whole copy, which a stick can seldom spare.
  left.is_spare = fate == Fate::spare && tree.index && !giving_up_ && !context_.disk.may_lack_modes(out_);
  left.is_hidden = fate == Fate::hidden && !giving_up_hidden_;
  if (fate == Fate::hidden && giving_up_hidden_) judge_.forfeit(*next);
  if (tree.index && (left.is_spare || left.is_hidden)) to_offer_ = {tree, newest};
  const bool stays_whole = left.is_spare || left.is_hidden || fate == Fate::named;
  const Pruner::Goal goal = left.goal = stays_whole               ? Pruner::Goal::list
                                        : fate == Fate::withdrawn ? Pruner::Goal::withdraw
                                                                  : Pruner::Goal::prune;
  if (goal != Pruner::Goal::list || (judge_.is_private() && !tree.is_private))
    std::ignore = context_.disk.set_folder_mode(next->folder, 0700);
  if (goal == Pruner::Goal::prune && tree.index && heir_) heir_(tree, next->memo(paths::kBootMemoSuffix));
  if (!tree.index) tree = {.top = tree.top, .index = newest};
  Pruner::Others others = others_than(*next, homes);
  others.newest = newest;
  home_ = *next;
  left_[home_.folder] = std::move(left);
  glance_.emplace(context_.disk, home_.folder);  // also at one that is to go, since some of it may stay
  look_at_ = now;
  pruner_.emplace(context_, std::move(tree), std::move(others), goal, home_.memo(paths::kBootMemoSuffix),
                  home_.memo(paths::kSlicesMemoSuffix));
  return true;
}

// A file that is still being written is listed too, since that may go on for weeks.
void Retention::list_work() {
  std::set<std::string> kept = pruner_->work();
  std::ranges::copy_if(pruner_->in_use(), std::inserter(kept, kept.end()),
                       [&](const std::string& path) { return disk::has_writer(context_.disk, path); });
  const std::vector<std::string> before = records::read_kept(context_.disk, home_);
  if (std::ranges::equal(kept, before)) return;
  const bool has_index = judge_.describe(home_).index != nullptr;
  std::size_t told = 0;
  for (const std::string& path : pruner_->work()) {
    if (++told > kToldMax) break;
    if (std::ranges::count(before, path) > 0) continue;
    const std::string name = bundle::shown(path.substr(home_.folder.size() + 1)), place = bundle::shown(path);
    const char* why = !has_index ? "no record tells whether {} was added or changed on this machine, so it stays at {}"
                      : pruner_->is_unread(path) ? "{} cannot be read, so it stays at {}"
                                                 : "{} was added or changed on this machine, and stays at {}";
    context_.outputs.notify(Remark{fmt::format(fmt::runtime(why), name, place)});
  }
  if (told > kToldMax)
    context_.outputs.notify(Remark{fmt::format("more such files stay in {}", bundle::shown(home_.folder))});
  if (!records::save_kept(context_.disk, home_, {kept.begin(), kept.end()})) left_[home_.folder].retry_at = look_at_;
}

void Retention::end_pass(Time now, const Status& trouble) {
  Left& left = left_[home_.folder];
  left.in_use = pruner_->in_use();
  look_at_ = now + kLookEvery;
  const bool refused = !trouble && trouble.error().kind == Error::Kind::denied;
  if (trouble || refused) list_work();
  if (const auto [tree, newest] = std::exchange(to_offer_, {}); tree.index)
    offer(tree, newest.get(), left.is_hidden ? hidden_ : spare_);
  if (!trouble) {
    left.retry_at = now + (refused ? kRetryAfterRefusal : kRetryAfterFault);
    if (std::exchange(named_[home_.folder], trouble.error().message) != trouble.error().message) {
      context_.outputs.notify(Remark{fmt::format("part of an earlier copy of {} stays in {} for now: {}", name_,
                                                 bundle::shown(home_.top), trouble.error().message)});
    }
  } else if (left.goal != Pruner::Goal::list && left.in_use.empty()) {
    const Result<bool> removed = remove_if_vacant(context_.disk, home_);
    if (removed.value_or(false)) left = {};
    if (!removed) left.retry_at = now + kRetryAfterFault;
    if (removed == false && left.retry_at == kNever) settled_[home_.folder] = left.sum;
    named_.erase(home_.folder);
  }
  pruner_.reset();
}

}  // namespace kestrel::store
