#include "fleet/census/lists.hpp"

#include <utility>

namespace kestrel::census {
namespace {

using Need = NeededList::Need;

constexpr unsigned kUnansweredMax = 8;
constexpr Duration kAskEvery = 1s;
constexpr std::size_t kOpenHeadsMax = 1 << 19;  // a thousand lists of 500 bundles
// At one time. A list is small if it comes as a difference, but that of a peer which is catching up may not.
constexpr std::size_t kWholeFetchesMax = 4, kFetchesMax = 64, kRequestsMax = 512;

}  // namespace

void Lists::set_own(SharedList list) {
  if (list && (!own_ || own_->digest() != list->digest())) archive_.add(own_ = std::move(list));
}

SharedList Lists::find(const crypto::Hash& hash) const {
  if (own_ && own_->digest().hash == hash) return own_;
  const auto found = open_.find(hash);
  return found == open_.end() ? nullptr : found->second;
}

std::vector<NeededList> Lists::open(std::span<const NeededList> needed) {
  std::map<crypto::Hash, SharedList> opened;
  std::vector<NeededList> missing;
  for (std::size_t heads = 0, largest = 0; const NeededList& each : needed) {
    SharedList list = find(each.hash);
    if (!list) list = archive_.find(each.hash);
    if (!list && each.need != Need::idle) missing.push_back(each);
    if (!list) continue;
    largest = std::max(largest, list->heads().size());
    heads += list->heads().size();
    opened.emplace(each.hash, std::move(list));
    if (heads + largest > kOpenHeadsMax) break;
  }
  open_ = std::move(opened);
  return missing;
}

void Lists::fetch(Time now, std::span<const NeededList> needed) {
  const std::vector<NeededList> missing = open(needed);
  const auto first_read = std::ranges::find_if(needed, [&](const NeededList& it) { return open_.contains(it.hash); });
  const SharedList base = first_read == needed.end() ? own_ : open_.at(first_read->hash);
  const std::size_t neighbours = std::max<std::size_t>(neighbours_.all().size(), 1);
  const std::size_t most =
      base ? std::clamp(kRequestsMax / neighbours, kWholeFetchesMax, kFetchesMax) : kWholeFetchesMax;

  std::map<crypto::Hash, Fetch> earlier = std::exchange(fetches_, {});
  std::map<Need, std::size_t> asked;
  awaited_ = false;
  for (const auto& [need, hash] : missing) {
    const bool is_begun = fetches_.insert(earlier.extract(hash)).inserted;
    const bool is_given_up = is_begun && fetches_.at(hash).unanswered >= kUnansweredMax;
    awaited_ |= !is_given_up || (need == Need::heard && hash == needed.front().hash);
    if (neighbours_.all().empty() || (is_given_up && need != Need::heard)) continue;
    if (++asked[need] > (need == Need::heard ? kWholeFetchesMax : most)) continue;
    Fetch& fetch = fetches_.try_emplace(hash, Fetch{ListFetch(hash, base)}).first->second;
    ++fetch.unanswered;
    fetch.pages.request(now, neighbours_, neighbours_.all(), way_to_(hash));
  }
}

void Lists::want(Time at, const crypto::Hash& hash, link::ConnectionId from) {
  if (archive_.contains(hash) || (wants_.size() == kFetchesMax && !wants_.contains(hash))) return;
  wants_.try_emplace(hash, Want{{ListFetch(hash, own_)}, from, at}).first->second.from = from;
}

Time Lists::poll(Time now) {
  std::erase_if(wants_, [&](const auto& pair) {
    const Want& want = pair.second;
    return archive_.contains(pair.first) || !neighbours_.contains(want.from) ||
           (want.fetch.unanswered >= kUnansweredMax && now >= want.due_at);
  });
  Time next = kNever;
  for (auto& [hash, want] : wants_) {
    if (now >= want.due_at) {
      want.due_at = now + kAskEvery;
      ++want.fetch.unanswered;
      want.fetch.pages.request(now, neighbours_, std::span(&want.from, 1), want.from);
    }
    next = std::min(next, want.due_at);
  }
  return next;
}

void Lists::on(Time now, link::ConnectionId from, const ListRequest& request) {
  if (const SharedList list = archive_.find(request.hash))
    return answer(now, neighbours_, from, request, *list, archive_.find(request.base).get());
  const auto way = request.relay ? way_to_(request.hash) : std::nullopt;
  if (way && way != from) want(now, request.hash, *way);
}

bool Lists::on(link::ConnectionId from, const ListPage& page) {
  const auto take = [&](Fetch& fetch) { return fetch.unanswered = 0, fetch.pages.on(from, page); };
  const auto fetch = fetches_.find(page.hash);
  const auto want = wants_.find(page.hash);
  SharedList list = fetch != fetches_.end() ? take(fetch->second) : nullptr;
  if (!list && want != wants_.end()) list = take(want->second.fetch);
  if (!list) return false;
  archive_.add(list);
  wants_.erase(page.hash);
  if (fetches_.erase(page.hash) > 0) open_.emplace(page.hash, std::move(list));
  return true;
}

}  // namespace kestrel::census
