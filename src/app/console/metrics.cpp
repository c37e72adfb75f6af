#include "app/console/metrics.hpp"

#include <fmt/format.h>

#include <cmath>
#include <functional>

#include "bundle/names.hpp"

namespace kestrel::console {
namespace {

using verdict::Reason, verdict::Site, verdict::State, verdict::Tally, verdict::Verdict, verdict::Version;

// Every value must be UTF-8, and two that differ must stay different, or the whole scrape is refused.
std::string label(std::string_view name, std::string_view value) {
  const std::string quoted = bundle::shown(value);
  std::string text = fmt::format("{}=\"", name);
  for (const char letter : quoted.substr(1, quoted.size() - 2)) {
    if (letter == '\\' || letter == '"') text += '\\';
    text += letter;
  }
  return text + '"';
}

class Exposition {
 public:
  // A name that ends in _total is a counter.
  void family(std::string_view name, std::string_view help) {
    name_ = fmt::format("kestrel_{}", name);
    text_ +=
        fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name_, help, name.ends_with("_total") ? "counter" : "gauge");
  }
  void sample(std::string_view labels, auto value) {
    text_ += labels.empty() ? fmt::format("{} {}\n", name_, value) : fmt::format("{}{{{}}} {}\n", name_, labels, value);
  }
  void single(std::string_view name, std::string_view help, auto value) {
    family(name, help);
    sample("", value);
  }
  // One sample for each item.
  void each(std::string_view name, std::string_view help, const auto& items, auto labels_of, auto value_of) {
    family(name, help);
    for (const auto& item : items) sample(labels_of(item), std::invoke(value_of, item));
  }
  std::string take() { return std::move(text_); }

 private:
  std::string name_, text_;
};

bool is_removed(const node::BundleStatus& bundle) {
  return bundle.head->withdrawn && bundle.phase == census::Phase::complete;
}

void put_bundles(Exposition& out, const std::vector<node::BundleStatus>& bundles) {
  using Bundle = node::BundleStatus;
  const auto name_label = [](const Bundle& bundle) { return label("bundle", bundle.head->name); };
  const auto put = [&](std::string_view name, std::string_view help, auto value_of) {
    out.each(name, help, bundles, name_label, value_of);
  };
  put("bundle_version", "The newest version that this peer knows of.", [](const Bundle& b) { return b.head->number; });
  std::vector<Bundle> owed;
  std::ranges::remove_copy_if(bundles, std::back_inserter(owed), is_removed);
  out.each("bundle_complete",
           "1 if this peer holds a verified copy of that version. None for a bundle that has been removed.", owed,
           name_label, [](const Bundle& b) { return b.phase == census::Phase::complete ? 1 : 0; });
  put("bundle_size_bytes", "Its size.", [](const Bundle& b) { return b.head->total_bytes; });
  std::vector<Bundle> counted;
  std::ranges::copy_if(bundles, std::back_inserter(counted), &Bundle::counted);
  out.each("bundle_saved_bytes", "What is durable, packets of unfinished segments included.", counted, name_label,
           &Bundle::saved_bytes);
  out.each("bundle_decoded_bytes", "What is durable and has passed its hash.", counted, name_label,
           &Bundle::decoded_bytes);
  put("bundle_bytes_per_second", "Useful bytes received lately.", &Bundle::bytes_per_second);
  put("packets_received_total", "Data packets received.", [](const Bundle& b) { return b.packets.received; });
  put("packets_innovative_total", "Those that were of use.", [](const Bundle& b) { return b.packets.innovative; });
  put("packets_recoded_total", "Those from a peer that had not decoded the segment.",
      [](const Bundle& b) { return b.packets.recoded; });
  put("packets_sent_total", "Data packets sent.", [](const Bundle& b) { return b.packets.sent; });
  out.each(
      "bundle_state", "1, with what this peer is doing or waiting for as a label.", bundles,
      [](const Bundle& b) {
        const State state = !b.head.is_trusted() ? State::untrusted
                                                 : std::min(verdict::state_of(b.phase, b.obstacle),
                                                            is_removed(b) ? State::removed : State::verified);
        return label("bundle", b.head->name) + ',' + label("state", name_of(state));
      },
      [](const Bundle&) { return 1; });
}

}  // namespace

std::string peer_metrics(const node::NodeStatus& status) {
  Exposition out;
  put_bundles(out, status.bundles);
  out.single("neighbours", "Open connections to other peers.", status.neighbours);
  out.single("parents", "Neighbours that are sending data to this peer.", status.parents);
  out.single("children", "Neighbours that this peer is sending data to.", status.children);
  out.single("loss_ratio", "The share of data packets lost on their way here.", status.loss);
  out.single("data_sent_bytes_total", "Data sent, with all headers.", status.data_bytes_sent);
  out.single("control_sent_bytes_total", "Everything else sent, with all headers.", status.control_bytes_sent);
  out.single("received_bytes_total", "Everything received, with all headers.", status.bytes_received);
  out.single("datagrams_dropped_total", "Datagrams that were not authentic, or malformed.", status.datagrams_dropped);
  out.single("receive_buffer_drops_total", "Datagrams that this machine dropped before the peer could read them.",
             status.buffer_drops);
  out.single("segments_failed_total", "Segments that failed their hash and were fetched again.",
             status.segments_failed);
  out.single("peers_shunned_total", "Times that a peer was shunned for sending wrong data.", status.peers_shunned);
  return out.take();
}

std::string fleet_metrics(const verdict::Assessment& assessment) {
  Exposition out;
  out.single("fleet_go", "1 if the verdict is go.", assessment.verdict == Verdict::go ? 1 : 0);
  out.single("fleet_counted", "0 until the fleet has answered.", assessment.verdict == Verdict::counting ? 0 : 1);
  out.family("fleet_no_go", "1 for each reason why the verdict is no go.");
  for (std::size_t i = 0; i < verdict::kReasonCount; ++i) {
    const auto reason = static_cast<Reason>(i);
    out.sample(label("reason", name_of(reason)), std::ranges::count(assessment.reasons, reason));
  }
  out.single("fleet_lacking_peers", "Peers that are answering, and do not count for a go.", assessment.lacking);
  out.single("fleet_off_peers", "Peers that count for a go by what they last said.", assessment.off.machines);
  out.single("fleet_cast_peers", "Peers that are receiving from a cast.",
             std::ranges::count_if(assessment.peers, &verdict::Peer::on_cast));
  out.family("fleet_peers", "Known peers, by state.");
  for (std::size_t i = 0; i < verdict::kStateCount; ++i) {
    out.sample(label("state", name_of(static_cast<State>(i))), assessment.states.at(i));
  }
  out.each(
      "fleet_verified_copies", "Peers that hold a verified copy of a version.", assessment.versions,
      [](const Version& v) {
        return fmt::format(R"({},version="{}",id="{:016x}")", label("bundle", v.bundle), v.number, v.id);
      },
      [](const Version& v) { return v.withdrawn ? 0 : v.verified; });

  const auto put = [&](std::string_view name, std::string_view help, auto member) {
    out.each(
        name, help, assessment.sites, [](const Site& site) { return label("site", site.name); },
        [&](const Site& site) { return std::invoke(member, site.tally); });
  };
  put("site_peers", "Known peers.", &Tally::peers);
  put("site_verified_peers", "Peers that hold a verified copy of every newest version.", &Tally::verified);
  put("site_stragglers", "Peers that are silent, stuck or slow.", &Tally::stragglers);
  put("site_progress_ratio", "Mean progress.", &Tally::progress);
  put("site_left_seconds", "Time left for the last peer that is moving. NaN if none is, and some have not finished.",
      [](const Tally& tally) {
        return tally.seconds_left.value_or(tally.verified == tally.peers && tally.stalled == 0 ? 0 : NAN);
      });
  return out.take();
}

}  // namespace kestrel::console
