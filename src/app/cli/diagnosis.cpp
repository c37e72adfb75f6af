#include "app/cli/diagnosis.hpp"

#include <fmt/format.h>

#include "app/cli/cast_report.hpp"
#include "app/cli/text.hpp"
#include "app/cli/trust_service.hpp"
#include "bundle/audience.hpp"
#include "fleet/verdict/causes.hpp"

namespace kestrel::cli {
namespace {

using census::Phase;
using Level = node::LogEvent::Level;

constexpr Duration kMemory = 1min;  // dialling backs off, so refusals and strangers come only now and then
constexpr std::size_t kContactsNamedMax = 5;
constexpr std::string_view kPaused =
    "paused: it neither fetches nor serves until `kestrel resume`, or until that setting is cleared";

std::string way_in_text(node::WayIn way) {
  if (way == node::WayIn::udp) return "no longer reaches the fleet by TCP";
  return fmt::format("reaches the fleet by TCP, since UDP {}",
                     way == node::WayIn::tcp_for_slow_udp ? "was slow" : "does not get through");
}

// Empty if nothing is wrong, or if the cause is not this bundle's.
std::string explanation(const node::BundleStatus& bundle, const node::NodeStatus& peer) {
  if (bundle.obstacle == census::Obstacle::untrusted)
    return "is untrusted, since the key that signed it has been replaced. A publisher must publish it again";
  switch (bundle.phase) {
    case Phase::no_holder:
      return fmt::format(
          "is stuck: no neighbour ({} connected) has the missing parts. Is a machine with a full copy running?",
          peer.neighbours);
    case Phase::disk_slow:
      return "is slowed by this machine's disk, which writes more slowly than the network delivers";
    case Phase::disk_full:
      return "is stuck: the disk is full. It carries on by itself once there is room";
    case Phase::disk_error:
    case Phase::blocked:
      return "is stuck: it cannot be stored or installed, as an earlier line explains. Once that is mended, it carries "
             "on";
    case Phase::bad_data:
      return fmt::format("is slowed by wrong data from a peer: {} failed the check, and will be fetched again",
                         counted(peer.segments_failed, "segment"));
    case Phase::receiving:
      return peer.loss < census::kHeavyLoss
                 ? ""
                 : fmt::format("is slowed by the link, which loses {:.0f}% of packets", peer.loss * 100);
    default:
      return "";
  }
}

}  // namespace

std::string_view phase_text(Phase phase) {
  constexpr std::array kTexts{
      "complete",       "receiving",          "fetching the index", "checking files", "no peer in reach",
      "no peer has it", "slow disk",          "disk full",          "disk error",     "bad data",
      "modified",       "waiting for a turn", "files in use",       "blocked",        "paused"};
  static_assert(kTexts.size() == static_cast<std::size_t>(Phase::paused) + 1);
  return kTexts.at(static_cast<std::size_t>(phase));
}

std::vector<node::LogEvent> Diagnosis::review(Time now, const host::Health& health, const LastContact& contact) {
  const node::NodeStatus& peer = health.node;
  if (now > std::exchange(reviewed_at_, now) + kPatience) episodes_.clear();  // the machine slept: judge afresh
  if (peer.foreign_initiations > std::exchange(strangers_, peer.foreign_initiations)) stranger_at_ = now;
  if (health.refusal) std::tie(refusal_, refused_at_) = std::tie(*health.refusal, now);

  stream_trouble_ = health.stream_trouble.empty() ? "" : ". TCP fails to reach " + health.stream_trouble;

  std::vector<node::LogEvent> notes;
  std::map<std::string, Episode> present;
  const std::vector<node::Cause> earlier = std::exchange(standing_, {});
  // Returns whether it has lasted long enough to be in the log.
  const auto tell = [&](const std::string& key, Level level, const std::string& message) {
    Episode& episode = present[key] = episodes_.contains(key) ? episodes_.at(key) : Episode{now};
    if (now < episode.since + kPatience) return false;
    if (now < episode.told_at + kRemindEvery) return true;
    episode.told_at = now;
    notes.push_back({level, message});
    return true;
  };
  const auto observe = [&](const std::string& key, Level level, const std::string& message) {
    if (tell(key, level, message)) standing_.push_back({"", message});
  };

  if (peer.neighbours > 0 && (!std::exchange(connected_, true)))
    notes.push_back({Level::info, "connected to the fleet"});
  const Level cut_level = contacts_.empty() ? Level::info : Level::warning;
  const std::string since = contact.unix_s == 0 ? "" : ". Cut off from the fleet " + contact.since_text();
  if (peer.neighbours > 0 && !contact.in_touch && !since.empty()) {
    observe("cut off", cut_level,
            fmt::format("no neighbour ({} connected) has a way to the publisher or a first contact{}", peer.neighbours,
                        since));
  }
  const bool deferred = peer.currency == census::Currency::awaited;
  const std::string shut_out = why_shut_out(peer);
  const std::string alone =
      !shut_out.empty() ? shut_out
                        : (deferred ? "a contact is busy, and has said to come back later" : why_alone(now)) + since;
  if (peer.standing != trust::Standing::admitted) standing_.push_back({"", shut_out});  // no patience would end it
  if (peer.neighbours == 0) {
    if (tell("alone", cut_level, alone) && peer.standing == trust::Standing::admitted) standing_.push_back({"", alone});
    if (present.at("alone").told_at != kLongAgo) connected_ = false;
  } else if (peer.bundles.empty() && !peer.passes_heads) {
    observe("empty", Level::info, "no neighbour offers a bundle signed by this fleet's publisher yet");
  } else {
    for (const std::string& pattern : peer.unmatched)
      observe("only " + pattern, Level::warning, bundle::unmatched_text(pattern));
  }
  if (const std::string upheld = upheld_text(peer); !upheld.empty()) standing_.push_back({"", upheld});
  if (peer.trust && peer.trust->rival_recovery()) {
    observe(
        "recovery", Level::warning,
        fmt::format("this machine goes by the recovery key {}, and has met one that goes by {}: kestrel key init was "
                    "run twice. Neither takes the keys that the other's adds or replaces. Give the publisher's "
                    "fleet.toml to each machine where kestrel key list shows another than the publisher's",
                    short_key(peer.trust->recovery().value()), short_key(*peer.trust->rival_recovery())));
  }
  if (now < stranger_at_ + kMemory) {
    observe("strangers", Level::warning,
            fmt::format("a machine that is not in fleet {} is dialling this one. Does it have another fleet.toml?",
                        fingerprint_));
  }

  if (peer.way_in != node::WayIn::udp) standing_.push_back({"", way_in_text(peer.way_in)});
  if (std::exchange(way_in_, peer.way_in) != peer.way_in && (peer.neighbours > 0 || way_in_ != node::WayIn::udp))
    notes.push_back({Level::info, way_in_text(way_in_)});

  if (!health.uplink_note.empty()) standing_.push_back({"", health.uplink_note});
  if (std::exchange(uplink_note_, health.uplink_note) != health.uplink_note)
    notes.push_back({Level::info, uplink_note_.empty() ? "uses the system's choice of uplink again" : uplink_note_});

  if (peer.paused) standing_.push_back({"", std::string(kPaused)});
  if (std::exchange(paused_, peer.paused) != peer.paused)
    notes.push_back({Level::info, std::string(paused_ ? kPaused : "resumed")});

  census::Passage passage = peer.passage;
  passage.by_tcp = peer.way_in != node::WayIn::udp;
  if (passage.metered || passage.spent > 0 || passage.hours)
    standing_.push_back({"", "its way in is " + verdict::passage_text(passage)});
  if (passage.allowance && !passage.metered)
    standing_.push_back({"", "the allowance does not apply here, since the uplink in use is not marked as metered"});

  if (!health.cast_trouble.empty()) observe("multicast", Level::warning, health.cast_trouble);
  if (std::ranges::count(peer.bundles, cast::Obstacle::unheard, &node::BundleStatus::cast_obstacle) > 0)
    tell("unheard", Level::warning, fmt::format("no cast: {}", obstacle_text(cast::Obstacle::unheard)));
  if (!health.routed_outlet.empty() && std::exchange(routed_outlet_, health.routed_outlet) != health.routed_outlet) {
    notes.push_back({Level::info, fmt::format("the --multicast group is sent to by {}. --multicast-interface names "
                                              "another interface",
                                              routed_outlet_)});
  }

  for (const node::BundleStatus& bundle : peer.bundles) {
    const std::string& name = bundle.head->name;
    if (const std::string wait = verdict::wait_text(passage); bundle.phase == Phase::paused && !wait.empty()) {
      standing_.push_back({name, fmt::format("{} {}", version_text(*bundle.head), wait)});
      tell("waits " + name, Level::info, standing_.back().message);
      continue;
    }
    // From one cause to the next, a bundle is never without a reason.
    const bool was_held_up = std::ranges::count(earlier, name, &node::Cause::bundle) > 0;
    if (peer.neighbours == 0 && (bundle.phase == Phase::no_peers || bundle.phase == Phase::waiting)) {
      if (was_held_up || present.at("alone").told_at != kLongAgo) standing_.push_back({name, alone});
      continue;
    }
    const std::string why = bundle.phase == Phase::no_peers ? why_unreached(now) : explanation(bundle, peer);
    if (why.empty()) continue;
    const std::string message = fmt::format("{} {}", version_text(*bundle.head), why);
    if (tell(fmt::format("{} {}", phase_text(bundle.phase), name), Level::warning, message) || was_held_up)
      standing_.push_back({name, message});
  }
  episodes_ = std::move(present);
  return notes;
}

std::string Diagnosis::why_unreached(Time now) const {
  if (now < refused_at_ + kPatience) {
    return fmt::format(
        "is stuck: no neighbour answers, and sending fails: {}. This machine may be offline. Will carry on by itself",
        refusal_);
  }
  return "is stuck: no neighbour answers. Check this machine's network, and that a machine with a full copy is "
         "running" +
         stream_trouble_;
}

std::string Diagnosis::why_alone(Time now) const {
  if (contacts_.empty()) {
    if (!stream_trouble_.empty()) return "no other peer is connected" + stream_trouble_;
    return "no other peer is connected. None is named by --peer or in fleet.toml, so this one waits to be found";
  }
  std::vector<std::string> names;
  for (const host::HostPort& contact : contacts_) {
    if (names.size() <= kContactsNamedMax) names.push_back(names.size() < kContactsNamedMax ? contact.text() : "...");
  }
  if (now < refused_at_ + kMemory) {
    return fmt::format("cannot send to any contact ({}): {}. This machine may be offline{}. Will carry on by itself",
                       fmt::join(names, ", "), refusal_, stream_trouble_);
  }
  return fmt::format(
      "no contact answers ({}). Check that one is running there, that no firewall blocks its UDP port, and that it has "
      "the same fleet.toml: this one's fingerprint is {}, and other fleets get no reply{}. Will keep trying",
      fmt::join(names, ", "), fingerprint_, stream_trouble_);
}

}  // namespace kestrel::cli
