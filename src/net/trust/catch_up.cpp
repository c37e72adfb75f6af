#include "net/trust/catch_up.hpp"

namespace kestrel::trust {
namespace {

constexpr std::size_t kFetchesMax = 8, kHadMax = 256, kPagesMin = 8;
constexpr unsigned kUnansweredMax = 4;
constexpr Duration kPatience = 300ms, kRest = 5s;
// A site's members all hear of long records at once. If they wait, the first can fetch them for the rest.
constexpr Duration kNearRtt = 15ms, kWaitPerPage = 25ms;

}  // namespace

void CatchUp::on_offer(Time now, link::ConnectionId from, const Edition& edition) {
  on_closed(now, from);
  if (had_.size() >= kHadMax) had_.clear();
  if (edition.part != part_ || had_.contains(edition)) return;
  const Book& own = own_->book(part_);
  if (own.begins_with(edition)) return static_cast<void>(had_.insert(edition));
  const std::uint32_t pages = Page::count(edition) - std::min(Page::count(edition), Page::count(own.edition));
  const double wait = endpoint_.remote(from).rtt > kNearRtt ? random_.uniform() * to_seconds(kWaitPerPage) * pages : 0;
  sources_[from] = {edition, now + from_seconds(wait)};
  due_ = now;
}

void CatchUp::on_closed(Time now, link::ConnectionId connection) {
  if (sources_.erase(connection) == 0) return;
  for (auto& [edition, fetch] : fetches_) {
    if (fetch.source == connection) fetch.source.reset(), due_ = now;
  }
}

std::optional<Bytes> CatchUp::on(Time now, link::ConnectionId from, const Page& page) {
  const Edition& edition = page.edition;
  const auto found = fetches_.find(edition);
  if (found == fetches_.end() || found->second.source != from) return std::nullopt;
  Fetch& fetch = found->second;
  const bool is_last = page.number == fetch.last_asked;
  switch (fetch.transfer.add(page)) {
    case Transfer::Outcome::nothing_new:
      break;
    case Transfer::Outcome::gained:
      fetch.unanswered = 0;
      ++fetch.answered;
      fetch.ask_at = is_last ? now : now + kPatience;
      due_ = std::min(due_, fetch.ask_at);
      break;
    case Transfer::Outcome::spoilt:
      fetch.spoilt = true;
      rest_source(now, fetch);
      break;
    case Transfer::Outcome::whole:
      Bytes bytes = to_bytes(fetch.transfer.entries());
      had_.insert(edition);
      drop(edition);
      return bytes;
  }
  return std::nullopt;
}

void CatchUp::on_own_changed() {
  std::set<Edition> offered;
  for (const auto& [connection, source] : sources_) offered.insert(source.edition);
  for (const auto& [edition, fetch] : fetches_) offered.insert(edition);
  for (const Edition& edition : offered) {
    if (own_->book(part_).begins_with(edition)) drop(edition);
  }
}

void CatchUp::drop(const Edition& edition) {
  fetches_.erase(edition);
  std::erase_if(sources_, [&](const auto& source) { return source.second.edition == edition; });
}

void CatchUp::rest_source(Time now, Fetch& fetch) {
  sources_.at(fetch.source.value()).usable_at = now + kRest;
  fetch.source.reset();
  due_ = now;
}

bool CatchUp::make_room() {
  if (fetches_.size() == kFetchesMax) std::erase_if(fetches_, [](const auto& fetch) { return !fetch.second.source; });
  return fetches_.size() < kFetchesMax;
}

// One for an edition that nobody offers any more.
std::shared_ptr<const Transfer> CatchUp::take_abandoned() {
  const auto found = std::ranges::find_if(fetches_, [&](const auto& fetch) {
    return std::ranges::none_of(sources_, [&](const auto& source) { return source.second.edition == fetch.first; });
  });
  if (found == fetches_.end()) return nullptr;
  return std::make_shared<const Transfer>(std::move(fetches_.extract(found).mapped().transfer));
}

// In a random order, so that no caller can keep every place with records that never come.
void CatchUp::choose_sources(Time now) {
  std::vector<std::pair<std::uint64_t, link::ConnectionId>> usable;
  for (const auto& [connection, source] : sources_) {
    if (source.usable_at <= now) usable.emplace_back(random_.next(), connection);
    if (source.usable_at > now) due_ = std::min(due_, source.usable_at);
  }
  std::ranges::sort(usable);
  for (const auto& [lot, connection] : usable) {
    const Edition& edition = sources_.at(connection).edition;
    if (!fetches_.contains(edition)) {
      if (!make_room()) continue;
      fetches_.emplace(edition, Fetch{{edition, own_, take_abandoned()}});
    }
    Fetch& fetch = fetches_.at(edition);
    if (!fetch.source) {
      fetch.ask_at = now;
    } else if (fetch.spoilt || now < fetch.ask_at ||
               2 * endpoint_.remote(connection).rtt + kNearRtt > endpoint_.remote(*fetch.source).rtt) {
      continue;
    }
    fetch.source = connection;
    fetch.unanswered = 0;
  }
}

void CatchUp::ask(Time now, Fetch& fetch) {
  if (fetch.unanswered == kUnansweredMax) return rest_source(now, fetch);
  const link::ConnectionId source = fetch.source.value();
  PageRequest request{fetch.transfer.wanted(), fetch.transfer.missing()};
  request.pages.resize(std::min(request.pages.size(), kPagesMin + 2 * std::exchange(fetch.answered, 0)));
  endpoint_.send(now, source, encode(request));
  fetch.last_asked = request.pages.back();
  fetch.ask_at = now + kPatience * ++fetch.unanswered + endpoint_.remote(source).rtt;
}

Time CatchUp::poll(Time now) {
  if (now < due_) return due_;
  due_ = kNever;
  choose_sources(now);
  for (auto& [edition, fetch] : fetches_) {
    if (fetch.source && now >= fetch.ask_at) ask(now, fetch);
    if (fetch.source) due_ = std::min(due_, fetch.ask_at);
  }
  return due_;
}

}  // namespace kestrel::trust
