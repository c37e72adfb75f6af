#include "store/staging/salvage.hpp"

#include "store/serving/server.hpp"

namespace kestrel::store {
namespace {

Bitmap complement(const Bitmap& set) {
  Bitmap others(set.size());
  for (auto at = set.find(false); at < set.size(); at = set.find(false, at + 1)) others.set(at);
  return others;
}

std::vector<bundle::LocalCopy> with_seeds_prepared(std::vector<bundle::LocalCopy> copies, const Context& context) {
  const Config& config = context.config;
  for (const bundle::LocalCopy& seed : config.sealed_seeds) {
    std::ranges::replace(copies, seed.top, seed, &bundle::LocalCopy::top);
  }
  for (bundle::LocalCopy& copy : copies) {
    if (!config.seed_guard || std::ranges::count(config.seed_from, copy.top) == 0) continue;
    copy.guard = [&context](const std::string& top, const auto& task) {
      const bool answered = context.config.seed_guard(top, task);
      if (!answered) context.outputs.notify(hung_seed_remark(top));
      return answered;
    };
  }
  return copies;
}

}  // namespace

Salvage::Salvage(const Context& context, const VersionId& version, std::shared_ptr<const bundle::Index> index,
                 const Bitmap& held, std::vector<bundle::LocalCopy> copies)
    : context_(context),
      version_(version),
      index_(std::move(index)),
      reuse_(context.disk, index_, complement(held), with_seeds_prepared(std::move(copies), context)) {}

PagesWanted Salvage::start(Planned& plan) {
  plan.local = local_ = reuse_.local();
  plan.reusable = reusable_ = reuse_.reusable();
  PagesWanted wanted{.version = version_};
  for (auto at = reusable_.find(true); at < reusable_.size(); at = reusable_.find(true, at + 1)) {
    const BlobRef& list = index_->segments[at].chunk_list;
    if (lists_.try_emplace(list).second) wanted.pages.push_back({list, at});
  }
  return wanted;
}

bool Salvage::step() {
  if (reuse_.surveyed()) return false;
  reuse_.step();
  return true;
}

std::optional<bundle::Reuse::Whole> Salvage::read_whole(std::uint32_t segment) const {
  return reuse_.read_whole(segment);
}

void Salvage::settle(std::uint32_t segment) {
  if (local_.test(segment)) local_.set(segment, false);
}

void Salvage::put_list(const BlobRef& page, const SharedBytes& bytes) {
  const auto list = lists_.find(page);
  if (list == lists_.end()) return;
  list->second = bytes ? bytes : std::make_shared<const Bytes>();  // which lists nothing
  if (bytes) context_.server.offer_list(version_, page, bytes);
}

void Salvage::recall(Recalled answer) {
  if (reusable_.test(answer.segment)) return waiting_.push_back(std::move(answer));
  context_.outputs.notify(std::move(answer));
}

bool Salvage::ready(std::uint32_t segment) const { return lists_.at(index_->segments[segment].chunk_list) != nullptr; }

void Salvage::hurry(std::uint32_t segment) {
  const auto answer = std::ranges::find(waiting_, segment, &Recalled::segment);
  if (answer == waiting_.end() || ready(segment)) return;
  context_.outputs.notify(std::move(*answer));
  waiting_.erase(answer);
}

Time Salvage::poll(Time now) {
  const auto next = std::ranges::find_if(waiting_, [&](const Recalled& answer) { return ready(answer.segment); });
  if (next == waiting_.end() || !reuse_.surveyed()) return kNever;
  const SharedBytes& list = lists_.at(index_->segments[next->segment].chunk_list);
  for (bundle::Reuse::Range& range : reuse_.read_parts(next->segment, *list)) {
    next->known.push_back({range.offset, std::move(range.bytes)});
  }
  context_.outputs.notify(std::move(*next));
  waiting_.erase(next);
  return now;
}

}  // namespace kestrel::store
