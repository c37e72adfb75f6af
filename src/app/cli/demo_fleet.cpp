#include "app/cli/demo_fleet.hpp"

#include "app/cli/values.hpp"
#include "app/host/clock.hpp"
#include "app/host/system.hpp"
#include "core/disk/files.hpp"

namespace kestrel::cli {
namespace {

constexpr std::uint32_t kFirstAddress = 0x7f010001;  // 127.1.0.1: each member has an address of its own
constexpr std::size_t kLogBytesMax = 1 << 20;

void take_event(DemoMember& member, const JsonObject& event) {
  const std::string kind = event.text("event");
  if (kind == "listening") member.address = event.text("address");
  if (kind == "http") member.url = event.text("url");
  if (kind == "progress") member.progress = event;
  if (kind == "complete" && !member.completed_at) {
    member.completed_at = host::now();
    member.path = event.text("path");
  }
}

std::string last_words(const std::string& log_path) {
  const std::string log = host::read_input(log_path, kLogBytesMax).value_or("");
  const std::string_view text = trimmed(log);
  return std::string(text.substr(text.rfind('\n') + 1));
}

}  // namespace

Status DemoFleet::start(const std::string& name, const std::string& folder, std::vector<std::string> arguments) {
  const link::Address address = link::Address::v4(kFirstAddress + static_cast<std::uint32_t>(members_.size()), 0);
  arguments.insert(arguments.begin(), {host::own_executable(), "run", "--config=/dev/null", "--json", "--name", name,
                                       "--listen", address.text(), "--state", disk::join(folder, "state"), "--out",
                                       disk::join(folder, "out"), fmt::format("--stop-with={}", host::process_id())});
  const std::string log_path = disk::join(folder, "log");
  children_.push_back(
      KESTREL_TRY(host::Child::start({.arguments = arguments, .capture_output = true, .error_file = log_path})));
  members_.push_back({.name = name, .log_path = log_path});
  waiter_.add(children_.back().output_fd());
  return {};
}

Status DemoFleet::follow(Time deadline) {
  waiter_.wait(deadline);
  for (std::size_t i = 0; i < children_.size(); ++i) {
    if (!waiter_.ready(i + 1)) continue;
    for (const std::string& line : children_[i].read_lines()) take_event(members_[i], JsonObject(line));
    if (children_[i].output_fd() >= 0) continue;
    return failure(Error::Kind::io, "{} stopped by itself. Its log ends: {}", members_[i].name,
                   last_words(members_[i].log_path));
  }
  return {};
}

void DemoFleet::stop() {
  for (std::size_t i = 0; i < children_.size(); ++i)
    members_[i].peak_resident_bytes = children_[i].peak_resident_bytes();
  for (const host::Child& child : children_) child.ask_to_stop();
  for (std::size_t i = 0; i < children_.size(); ++i) {
    members_[i].ending = children_[i].wait();
    // One that has only just been started cannot take the request yet, and is ended by it.
    if (members_[i].ending.code == host::Child::kEndedByRequest) members_[i].ending.code = 0;
  }
  children_.clear();
}

}  // namespace kestrel::cli
