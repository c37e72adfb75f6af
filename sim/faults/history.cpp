#include "sim/faults/history.hpp"

#include "core/base/overloaded.hpp"

namespace kestrel::sim {

using Json = nlohmann::ordered_json;

namespace {
constexpr std::size_t kViolationsKept = 5;
}

std::string version_name(const bundle::SignedHead& head) {
  return fmt::format("{} {} ({})", head->name, head->number, to_hex(ByteView(head.id()).first(4)));
}

Json version_fields(const bundle::SignedHead& head) {
  return {{"name", head->name}, {"version", head->number}, {"content_hash", to_hex(head->root.hash)}};
}

void History::record(Time now, const Host& host, std::string_view event, const Json& details) {
  if (!recording()) return;
  Json line{{"time_s", to_seconds(now - Time{})}, {"host", host.spec().name}, {"event", event}};
  if (!details.is_null()) line.update(details);
  *out_ << line.dump(-1, ' ', false, Json::error_handler_t::replace) << '\n';
}

void History::record(Time now, const Host& host, const node::Event& event) {
  if (!recording()) return;
  const auto about = [&](const bundle::SignedHead& head, std::string_view name, const Json& more) {
    Json fields = version_fields(head);
    fields.update(more);
    record(now, host, name, fields);
  };
  std::visit(Overloaded{
                 [&](const node::ProgressEvent& progress) {
                   const node::BundleStatus& status = progress.status;
                   about(status.head, "progress",
                         {{"saved_bytes", status.saved_bytes},
                          {"decoded_bytes", status.decoded_bytes},
                          {"total_bytes", status.head->total_bytes},
                          {"packets_received", status.packets.received},
                          {"packets_innovative", status.packets.innovative},
                          {"phase", status.phase}});
                 },
                 [&](const node::DiscardedEvent& discarded) {
                   about(discarded.head, "discarded", {{"bytes", discarded.bytes}, {"reason", discarded.reason}});
                 },
                 [&](const node::CompleteEvent& done) {
                   about(done.head, "complete", {{"path", done.path}});
                 },
                 [&](const node::CulpritEvent& culprit) {
                   record(now, host, "culprit", {{"address", culprit.address.text()}, {"reason", culprit.reason}});
                 },
                 [&](const node::LogEvent& log) {
                   record(now, host, "log", {{"message", log.message}});
                 },
             },
             event);
}

void History::add_violation(Time now, const Host& host, const std::string& what) {
  record(now, host, "violation", {{"what", what}});
  if (violations_.size() == kViolationsKept) return;
  violations_.push_back(fmt::format("{:.3f} {}: {}", to_seconds(now - Time{}), host.spec().name, what));
}

}  // namespace kestrel::sim
