#include "net/trust/gate.hpp"

#include <utility>

#include "core/base/overloaded.hpp"

namespace kestrel::trust {
namespace {

constexpr std::size_t kLobbyMax = 1024;
constexpr Duration kCardEvery = 5s;
constexpr Duration kTellGap = 250ms, kTellGapMax = link::kKeepaliveGap;
constexpr unsigned kQuickTries = 6;  // after which a dormant connection is left alone
constexpr Duration kHandshakeTimeMax = 2 * link::kDialTime + 2 * link::kRoundTripMax;

}  // namespace

Gate::Gate(const Papers& papers, const link::EndpointConfig& config, link::Wire& wire, Inside& inside,
           std::uint64_t seed)
    : inside_(inside),
      records_(papers.records),
      join_(papers.join),
      vouchers_(papers.keys()),
      endpoint_(config, wire, *this),
      machine_(papers.machine.value_or(endpoint_.id())),
      rules_(endpoint_, records_, Part::rules, seed),
      settings_(endpoint_, records_, Part::settings, Random::mix(seed)) {
  choose_ticket();
  require(kLongAgo, {papers.replacements});
}

// ---- Who is admitted ----

// A join key shows that there is a policy, even before this peer has it.
void Gate::choose_ticket() {
  const auto issue = [&](const crypto::Secret& key) { return Ticket::issue(records_->fleet(), endpoint_.id(), key); };
  ticket_.reset();
  if (records_->is_open() && join_) ticket_ = issue(*join_);
  standing_ = records_->standing(endpoint_.id());
  for (const crypto::Secret& voucher : vouchers_) {
    if (standing_ == Standing::waiting) standing_ = records_->standing(endpoint_.id(), ticket_ = issue(voucher));
  }
  endpoint_.set_credentials(own_credentials().encode());
}

Standing Gate::standing_of(const Key& machine, const std::optional<Ticket>& ticket) const {
  if (ticket && good_tickets_.contains(machine)) return Standing::admitted;
  const Standing standing = records_->standing(machine, ticket);
  if (ticket && standing == Standing::admitted && good_tickets_.size() < kAcquaintancesMax)
    good_tickets_.insert(machine);
  return standing;
}

Credentials Gate::credentials_of(link::ConnectionId connection) const {
  const auto caller = callers_.find(connection);
  return caller != callers_.end() ? caller->second.credentials
                                  : Credentials::parse(endpoint_.remote(connection).credentials);
}

bool Gate::admits(const Key& machine, const Credentials& credentials) const {
  return standing_ == Standing::admitted && required_.empty() &&
         standing_of(machine, credentials.ticket) == Standing::admitted;
}

bool Gate::admits(link::ConnectionId connection) const {
  return admits(endpoint_.remote(connection).id, credentials_of(connection));
}

// Its records may void the very heads that it would offer.
bool Gate::may_enter(Time now, link::ConnectionId connection) {
  if (rules_.awaits(connection) || has_offers()) return false;
  if (!admits(connection)) return settings_.on_closed(now, connection), false;
  if (!settings_.awaits(connection)) settings_.on_offer(now, connection, credentials_of(connection).settings);
  return !settings_.awaits(connection);
}

bool Gate::agrees(link::ConnectionId connection) const {
  if (!admitted_.contains(connection) && !lobby_.contains(connection)) return false;
  const Credentials theirs = credentials_of(connection), own = own_credentials();
  return theirs.rules == own.rules && (theirs.settings == own.settings || !admits(connection));
}

Gate::Agreement Gate::agreement() const {
  Agreement agreement;
  for (const link::ConnectionId connection : connections()) {
    const link::Remote& remote = endpoint_.remote(connection);
    if (remote.is_onlooker() || records_->is_revoked_for_good(remote.id)) continue;
    ++agreement.peers;
    agreement.agreeing += agrees(connection) ? 1 : 0;
  }
  return agreement;
}

// ---- Connections ----

std::vector<link::ConnectionId> Gate::connections() const {
  std::vector<link::ConnectionId> all;
  std::ranges::merge(admitted_, lobby_, std::back_inserter(all));
  return all;
}

void Gate::meet(const link::Remote& remote, const Credentials& credentials) {
  if (acquaintances_ != nullptr && !remote.is_onlooker()) acquaintances_->add({remote.id, "", credentials.ticket});
}

bool Gate::may_greet(const link::Remote& caller) { return admits(caller.id, Credentials::parse(caller.credentials)); }

// The rest of a peer that waits takes itself to be alone, and would dial without pause.
bool Gate::is_worth_dialling(const link::Address& address) {
  return std::ranges::none_of(lobby_, [&](link::ConnectionId connection) {
    const link::Remote& remote = endpoint_.remote(connection);
    return remote.address == address && remote.unanswered_since == kNever;
  });
}

// A deferral would name other peers.
link::Reception Gate::screen(Time now, const link::Remote& caller) {
  if (!may_greet(caller)) return {};
  meet(caller, Credentials::parse(caller.credentials));  // it may be sent elsewhere
  return inside_.screen(now, caller);
}

void Gate::on_connected(Time now, link::ConnectionId connection, ByteView greeting) {
  rules_.on_offer(now, connection, credentials_of(connection).rules);
  if (now - changed_at_ < kHandshakeTimeMax) telling_[connection] = {tell_at_ = now};  // its hello may be outdated
  if (may_enter(now, connection)) return let_in(now, connection, greeting);
  lobby_.insert(connection);
  if (lobby_.size() > kLobbyMax) endpoint_.close(now, *std::prev(lobby_.end(), kLobbyMax + 1));
  cards_at_ = now;
}

void Gate::let_in(Time now, link::ConnectionId connection, ByteView greeting) {
  lobby_.erase(connection);
  admitted_.insert(connection);
  meet(endpoint_.remote(connection), credentials_of(connection));
  inside_.on_connected(now, connection, greeting);
}

void Gate::on_closed(Time now, link::ConnectionId connection) {
  if (lobby_.erase(connection) == 0) inside_.on_closed(now, connection);
  admitted_.erase(connection);
  callers_.erase(connection);
  telling_.erase(connection);
  turned_away_.erase(connection);
  rules_.on_closed(now, connection);
  settings_.on_closed(now, connection);
  canvass_.on_closed(connection);
}

void Gate::review(Time now) {
  for (const link::ConnectionId connection : admitted_) {
    if (!admits(connection)) endpoint_.close(now, connection);
  }
  for (const link::ConnectionId connection : connections()) {
    if (may_enter(now, connection) && lobby_.contains(connection)) let_in(now, connection, {});
  }
}

// ---- Messages ----

void Gate::on_message(Time now, link::ConnectionId connection, ByteView message) {
  const link::Channel channel = link::channel_of(message[0]);
  if (channel == link::Channel::trust) {
    if (std::optional<Message> decoded = decode(message)) on(now, connection, std::move(*decoded));
  } else if (!lobby_.contains(connection)) {
    inside_.on_message(now, connection, message);
  } else if (channel == link::Channel::census) {
    on_caller(now, connection, message);
  }
}

// A card with a member's name is the only sign that this member has been wiped, so each name has a place of its own.
bool Gate::has_room_for_card(link::ConnectionId connection, ByteView message) {
  if (left_cards_.size() < kCallersMax) return true;
  if (acquaintances_ == nullptr || !turned_away_.insert(connection).second) return false;
  const std::string name = inside_.name_on_card(message);
  const auto is_namesake = [&](const Acquaintance& it) {
    return it.name == name && standing_of(it.id, it.ticket) == Standing::admitted;
  };
  return !name.empty() && std::ranges::any_of(acquaintances_->all(), is_namesake) && doubled_names_.insert(name).second;
}

void Gate::on_caller(Time now, link::ConnectionId connection, ByteView message) {
  const Key& id = endpoint_.remote(connection).id;
  const Standing standing = standing_of(id, credentials_of(connection).ticket);
  // It may be a member that has been restored to its old identity. The records bound the number of those.
  if (standing == Standing::revoked) inside_.on_caller(now, connection, message);
  if (standing != Standing::waiting) return;
  if (!left_cards_.contains(id) && has_room_for_card(connection, message)) left_cards_.insert(id);
  if (left_cards_.contains(id)) inside_.on_caller(now, connection, message);
}

void Gate::on(Time now, link::ConnectionId from, Message message) {
  const auto reply = [&](const Message& answer) { endpoint_.send(now, from, encode(answer)); };
  std::visit(Overloaded{[&](Word& word) { on_word(now, from, word); },
                        [&](PageRequest& request) { on_request(now, from, request); },
                        [&](Page& page) {
                          CatchUp& book = page.edition.part == Part::rules ? rules_ : settings_;
                          if (auto whole = book.on(now, from, page)) offer(now, std::move(*whole));
                        },
                        [&](AcquaintanceRequest& request) {
                          if (standing_of(endpoint_.remote(from).id, credentials_of(from).ticket) != Standing::admitted)
                            return;
                          if (acquaintances_ == nullptr) return reply(AcquaintanceList{});
                          for (const AcquaintanceList& list : acquaintances_->answer(request)) reply(list);
                        },
                        [&](AcquaintanceList& list) { canvass_.on(from, list); }, [](Seals&) {}, [](SealedPage&) {}},
             message);
}

void Gate::on_request(Time now, link::ConnectionId from, const PageRequest& request) {
  const Book& book = records_->book(request.edition.part);
  if (request.edition != book.edition || (book.edition.part == Part::settings && !admits(from)))
    return send_word(now, from);
  for (const std::uint32_t number : request.pages) endpoint_.send(now, from, encode(Page::of(book, number)));
}

void Gate::on_word(Time now, link::ConnectionId from, const Word& word) {
  Caller& caller = callers_.try_emplace(from, Caller{credentials_of(from)}).first->second;
  if (word.serial > caller.serial) {
    // One that has been listed drops its ticket, which this peer needs until it has heard of that.
    caller = {{word.credentials.rules, word.credentials.settings,
               word.credentials.ticket ? word.credentials.ticket : caller.credentials.ticket},
              word.serial};
    rules_.on_offer(now, from, word.credentials.rules);
    settings_.on_closed(now, from);
    if (may_enter(now, from) && lobby_.contains(from)) let_in(now, from, {});
  }
  if (word.heard == serial_) telling_.erase(from);
  if (word.wants_reply) send_word(now, from);
}

void Gate::send_word(Time now, link::ConnectionId to) {
  const std::uint64_t heard = callers_.contains(to) ? callers_.at(to).serial : 0;
  endpoint_.send(now, to, encode(Word{serial_, heard, telling_.contains(to), own_credentials()}));
}

// ---- This peer's own records ----

void Gate::offer(Time now, Bytes records) {
  offered_.push_back(std::move(records));
  tell_at_ = now;
}

void Gate::require(Time now, const Basis& basis) {
  if (records_->covers(basis) || std::ranges::count(required_, basis) > 0) return;
  required_.push_back(basis);
  review(now);
}

void Gate::adopt(Time now, ByteView records) {
  const Result<SharedRecords> merged = records_->merged(records);
  if (!merged) return;
  if ((*merged)->summary() == records_->summary() && (*merged)->rival_recovery() == records_->rival_recovery()) return;
  records_ = (*merged)->upholding(records_->worth_upholding(machine_), endpoint_.id());
  ++serial_;
  changed_at_ = now;
  good_tickets_.clear();
  left_cards_.clear();
  doubled_names_.clear();
  turned_away_.clear();
  std::erase_if(required_, [&](const Basis& basis) { return records_->covers(basis); });
  choose_ticket();
  rules_.on_own_changed();
  settings_.on_own_changed();
  for (const link::ConnectionId connection : connections()) telling_[connection] = {now};
}

void Gate::tell(Time now) {
  tell_at_ = kNever;
  for (auto& [connection, telling] : telling_) {
    if (now >= telling.at) {
      const link::Remote& remote = endpoint_.remote(connection);
      if (++telling.tries <= kQuickTries || remote.vigil != link::Vigil::dormant) send_word(now, connection);
      const unsigned slow_tries = telling.tries - std::min(telling.tries, kQuickTries);
      telling.at = now + remote.rtt + std::min<Duration>(kTellGap + 1s * slow_tries, kTellGapMax);
    }
    tell_at_ = std::min(tell_at_, std::max(telling.at, now + kTellGap));
  }
}

void Gate::leave_cards(Time now) {
  const Bytes card = inside_.calling_card(now);
  cards_at_ = now + (card.empty() ? kTellGap : kCardEvery);
  if (card.empty()) return;
  for (const link::ConnectionId connection : lobby_) endpoint_.send(now, connection, card);
}

Time Gate::poll(Time now) {
  if (has_offers()) {
    for (const Bytes& records : std::exchange(offered_, {})) adopt(now, records);
    review(now);
  }
  if (now >= tell_at_) tell(now);
  const bool calls = standing_ != Standing::admitted && !lobby_.empty();
  if (calls && now >= cards_at_) leave_cards(now);
  return std::min({tell_at_, calls ? cards_at_ : kNever, rules_.poll(now), settings_.poll(now), canvass_.poll(now)});
}

}  // namespace kestrel::trust
