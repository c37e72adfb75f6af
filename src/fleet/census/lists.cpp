#include "fleet/census/lists.hpp"

#include <set>
#include <utility>

namespace kestrel::census {
namespace {

constexpr std::size_t kListsMax = 2 * ListsNeeded::kSilentMax;  // of each kind
constexpr std::string_view kSavedMagic = "kestrel lists 1\n";
constexpr unsigned kUnansweredMax = 5;

void remember(std::deque<SharedList>& lists, SharedList list) {
  if (lists.size() == kListsMax) lists.pop_front();
  lists.push_back(std::move(list));
}

}  // namespace

void Lists::set_own(SharedList list) {
  if (list && (own_.empty() || own_.back()->digest() != list->digest())) remember(own_, std::move(list));
}

SharedList Lists::find(const crypto::Hash& hash) const {
  for (const auto* lists : {&fetched_, &own_}) {
    const auto found = std::ranges::find(*lists, hash, [](const SharedList& list) { return list->digest().hash; });
    if (found != lists->end()) return *found;
  }
  return nullptr;
}

Bytes Lists::save(std::span<const Entry> entries) const {
  std::set<crypto::Hash> named;
  for (const Entry& entry : entries) {
    const PeerStatus status = Card::parse(*entry.card).value_or(Card{}).status;
    if (status.needs_list() && find(status.digest.hash)) named.insert(status.digest.hash);
  }
  if (named.empty()) return {};
  Bytes saved = to_bytes(as_bytes(kSavedMagic));
  for (const crypto::Hash& hash : named) Writer(saved).sized(find(hash)->bytes());
  return saved;
}

// A damaged list has another hash, which no card names.
void Lists::restore(Time /*now*/, ByteView saved, Duration /*elapsed*/) {
  Reader in(saved);
  if (as_text(in.raw(kSavedMagic.size())) != kSavedMagic) return;
  while (in.left() > 0) {
    auto list = HeadList::parse(in.sized(kListBytesMax));
    if (list) remember(fetched_, std::make_shared<const HeadList>(std::move(*list)));
  }
}

void Lists::fetch(Time now, const ListsNeeded& needed) {
  std::vector<crypto::Hash> missing = needed.silent;
  if (needed.heard && std::ranges::count(missing, *needed.heard) == 0) missing.push_back(*needed.heard);
  std::erase_if(missing, [&](const crypto::Hash& hash) { return find(hash) != nullptr; });
  std::erase_if(fetches_, [&](const auto& pair) { return std::ranges::count(missing, pair.first) == 0; });
  if (neighbours_.all().empty()) return;
  for (const crypto::Hash& hash : missing) {
    Fetch& fetch = fetches_.try_emplace(hash, Fetch{ListFetch(hash)}).first->second;
    fetch.required = hash == needed.heard;
    if (!fetch.required && fetch.unanswered >= kUnansweredMax) continue;
    ++fetch.unanswered;
    fetch.pages.request(now, neighbours_);
  }
}

bool Lists::awaited() const {
  return !neighbours_.all().empty() && std::ranges::any_of(fetches_, [](const auto& pair) {
    return pair.second.required || pair.second.unanswered < kUnansweredMax;
  });
}

void Lists::on(Time now, link::ConnectionId from, const ListRequest& request) {
  if (const SharedList list = find(request.hash)) answer(now, neighbours_, from, request, *list);
}

void Lists::on(link::ConnectionId from, const ListPage& page) {
  const auto fetch = fetches_.find(page.hash);
  if (fetch == fetches_.end()) return;
  fetch->second.unanswered = 0;
  SharedList list = fetch->second.pages.on(from, page);
  if (!list) return;
  fetches_.erase(fetch);
  remember(fetched_, std::move(list));
}

}  // namespace kestrel::census
