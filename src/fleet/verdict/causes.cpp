#include "fleet/verdict/causes.hpp"

#include <fmt/format.h>

#include <unordered_map>

#include "core/base/words.hpp"

namespace kestrel::verdict {
namespace {

using census::Bottleneck;

constexpr double kThinLink = 250'000;  // bytes a second
constexpr double kAbreast = 1.5;       // a sender that itself gets less than this times a peer's rate holds it back
constexpr int kHopsMax = 8;

std::string_view advice_for(State state) {
  switch (state) {
    case State::cloned:
      return kClonedText;
    case State::silent:
      return "it does not answer. Check its power and its link";
    case State::paused:
      return "it is paused. Run kestrel resume there, or clear the setting paused";
    case State::disk_full:
      return "its disk is full. Free some space there";
    case State::disk_error:
      return "it cannot use its disk. Read its log";
    case State::blocked:
      return "something is in the way of installing it. kestrel status there names the path";
    case State::publication_ignored:
      return "the fleet ignored what was published there. Publish again";
    case State::modified:
      return "a program has changed its files. Close that program; kestrel status there names the file";
    case State::in_use:
      return "a program is using its files. Close that program; kestrel status there names the file";
    case State::hook_failed:
      return "its --on-complete command failed. Read its log";
    case State::old_settings:
      return "it has yet to apply the only or the site that was set for it";
    case State::bad_data:
      return "some data failed its hash, and is fetched again. Its log names the sender";
    case State::no_source:
      return "no peer in its reach offers what it lacks. Start one that has the bundle, or bring a stick";
    case State::slow_disk:
      return "its disk is slower than its link";
    default:
      return "";
  }
}

// With the bundles that are in that state.
std::string advice_for(const Peer& peer) {
  const std::string_view advice = advice_for(peer.state);
  std::set<std::string_view> bundles;
  for (const census::Holding& holding : peer.row.status.holdings) {
    if (state_of(holding) == peer.state) bundles.insert(holding.bundle);
  }
  if (advice.empty() || bundles.empty()) return std::string(advice);
  return fmt::format("{}: {}", fmt::join(bundles, ", "), advice);
}

bool is_fetching(const Peer& peer) { return peer.state == State::receiving || peer.state == State::indexing; }

// What is sent to it, the lost packets too.
double link_rate(const Peer& peer) {
  return peer.tally.bytes_per_second / std::max(1 - peer.readings().loss.value_or(0), 0.01);
}

// Empty unless the peer's pace is its own doing, or its link's.
std::string own_bottleneck(const Peer& peer) {
  const census::Readings readings = peer.readings();
  const bool lossy = readings.loss >= census::kHeavyLoss;
  std::vector<std::string> parts;
  if (readings.bottleneck == Bottleneck::cap && peer.row.status.limits.down > 0) {
    const auto cap = static_cast<double>(peer.row.status.limits.down);
    parts.push_back(fmt::format("it is capped at {} by --down", rate_text(cap)));
  }
  if (lossy)
    parts.push_back(fmt::format("heavy loss: its link loses {:.0f}% of packets", readings.loss.value_or(0) * 100));
  if (const double rate = link_rate(peer); readings.bottleneck == Bottleneck::link && rate > 0) {
    parts.push_back(fmt::format("{} is full at about {}", rate < kThinLink && !lossy ? "thin link: it" : "its link",
                                rate_text(rate)));
  }
  if (readings.bottleneck == Bottleneck::processor) parts.emplace_back("its processor cannot keep up");
  if (readings.bottleneck == Bottleneck::turn) parts.emplace_back("it waits for its turn at a busy peer");
  return fmt::format("{}", fmt::join(parts, "; "));
}

std::string own_cause(const Peer& peer) {
  if (peer.state > State::silent && peer.answers() && peer.row.status.limits.paused)
    return std::string(advice_for(State::paused));
  if (const std::string wait = wait_text(peer.row.status.passage); peer.state == State::paused && !wait.empty())
    return "it " + wait;
  if (peer.state == State::old_version && !peer.row.status.leftovers.empty())
    return "withdrawn files may be left on it. kestrel status there says where";
  if (!is_fetching(peer)) return advice_for(peer);
  if (!peer.answers()) return std::string(advice_for(State::silent));
  return peer.on_cast() ? "it goes at the pace of a cast" : own_bottleneck(peer);
}

class Fleet {
 public:
  explicit Fleet(const std::vector<Peer>& peers) {
    for (const Peer& peer : peers) {
      if (peer.row.silent()) continue;
      const census::PeerStatus& status = peer.row.status;
      const auto [place, is_new] = by_fingerprint_.try_emplace(census::fingerprint_of(peer.row.id), &peer);
      if (!is_new) place->second = nullptr;  // better no name than a wrong one
      if (peer.readings().gateway && !status.site.empty()) {
        const Peer*& gateway = gateways_[status.site];
        if (gateway == nullptr || gateway->ready()) gateway = &peer;
      }
      if (status.source && status.limits.up > 0) capped_sources_.push_back(&peer);
      if (peer.ready() && status.limits.paused) paused_holder_ = &peer;
    }
  }

  [[nodiscard]] const Peer* gateway_of(const Peer& peer) const {
    if (peer.readings().gateway) return &peer;
    if (const Peer* sender = sender_of(peer);
        sender != nullptr && sender->readings().gateway && sender->row.status.site == peer.row.status.site) {
      return sender;
    }
    const auto found = gateways_.find(peer.row.status.site);
    return found == gateways_.end() ? nullptr : found->second;
  }

  [[nodiscard]] std::string cause_of(const Peer& peer) const {
    std::string cause = own_cause(peer);
    if (peer.state == State::no_source && paused_holder_ != nullptr)
      return fmt::format("{}. {} has it, but is paused", cause, paused_holder_->row.status.name);
    return cause.empty() && is_fetching(peer) && peer.readings().bottleneck == Bottleneck::senders ? upstream_of(peer)
                                                                                                   : cause;
  }

 private:
  [[nodiscard]] const Peer* sender_of(const Peer& peer) const {
    const auto found = by_fingerprint_.find(peer.readings().sender);
    return found == by_fingerprint_.end() ? nullptr : found->second;
  }

  static std::string up_cap_of(const Peer& sender) {
    const census::PeerStatus& status = sender.row.status;
    return fmt::format("its data comes from {}, which is capped at {} by --up", status.name,
                       rate_text(static_cast<double>(status.limits.up)));
  }

  // Follows the data back to the first peer that has a cause of its own, or more than it passes on.
  [[nodiscard]] std::string upstream_of(const Peer& peer) const {
    const Peer* child = &peer;
    for (int hop = 0; hop < kHopsMax; ++hop) {
      const Peer* sender = sender_of(*child);
      if (sender == nullptr) sender = gateway_of(*child);
      if (sender == nullptr || sender == child) break;
      const census::PeerStatus& status = sender->row.status;
      if (sender->tally.progress >= 1 || sender->tally.bytes_per_second > kAbreast * peer.tally.bytes_per_second) {
        const bool exempt = status.limits.exempt_site && status.site == child->row.status.site;
        if (status.limits.up > 0 && !exempt) return up_cap_of(*sender);
        return fmt::format("its data comes from {}, which cannot send faster", status.name);
      }
      if (const std::string cause = own_cause(*sender); !cause.empty())
        return fmt::format("it waits for {}{} ({})", sender == gateway_of(peer) ? "its gateway " : "", status.name,
                           cause);
      child = sender;
    }
    for (const Peer* source : capped_sources_) {
      if (static_cast<double>(source->row.status.limits.up) < 2 * link_rate(peer)) return up_cap_of(*source);
    }
    return "its link has room, but its senders have no more for it";
  }

  std::unordered_map<census::Fingerprint, const Peer*> by_fingerprint_;
  std::map<std::string_view, const Peer*> gateways_;  // by site
  std::vector<const Peer*> capped_sources_;
  const Peer* paused_holder_ = nullptr;
};

}  // namespace

void explain(std::vector<Peer>& peers) {
  const Fleet fleet(peers);
  for (Peer& peer : peers) {
    if (const Peer* gateway = fleet.gateway_of(peer)) peer.gateway = gateway->row.status.name;
    peer.cause = fleet.cause_of(peer);
  }
}

std::string relay_trouble(const Peer& relay) {
  if (!relay.answers()) return "not answering for " + duration_text(relay.row.unheard_for);
  return relay.row.status.limits.paused ? "paused" : "";
}

std::string caps_text(const census::Limits& limits) {
  std::vector<std::string> parts;
  if (limits.up > 0) parts.push_back("up " + rate_text(static_cast<double>(limits.up)));
  if (limits.down > 0) parts.push_back("down " + rate_text(static_cast<double>(limits.down)));
  if (!parts.empty() && limits.exempt_site) parts.emplace_back("site exempt");
  return fmt::format("{}", fmt::join(parts, ", "));
}

std::string hours_text(std::uint64_t number) {
  const auto [from, until] = trust::Hours::of(number);
  return fmt::format("{:02}:{:02}-{:02}:{:02}", from / 60, from % 60, until / 60, until % 60);
}

std::string passage_text(const census::Passage& passage) {
  std::string text = fmt::format("{}{}", passage.by_tcp ? "TCP" : "UDP", passage.metered ? ", metered" : "");
  if (passage.metered || passage.spent > 0) {
    text += fmt::format(", {}{} spent in the last day", size_text(passage.spent),
                        passage.allowance ? " of " + size_text(*passage.allowance) : "");
  }
  return passage.hours ? fmt::format("{}, hours {}", text, hours_text(*passage.hours)) : text;
}

std::string wait_text(const census::Passage& passage) {
  if (passage.wait == census::Passage::Wait::hours)
    return fmt::format("waits for the hours {}", hours_text(passage.hours.value_or(0)));
  if (passage.wait != census::Passage::Wait::allowance) return "";
  return fmt::format("waits, since its site has spent the allowance of {} a day",
                     size_text(passage.allowance.value_or(0)));
}

std::string_view settings_text(const census::Row& row) {
  return row.lacks_settings ? "pending" : row.has_settings ? "applied" : "";
}

std::string release_text(const census::PeerStatus& status) {
  return status.release ? fmt::format("{}", fmt::join(*status.release, ".")) : "";
}

}  // namespace kestrel::verdict
