#include "app/cli/file_service.hpp"

#include "app/cli/audience_options.hpp"
#include "app/host/interfaces.hpp"
#include "app/host/patience.hpp"
#include "app/host/system.hpp"

namespace kestrel::cli {
namespace {

constexpr std::uint16_t kFilesPort = 8080;
constexpr Duration kStopWithin = 2s;

// The range that a carrier shares among its customers (RFC 6598) is no LAN.
bool is_on_own_lan(const link::Address& visitor) {
  constexpr std::size_t kFirstV4Byte = 12;
  if (visitor.is_loopback()) return true;
  if (visitor.scope() == link::Address::Scope::world || (visitor.is_v4() && visitor.ip[kFirstV4Byte] == 100))
    return false;
  return host::is_on_own_lan(visitor);
}

}  // namespace

FileService::~FileService() {
  if (server_) host::within(kStopWithin, [server = std::move(server_)]() mutable { return server.reset(), true; });
}

void FileService::describe(Options& options) {
  options.add("serve-files", "[ADDR:]PORT",
              "Let any device read bundles by HTTP, with no password. A port alone answers only this machine's LANs",
              [this](std::string_view text) -> Status {
                address_ = KESTREL_TRY(parse_local_address(text, "::", kFilesPort));
                for_own_lans_ = KESTREL_TRY(parse_local_address(text, "::1", kFilesPort)) != *address_;
                return {};
              });
  options
      .add("serve", "PATTERN", "The bundles for --serve-files, such as 'maps*'. May be repeated",
           [this](std::string_view text) -> Status {
             std::ranges::move(KESTREL_TRY(parse_patterns(text)), std::back_inserter(patterns_));
             return {};
           })
      .repeats = true;
}

Status FileService::start(const std::string& state, Screen& screen) {
  if (address_.has_value() == patterns_.empty()) {
    return failure(Error::Kind::bad_input,
                   "--serve-files and --serve go together: one gives the port, and the other names the bundles");
  }
  if (!address_) return {};
  site_ = std::make_shared<console::FileSite>(state, patterns_);
  const std::string machine = host::machine_name();
  server_ = KESTREL_TRY(console::HttpServer::start(
      "files", *address_, {machine, machine + ".local", machine + ".lan"},
      [site = site_, for_own_lans = for_own_lans_](const console::Request& request) -> console::Response {
        if (!for_own_lans || is_on_own_lan(request.from)) return site->respond(request);
        return {.status = 403, .body = "This machine serves files only to private addresses on its own networks.\n"};
      }));
  const std::uint16_t port = server_->address().port;
  screen.result({{"event", "serving_files"}, {"port", std::uint64_t{port}}},
                fmt::format("Serving files on TCP port {}, with no password, to {}.", port,
                            for_own_lans_ ? "this machine's LANs" : "anyone who reaches it"));
  if (!site_->knows_media_types())
    screen.warn(fmt::format("without {}, browsers will only offer to save the files", console::kMediaTypesPath));
  return {};
}

void FileService::on_event(const node::Event& event, const node::NodeStatus& status) {
  const auto* done = std::get_if<node::CompleteEvent>(&event);
  if (site_ && done != nullptr) site_->on_complete(done->head, status);
}

void FileService::on_tick(const node::NodeStatus& status) {
  if (site_) site_->review(status);
}

}  // namespace kestrel::cli
