#include "store/staging/salvage.hpp"

#include <ranges>

#include "bundle/names.hpp"
#include "store/records/paths.hpp"

namespace kestrel::store {
namespace {

// A plan that leaves nothing undecided tells truly whether a patch pays. But the link is idle until it is made.
constexpr std::uint64_t kDecidedFirstBytesMax = 128 << 20;
constexpr Duration kSyncDelay = 1s;

Bitmap complement(const Bitmap& set) {
  Bitmap others(set.size());
  for (auto at = set.find(false); at < set.size(); at = set.find(false, at + 1)) others.set(at);
  return others;
}

Remark hung_copy_remark(const std::string& top) {
  return {fmt::format("the earlier copy in {} does not answer, so its files are fetched: check its drive or share",
                      bundle::shown(top))};
}

std::vector<bundle::LocalCopy> all_copies(const Context& context, const bundle::Head& head, const Location& location,
                                          const Bitmap& held, std::vector<bundle::LocalCopy> copies) {
  const Config& config = context.config;
  for (const SealedSeed& seed : config.sealed_seeds) {
    std::ranges::replace(copies, seed.copy.top, seed.copy, &bundle::LocalCopy::top);
  }
  for (bundle::LocalCopy& copy : copies) {
    const bool is_seed = std::ranges::count(config.seed_from, copy.top) > 0;
    // A former output folder may lie on a share too. What is being published cannot be done without.
    const bool is_elsewhere = !copy.read && copy.top != location.origin && !paths::within(copy.top, config.out);
    if (!config.seed_guard || !(is_seed || is_elsewhere)) continue;
    copy.guard = [&context, is_seed, has_hung = false](const std::string& top, const auto& task) mutable {
      const bool answered = context.config.seed_guard(top, task);
      if (!std::exchange(has_hung, !answered) && !answered)
        context.outputs.notify(is_seed ? hung_seed_remark(top) : hung_copy_remark(top));
      return answered;
    };
  }
  copies.push_back({.top = location.top, .index = location.index, .held = held, .kind = bundle::LocalCopy::Kind::own});
  std::ranges::move(context.installed.besides(head.name), std::back_inserter(copies));
  return copies;
}

}  // namespace

Salvage::Salvage(const Context& context, const SavedVersion& version, const Location& location, const Bitmap& held,
                 std::vector<bundle::LocalCopy> copies)
    : context_(context),
      version_(version.head().id()),
      index_(location.index),
      recogniser_(location.recogniser),
      reuse_(context.disk, index_, complement(held),
             all_copies(context, *version.head(), location, held, std::move(copies))),
      arriving_(context.disk, version),
      saved_lists_(arriving_.read_lists()) {
  if (context.disk.may_lack_modes(context.config.out)) reuse_.look_in_place();  // see Forerunners::File
}

bool Salvage::planned() const {
  return reuse_.planned() && (!reuse_.can_decide() || decided_bytes_ > kDecidedFirstBytesMax);
}

std::optional<Bitmap> Salvage::novel(const Bitmap& held) const {
  if (!reuse_.planned() || reuse_.awaits_any()) return std::nullopt;
  Bitmap novel = complement(held);
  for (auto at = local().find(true); at < novel.size(); at = local().find(true, at + 1)) novel.set(at, false);
  return novel;
}

PagesWanted Salvage::start(Planned& plan) {
  started_ = true;
  plan.local = reuse_.local();
  plan.reusable = reuse_.reusable();
  PagesWanted wanted{.version = version_};
  for (std::uint32_t segment = 0; segment < plan.local.size(); ++segment) {
    if (reuse_.undecided().test(segment)) plan.local.set(segment);
    want_list(segment, wanted);
    if (plan.held.test(segment)) settle(segment, true);  // it may have been found before its list was wanted
  }
  return wanted;
}

void Salvage::want_list(std::uint32_t segment, PagesWanted& wanted) {
  const BlobRef& list = index_->segments[segment].chunk_list;
  if (!reuse_.reusable().test(segment) || !lists_.try_emplace(list).second) return;
  if (const auto saved = saved_lists_.extract(list)) return put_list(list, saved.mapped());
  wanted.pages.push_back({list, segment});
}

bool Salvage::step(bool at_once) {
  if (const std::optional<std::uint32_t> segment = reuse_.decide()) {
    decided_bytes_ += index_->segments[*segment].plain.bytes;
    if (!started_ || reuse_.local().test(*segment)) return true;
    PagesWanted wanted{.version = version_};
    want_list(*segment, wanted);
    if (!wanted.pages.empty()) context_.outputs.notify(std::move(wanted));
    context_.outputs.notify(Lost{version_, {*segment}});
    return true;
  }
  // A peer that takes a patch never asks for chunks.
  if (reuse_.surveyed() || (started_ && waiting_.empty() && !at_once)) return false;
  reuse_.step();
  return true;
}

Uses Salvage::uses(const Bitmap& held) {
  const std::vector<bundle::LocalCopy>& copies = reuse_.copies();
  std::vector<Use> by_copy(copies.size());
  std::vector<patch::RangeSet> claimed(copies.size());  // by any segment
  bool is_sure = true;
  for (std::uint32_t at = 0; at < held.size(); ++at) {
    if (!sources_.contains(at)) {
      const auto list = lists_.find(index_->segments[at].chunk_list);
      auto found = reuse_.sources_of(at, list == lists_.end() ? nullptr : list->second);
      is_sure = is_sure && (found || held.test(at));
      if (!found) continue;
      sources_[at] = std::move(*found);
    }
    for (const bundle::Reuse::Stretch& source : held.test(at) ? std::span<bundle::Reuse::Stretch>{} : sources_[at])
      by_copy[source.start.copy].wanted.add({source.start.offset, source.bytes});
  }
  if (!is_sure) {
    for (const bundle::Reuse::Stretch& source : sources_ | std::views::values | std::views::join)
      claimed[source.start.copy].add({source.start.offset, source.bytes});
    for (const bundle::Reuse::Stretch& dropped : reuse_.dropped()) {
      for (const patch::Range& range : claimed[dropped.start.copy].gaps({dropped.start.offset, dropped.bytes}))
        by_copy[dropped.start.copy].doubtful.add(range);
    }
  }
  Uses uses;
  for (std::size_t at = 0; at < copies.size(); ++at) {
    by_copy[at].index = copies[at].index;
    uses.try_emplace(copies[at].top, std::move(by_copy[at]));
  }
  return uses;
}

bool Salvage::may_take_more(const Bitmap& held) const {
  for (auto at = held.find(false); at < held.size(); at = held.find(false, at + 1)) {
    if (local().test(at) || reuse_.undecided().test(at) || reuse_.reusable().test(at)) return true;
  }
  return false;
}

bool Salvage::awaits_lists() const {
  return std::ranges::any_of(lists_, [](const auto& list) { return list.second == nullptr; });
}

std::optional<Origin> Salvage::origin_of(std::uint32_t segment) const {
  const std::optional<bundle::Reuse::Source> source = reuse_.source_of(segment);
  if (!source || source->copy->read) return std::nullopt;
  return Origin{source->copy->top, source->copy->index->tree, source->offset};
}

void Salvage::settle(std::uint32_t segment, bool held) {
  reuse_.settle(segment, held);
  // The list of a held segment is no longer fetched, so a recall after its loss must not wait for that.
  const BlobRef& page = index_->segments[segment].chunk_list;
  if (held && lists_.contains(page) && !ready(segment)) put_list(page, nullptr);
  const auto answered = [&](const Recalled& answer) { return held && answer.segment == segment; };
  if (std::erase_if(waiting_, answered) > 0) context_.outputs.notify(Recalled{version_, segment});
}

void Salvage::put_list(const BlobRef& page, const SharedBytes& bytes, bool has_room) {
  const auto list = lists_.find(page);
  if (list == lists_.end()) return;
  list->second = bytes ? bytes : std::make_shared<const Bytes>();  // which lists nothing
  if (bytes) context_.server.offer_list(version_, page, bytes);
  if (bytes && has_room) arriving_.add_list(*bytes);
}

void Salvage::recall(Recalled answer) {
  if (reuse_.reusable().test(answer.segment)) return waiting_.push_back(std::move(answer));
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
  if (now >= sync_at_) arriving_.sync();
  sync_at_ = arriving_.unsynced() ? std::min(sync_at_, now + kSyncDelay) : kNever;
  const auto next = std::ranges::find_if(waiting_, [&](const Recalled& answer) { return ready(answer.segment); });
  if (next == waiting_.end() || !reuse_.surveyed()) return sync_at_;
  const SharedBytes& list = lists_.at(index_->segments[next->segment].chunk_list);
  for (bundle::Reuse::Range& range : reuse_.read_parts(next->segment, *list)) {
    next->known.push_back({range.offset, std::move(range.bytes)});
  }
  context_.outputs.notify(std::move(*next));
  waiting_.erase(next);
  return now;
}

}  // namespace kestrel::store
