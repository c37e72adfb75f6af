#include "app/cli/peer_report.hpp"

#include <cmath>

#include "app/cli/text.hpp"
#include "core/base/overloaded.hpp"

namespace kestrel::cli {
namespace {

constexpr Duration kLogProgressEvery = 30s;
constexpr Duration kRepeatWarningEvery = 10min;

std::string bundle_line(const node::BundleStatus& bundle, std::size_t bar_columns) {
  const std::string_view doing = bundle.phase != census::Phase::receiving ? phase_text(bundle.phase)
                                 : bundle.cast == cast::Part::member      ? "on a cast"
                                                                          : "";
  return fmt::format("{} {}{}{}", version_text(*bundle.head),
                     progress_text(bundle.saved_bytes, bundle.head->total_bytes, bundle.bytes_per_second, bar_columns,
                                   census::cost_of(bundle.saving)),
                     doing.empty() ? "" : ", ", doing);
}

std::string links_line(const node::NodeStatus& peer) {
  std::string neighbours = counted(peer.neighbours, "neighbour");
  if (peer.parents == 0) return neighbours;
  return fmt::format("{}, fetching from {} at {:.0f}% loss", neighbours, peer.parents, peer.loss * 100);
}

}  // namespace

void PeerReport::on_listening(const link::Address& address, const std::optional<link::Address>& tcp,
                              const std::string& fingerprint) {
  contact_.emplace(state_);
  JsonFields listening{{"event", "listening"}, {"address", address.text()}, {"fingerprint", fingerprint}};
  if (tcp) listening.emplace_back("tcp_address", tcp->text());
  screen_.result(listening, "");
  screen_.inform(fmt::format("listening on UDP {}{} in fleet {}", address.text(), tcp ? " and TCP " + tcp->text() : "",
                             fingerprint));
  if (tcp && !host::Lanes::has_bbr()) {
    screen_.warn(
        "this system does not let the peer use BBR, so peers that come by TCP over a lossy link will be very slow. As "
        "root, run: modprobe tcp_bbr && sysctl -w net.ipv4.tcp_allowed_congestion_control='reno cubic bbr'");
  }
  for (const JsonFields& event : unheard_.left_over()) announce_loss(event);
  unheard_.settle();
}

void PeerReport::announce_loss(const JsonFields& event) {
  screen_.result(event, "");
  unheard_.add(event);
}

void PeerReport::on_event(Time now, const node::Event& event, const node::NodeStatus& status) {
  const auto discarded = [&](const node::DiscardedEvent& loss) {
    announce_loss(discarded_event(*loss.head, loss.bytes, loss.reason));
    screen_.warn(fmt::format("{}: discarded {}: {}", version_text(*loss.head), size_text(loss.bytes), loss.reason));
  };
  const auto complete = [&](const node::CompleteEvent& done) {
    last_message_.clear();
    if (done.head->withdrawn) {
      return screen_.result(version_event("withdrawn", *done.head, {}),
                            fmt::format("{} has been withdrawn, and is no longer installed", done.head->name));
    }
    screen_.result(complete_event(*done.head, done.path),
                   fmt::format("{} is complete and verified: {}", version_text(*done.head), done.path));
  };
  const auto culprit = [&](const node::CulpritEvent& caught) {
    const std::string id = to_hex(caught.peer), address = caught.address.text();
    screen_.result({{"event", "culprit"}, {"peer", id}, {"address", address}, {"reason", caught.reason}}, "");
    screen_.warn(fmt::format("peer {:.8} at {}: {}", id, address, caught.reason));
  };
  std::visit(
      Overloaded{[&](const node::ProgressEvent& progress) { on_progress(progress.status, status); },
                 [&](const node::LogEvent& note) { log_unless_repeated(now, note); }, discarded, complete, culprit},
      event);
}

void PeerReport::on_progress(const node::BundleStatus& bundle, const node::NodeStatus& peer) {
  screen_.passing(version_event("progress", *bundle.head,
                                {{"saved_bytes", bundle.saved_bytes},
                                 {"decoded_bytes", bundle.decoded_bytes},
                                 {"total_bytes", bundle.head->total_bytes},
                                 {"packets_received", bundle.packets.received},
                                 {"packets_innovative", bundle.packets.innovative},
                                 {"packets_recoded", bundle.packets.recoded},
                                 {"packets_cast", bundle.packets.cast},
                                 {"packets_sent", bundle.packets.sent},
                                 {"bytes_per_second", std::round(bundle.bytes_per_second)},
                                 {"phase", std::string(phase_text(bundle.phase))},
                                 {"on_cast", bundle.cast == cast::Part::member},
                                 {"way_in", peer.way_in == node::WayIn::udp ? "udp" : "tcp"},
                                 {"neighbours", std::uint64_t{peer.neighbours}},
                                 {"parents", std::uint64_t{peer.parents}},
                                 {"loss", peer.loss},
                                 {"data_bytes_sent", peer.data_bytes_sent},
                                 {"control_bytes_sent", peer.control_bytes_sent},
                                 {"bytes_received", peer.bytes_received}}));
}

void PeerReport::on_tick(Time now, const host::Health& health) {
  const auto sent_bytes = static_cast<double>(health.node.data_bytes_sent - status_.data_bytes_sent);
  sent_bytes_per_second_ = sent_bytes / std::max(to_seconds(now - std::exchange(ticked_at_, now)), 1e-3);
  status_ = health.node;
  last_contact_ = contact_->on_tick(now, status_);
  for (const node::LogEvent& note : diagnosis_.review(now, health, last_contact_)) log(note);
  draw(now);
}

void PeerReport::draw(Time now) {
  if (screen_.room()) {
    std::vector<std::string> lines;
    for (const node::BundleStatus& bundle : status_.bundles) {
      if (bundle.phase != census::Phase::complete) lines.push_back(bundle_line(bundle, 20));
    }
    lines.push_back(links_line(status_));
    if (!last_contact_.in_touch && last_contact_.unix_s > 0) lines.back() += ", cut off " + last_contact_.since_text();
    if (sent_bytes_per_second_ > 0) lines.back() += fmt::format(", sending {}", rate_text(sent_bytes_per_second_));
    screen_.show(lines);
  } else if (now >= logged_at_ + kLogProgressEvery) {
    for (const node::BundleStatus& bundle : status_.bundles) {
      if (bundle.phase != census::Phase::receiving) continue;
      screen_.inform(fmt::format("{}; {}", bundle_line(bundle, 0), links_line(status_)));
      logged_at_ = now;
    }
  }
}

// A lasting fault of the disk is met again at every retry.
void PeerReport::log_unless_repeated(Time now, const node::LogEvent& note) {
  if (note.message == last_message_ && now < last_message_at_ + kRepeatWarningEvery) return;
  last_message_ = note.message;
  last_message_at_ = now;
  log(note);
}

void PeerReport::log(const node::LogEvent& note) {
  if (note.level == node::LogEvent::Level::warning) {
    screen_.warn(note.message);
  } else {
    screen_.inform(note.message);
  }
}

}  // namespace kestrel::cli
