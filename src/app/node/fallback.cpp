#include "app/node/fallback.hpp"

namespace kestrel::node {
namespace {

constexpr Duration kAskAfter = 750ms, kBlockedAfter = 2s, kUnheardAfter = 3s, kIdlePatience = 10s;
constexpr Duration kProbeGap = 10s, kIdleProbeGap = 5min;
constexpr link::DialOptions kProbe{.gap_first = 2s, .gap_max = 2s, .note = membership::kFirstContact};
// A trial needs so low a rate for so long, with so many seconds of it still to come.
constexpr double kTrickleRate = 250e3, kPolicedSecondsLeft = 60, kThinSecondsLeft = 600;
constexpr Duration kPolicedLasts = 20s, kTrialTime = 15s, kFasterLasts = 1h;
// Each way has this long to find its rate before it is judged. A lossy path's first seconds look like a policer's.
constexpr Duration kSettleTime = kTrialTime / 2;
constexpr Duration kTrialGapMin = 10min, kTrialGapMax = 24h;
constexpr double kFasterBy = 2, kPolicedLoss = 0.6, kHidingLoss = 0.2, kNoQueue = 0.02, kRateSeconds = 2;
constexpr double kPolicedSkew = 0.25, kPolicedShare = 0.05;

}  // namespace

void Fallback::set_contacts(Time now, const std::vector<link::Address>& contacts) {
  by_udp_.clear();
  by_stream_.clear();
  for (const link::Address& contact : contacts) (contact.is_stream() ? by_stream_ : by_udp_).push_back(contact);
  std::erase_if(answerers_,
                [&](const auto& it) { return !it.first.is_stream() && std::ranges::count(by_udp_, it.first) == 0; });
  const auto is_gone = [&](const link::Address& it) { return std::ranges::count(by_udp_, it) == 0; };
  std::erase_if(answered_at_, [&](const auto& it) { return is_gone(it.first); });
  std::erase_if(unreached_, is_gone);
  tell_membership(now);
}

// Until a stream has answered, nobody knows who is behind a URL, or which addresses are one machine's.
bool Fallback::is_needed(const link::Address& stream) const {
  const link::Address plain = stream.by(0);
  if (endpoint_.is_own(plain)) return false;
  if (mode_ != Mode::udp) return true;
  const auto answerer = answerers_.find(stream);
  const auto serves_as_well = [&](const link::Address& contact) {
    const auto other = answerers_.find(contact);
    const bool is_same = answerer != answerers_.end() && other != answerers_.end() && other->second == answerer->second;
    return (contact == plain || is_same) && !unreached_.contains(contact);
  };
  return !unreached_.empty() && std::ranges::none_of(by_udp_, serves_as_well);
}

void Fallback::tell_membership(Time now) {
  std::vector<link::Address> contacts = by_udp_;
  std::ranges::copy_if(by_stream_, std::back_inserter(contacts), std::bind_front(&Fallback::is_needed, this));
  membership_.set_contacts(now, contacts);
}

void Fallback::set_mode(Time now, Mode mode) {
  const bool leaves_streams = mode_ != Mode::udp && mode == Mode::udp;
  if (std::exchange(mode_, mode) != mode) mode_since_ = probed_at_ = now;
  tell_membership(now);
  if (!leaves_streams) return;
  unsure_since_ = unproven_since_ = trickles_since_ = kNever;
  leave_streams(now);
}

void Fallback::leave_streams(Time now) {
  for (const link::Address& contact : silent_contacts())
    endpoint_.dial(now, contact, {.note = membership::kFirstContact});
  for (const link::ConnectionId connection : stream_connections()) {
    if (!is_needed(endpoint_.remote(connection).address)) endpoint_.close(now, connection);
  }
}

// A peer has one connection, and the link keeps the older. So the one that is to give way is closed first.
void Fallback::on_reached(Time now, const link::Address& address, const link::PeerId& peer) {
  if (std::ranges::count(address.is_stream() ? by_stream_ : by_udp_, address) == 0) return;
  answerers_[address] = peer;
  if (!address.is_stream()) return on_deferred(now, address, {});
  if (!is_needed(address)) tell_membership(now);
  for (const link::ConnectionId connection : endpoint_.connections_with(peer)) {
    const link::Remote& remote = endpoint_.remote(connection);
    const bool is_worse = mode_ == Mode::udp       ? remote.unanswered_since < now - kIdlePatience
                          : mode_ == Mode::blocked ? remote.unanswered_since != kNever || unproven_since_ != kNever
                                                   : true;
    if (is_worse && !remote.address.is_stream()) endpoint_.close(now, connection);
  }
}

void Fallback::on_deferred(Time now, const link::Address& address, Duration wait) {
  if (std::ranges::count(by_udp_, address) == 0) return;
  vouched_until_ = std::max(vouched_until_, now + 2 * wait);
  answered_at_[address] = now;
  if (!unreached_.empty()) unreached_.erase(address), tell_membership(now);
  if (mode_ == Mode::blocked) set_mode(now, Mode::udp);
}

std::vector<link::ConnectionId> Fallback::connections_to(const link::Address& contact) const {
  const auto answerer = answerers_.find(contact);
  if (answerer == answerers_.end()) return {};
  std::vector<link::ConnectionId> found = endpoint_.connections_with(answerer->second);
  std::erase_if(found, [&](link::ConnectionId it) { return endpoint_.remote(it).address.way != contact.way; });
  return found;
}

std::vector<link::ConnectionId> Fallback::stream_connections() const {
  std::vector<link::ConnectionId> found;
  for (const auto& [contact, peer] : answerers_) {
    if (contact.is_stream()) std::ranges::copy(connections_to(contact), std::back_inserter(found));
  }
  return found;
}

// The first contacts that no UDP connection is known to reach.
std::vector<link::Address> Fallback::silent_contacts() const {
  std::vector<link::Address> silent = by_udp_;
  std::erase_if(silent, [&](const link::Address& contact) {
    const auto answers = [&](link::ConnectionId it) { return endpoint_.remote(it).unanswered_since == kNever; };
    return endpoint_.is_own(contact) || std::ranges::any_of(connections_to(contact), answers);
  });
  return silent;
}

// Those that are awake, by UDP. A camp's laptops may take each other for outsiders, but not if they are cut off.
std::vector<link::ConnectionId> Fallback::outsiders() const {
  std::set<link::ConnectionId> found;
  for (const link::Address& contact : by_udp_)
    std::ranges::copy(connections_to(contact), std::inserter(found, found.end()));
  // In a crowd, data comes sooner than word of a way to the first contacts.
  const auto sends_data = [&](link::ConnectionId connection) {
    const fetch::Parent& parent = swarm_.fetcher().parents().at(connection);
    return parent.active() && parent.inflow.through() > 0;
  };
  for (const auto& neighbour : swarm_.neighbours()) {
    if (swarm_.site().is_near(neighbour->connection())) {
      found.erase(neighbour->connection());
    } else if (touch_.is_anchored() || sends_data(neighbour->connection())) {
      found.insert(neighbour->connection());
    }
  }
  std::erase_if(found, [&](link::ConnectionId it) {
    return endpoint_.remote(it).address.way != 0 || endpoint_.remote(it).vigil == link::Vigil::dormant;
  });
  return {found.begin(), found.end()};
}

bool Fallback::fetches_outside(Time now) const {
  return swarm_.assembler().wanting() && !swarm_.paused() && swarm_.site().may_fetch_outside(now);
}

// Packets may go on arriving by a link that is dead outwards. Only data and answers show that this peer is heard.
bool Fallback::is_unheard(Time now, const std::vector<link::ConnectionId>& outsiders, Duration rtt, Duration slack) {
  Time proved_at = vouched_until_;
  bool is_owed = false;
  for (const link::ConnectionId connection : outsiders) {
    proved_at = std::max(proved_at, endpoint_.remote(connection).answered_at);
    if (const fetch::Parent* parent = swarm_.fetcher().parents().find(connection)) {
      proved_at = std::max(proved_at, parent->useful_at);
      is_owed |= parent->active();
    }
  }
  if (proved_at > unproven_since_ || outsiders.empty()) unproven_since_ = kNever;
  if (is_owed) unproven_since_ = std::min(unproven_since_, now);
  if (unproven_since_ > now - kAskAfter - rtt) return false;
  // Each packet that arrives ends a connection's own pinging.
  for (const link::ConnectionId connection : outsiders) {
    if (endpoint_.remote(connection).unanswered_since == kNever) endpoint_.check(now, connection);
  }
  return mode_ == Mode::blocked || unproven_since_ < now - kUnheardAfter - slack;
}

bool Fallback::is_blocked(Time now) {
  const std::vector<link::ConnectionId> all = outsiders();
  Time heard_at = vouched_until_, pinged_at = kLongAgo;
  Duration rtt{};
  for (const link::ConnectionId connection : all) {
    const link::Remote& remote = endpoint_.remote(connection);
    heard_at = std::max(heard_at, remote.heard_at);
    if (remote.unanswered_since != kNever) pinged_at = std::max(pinged_at, remote.unanswered_since);
    rtt = std::max(rtt, std::min<Duration>(remote.rtt, kBlockedAfter));
  }
  // On a lossy path a few pings often go astray, and only one who trades with the outside cannot wait for more.
  bool is_owed_reports = false;
  swarm_.uploader().for_each_served(
      [&](const serve::Child& child) { is_owed_reports |= !child.near && child.neighbour->remote().address.way == 0; });
  const Duration slack = 2 * rtt + (all.empty() || fetches_outside(now) || is_owed_reports ? 0s : kIdlePatience);
  if (is_unheard(now, all, rtt, slack)) return true;
  const auto owes_data = [](const fetch::Parent& parent) { return !parent.near && parent.active(); };
  // A member that its site keeps in touch leaves the way out to others.
  const bool needs_outsider = fetches_outside(now) || !touch_.has_nearer();
  if (heard_at > unsure_since_ || (all.empty() && !needs_outsider)) unsure_since_ = kNever;
  const bool expects = all.empty() ? needs_outsider
                                   : pinged_at > heard_at || is_owed_reports ||
                                         std::ranges::any_of(swarm_.fetcher().parents(), owes_data);
  if (unsure_since_ == kNever && expects && now >= heard_at) std::tie(unsure_since_, asked_) = std::pair(now, false);
  if (unsure_since_ == kNever) return false;
  if (now > unsure_since_ + kAskAfter + rtt && !std::exchange(asked_, true)) {
    for (const link::ConnectionId connection : all) endpoint_.check(now, connection);
  }
  return now > unsure_since_ + kBlockedAfter + slack && (by_udp_.empty() || !silent_contacts().empty());
}

// That some outsiders answer does not show that the holders would. While nothing comes, a peer leaves a silent first
// contact to others only if they keep it in touch, and it has nothing to fetch.
void Fallback::review_unreached(Time now) {
  fetches_since_ = fetches_outside(now) ? std::min(fetches_since_, now) : kNever;
  const Time long_ago = now - kIdlePatience;
  const bool is_astray =
      swarm_.assembler().gained_at() < long_ago && (!touch_.has_nearer() || fetches_since_ < long_ago);
  const std::set<link::Address> before = unreached_;
  if (!is_astray && !unreached_.empty() && stream_connections().empty()) unreached_.clear();
  for (const link::Address& contact : is_astray ? silent_contacts() : std::vector<link::Address>{}) {
    Time since = membership_.silent_since(contact);
    if (answered_at_.contains(contact) && answered_at_.at(contact) >= since) since = kNever;
    for (const link::ConnectionId it : connections_to(contact))
      since = std::min(since, endpoint_.remote(it).unanswered_since);
    // An idle peer's dials have few copies, so the stream races one with many.
    if (since < long_ago && unreached_.insert(contact).second)
      endpoint_.dial(now, contact, {.note = membership::kFirstContact});
  }
  if (unreached_ != before) tell_membership(now);
}

// A slow sender or a shared link is no reason: TCP would gain there only by taking others' shares. A policer shows by
// dropping most of a burst with no queue. A shaper looks like any thin link, so only a long download pays for its
// trial.
bool Fallback::trickles(Time now) {
  const rate::Intake& outside = swarm_.fetcher().downlink().intake(false);
  if (!fetches_outside(now) || outside.through() == 0) return false;
  // Streams lead only to first contacts, so the thin uplinks and the drops of other parents do not speak for them.
  rate::Counts of_contacts;
  for (const link::Address& contact : by_udp_) {
    for (const link::ConnectionId connection : connections_to(contact)) {
      const fetch::Parent* parent = swarm_.fetcher().parents().find(connection);
      if (parent != nullptr && parent->active()) of_contacts.add(parent->inflow.counts());
    }
  }
  if (of_contacts.received == 0) return false;
  const bool drops = of_contacts.received < (1 - kPolicedLoss) * of_contacts.settled;
  // A link that is only lossy spares no part of a batch, and still brings a fair share of what their spacing shows.
  const bool limits = of_contacts.skew > kPolicedSkew * of_contacts.received ||
                      rate_ < kPolicedShare * swarm_.fetcher().widest_from_outside();
  if (drops && outside.loss().share > kPolicedLoss && outside.queue() < kNoQueue) policed_at_ = now;
  const bool is_thin = std::ranges::all_of(swarm_.fetcher().parents(), [&](const fetch::Parent& it) {
    // A policer with a small bucket lets no two packets through together, so their spacing never shows. Nor may it
    // under a low cap of this peer's own.
    const bool is_hidden = swarm_.caps().down > kTrickleRate &&
                           it.inflow.counts().received < (1 - kHidingLoss) * it.inflow.counts().settled;
    return it.near || !it.active() || (it.inflow.link() > 0 ? it.inflow.link() < kFasterBy * rate_ : is_hidden);
  });
  const double seconds_left = swarm_.fetcher().unopened_bytes() / (rate_ + 1);
  return rate_ < kTrickleRate &&
         (limits && now < policed_at_ + kPolicedLasts ? seconds_left > kPolicedSecondsLeft
                                                      : is_thin && seconds_left > kThinSecondsLeft);
}

void Fallback::judge_trial(Time now) {
  if (rate_ > kFasterBy * udp_rate_ && now > mode_since_ + kSettleTime && !stream_connections().empty())
    return set_mode(now, Mode::faster);
  if (now < mode_since_ + kTrialTime) return;
  trial_gap_ = std::clamp(4 * trial_gap_, kTrialGapMin, kTrialGapMax);
  trial_at_ = now + trial_gap_;
  set_mode(now, Mode::udp);
}

void Fallback::review(Time now) {
  const double elapsed = to_seconds(now - std::exchange(reviewed_at_, now) + 1us);
  const std::uint64_t received = swarm_.fetcher().downlink().bytes_received();
  rate::smooth(rate_, static_cast<double>(received - std::exchange(received_, received)) / elapsed, elapsed,
               kRateSeconds);
  review_unreached(now);
  switch (mode_) {
    case Mode::udp:
      // A dial can outlive the doubt that began it, and its stream would keep UDP from that first contact.
      if (!std::ranges::all_of(stream_connections(), [&](auto it) { return is_needed(endpoint_.remote(it).address); }))
        leave_streams(now);
      if (is_blocked(now)) return set_mode(now, Mode::blocked);
      trickles_since_ = trickles(now) ? std::min(trickles_since_, now) : kNever;
      if (now - kSettleTime < trickles_since_ || now < trial_at_ || !has_streams()) return;
      udp_rate_ = rate_;
      return set_mode(now, Mode::trial);
    case Mode::blocked:
      if (stream_connections().empty() && !is_blocked(now)) return set_mode(now, Mode::udp);
      if (now < probed_at_ + (fetches_outside(now) ? kProbeGap : kIdleProbeGap)) return;
      probed_at_ = now;
      for (const link::Address& contact : silent_contacts()) endpoint_.dial(now, contact, kProbe);
      return;
    case Mode::trial:
      return judge_trial(now);
    case Mode::faster:
      trickles_since_ = rate_ < kFasterBy * udp_rate_ ? std::min(trickles_since_, now) : kNever;
      if (!swarm_.assembler().wanting() || stream_connections().empty() || now > mode_since_ + kFasterLasts ||
          now - kTrialTime > trickles_since_)
        set_mode(now, Mode::udp);
  }
}

WayIn Fallback::way_in() const {
  if ((mode_ == Mode::udp && unreached_.empty()) || stream_connections().empty()) return WayIn::udp;
  return mode_ <= Mode::blocked ? WayIn::tcp_for_blocked_udp : WayIn::tcp_for_slow_udp;
}

}  // namespace kestrel::node
