#include "net/trust/catch_up.hpp"

namespace kestrel::trust {
namespace {

constexpr std::size_t kFetchesMax = 8, kHadMax = 256, kPagesMin = 8;
constexpr unsigned kUnansweredMax = 4;
constexpr Duration kPatience = 300ms, kRest = 5s;
// A site's members all hear of long records at once. If they wait, the first can fetch them for the rest.
constexpr Duration kNearRtt = 15ms, kWaitPerPage = 25ms;

}  // namespace

void CatchUp::on_offer(Time now, link::ConnectionId from, const Summary& records) {
  on_closed(now, from);
  if (had_.contains(records) || own_->begins_with(records)) return;
  const std::uint32_t pages = Page::count(records) - std::min(Page::count(records), Page::count(own_->summary()));
  const double wait = endpoint_.remote(from).rtt > kNearRtt ? random_.uniform() * to_seconds(kWaitPerPage) * pages : 0;
  sources_[from] = {records, now + from_seconds(wait)};
  due_ = now;
}

void CatchUp::on_closed(Time now, link::ConnectionId connection) {
  if (sources_.erase(connection) == 0) return;
  for (auto& [records, fetch] : fetches_) {
    if (fetch.source == connection) fetch.source.reset(), due_ = now;
  }
}

std::optional<Bytes> CatchUp::on(Time now, link::ConnectionId from, Page page) {
  const Summary records = page.records;
  const auto found = fetches_.find(records);
  if (found == fetches_.end() || found->second.source != from) return std::nullopt;
  Fetch& fetch = found->second;
  const bool is_last = page.number == fetch.last_asked;
  switch (fetch.transfer.add(std::move(page))) {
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
      Bytes bytes = fetch.transfer.bytes();
      if (had_.size() == kHadMax) had_.clear();
      had_.insert(records);
      drop(records);
      return bytes;
  }
  return std::nullopt;
}

void CatchUp::on_own_changed() {
  std::set<Summary> offered;
  for (const auto& [connection, source] : sources_) offered.insert(source.records);
  for (const auto& [records, fetch] : fetches_) offered.insert(records);
  for (const Summary& records : offered) {
    if (own_->begins_with(records)) drop(records);
  }
}

void CatchUp::drop(const Summary& records) {
  fetches_.erase(records);
  std::erase_if(sources_, [&](const auto& source) { return source.second.records == records; });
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

// In a random order, so that no caller can keep every place with records that never come.
void CatchUp::choose_sources(Time now) {
  std::vector<std::pair<std::uint64_t, link::ConnectionId>> usable;
  for (const auto& [connection, source] : sources_) {
    if (source.usable_at <= now) usable.emplace_back(random_.next(), connection);
    if (source.usable_at > now) due_ = std::min(due_, source.usable_at);
  }
  std::ranges::sort(usable);
  for (const auto& [lot, connection] : usable) {
    const Summary& records = sources_.at(connection).records;
    if (!fetches_.contains(records) && !make_room()) continue;
    Fetch& fetch = fetches_.try_emplace(records, Fetch{{records, own_}}).first->second;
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
  for (auto& [records, fetch] : fetches_) {
    if (fetch.source && now >= fetch.ask_at) ask(now, fetch);
    if (fetch.source) due_ = std::min(due_, fetch.ask_at);
  }
  return due_;
}

}  // namespace kestrel::trust
