#include "app/cli/file_service.hpp"

#include "app/cli/audience_options.hpp"
#include "app/host/interfaces.hpp"
#include "app/host/system.hpp"

namespace kestrel::cli {
namespace {

constexpr std::uint16_t kFilesPort = 8080;

// The range that a carrier shares among its customers (RFC 6598) is no LAN.
bool is_private(const link::Address& address) {
  constexpr std::size_t kFirstV4Byte = 12;
  return address.scope() != link::Address::Scope::world && !(address.is_v4() && address.ip[kFirstV4Byte] == 100);
}

// A provider's IPv6 prefix is part of a LAN that also has private addresses. A hosting company's shared one is not.
bool is_from_own_lan(const console::Request& request) {
  if (request.from.is_loopback()) return true;
  if (!host::is_on_own_lan(request.from)) return false;
  if (is_private(request.from) || request.from.is_v4()) return is_private(request.from);
  const auto makes_a_lan = [](const host::Interface::Subnet& it) {
    return it.own.scope() == link::Address::Scope::private_network && is_private(it.own);
  };
  return std::ranges::any_of(host::list_interfaces().value_or(std::vector<host::Interface>{}), [&](const auto& it) {
    return it.has(request.at) && std::ranges::any_of(it.subnets, makes_a_lan);
  });
}

}  // namespace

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

Status FileService::start(const store::Config& config, Screen& screen) {
  if (address_.has_value() == patterns_.empty()) {
    return failure(Error::Kind::bad_input,
                   "--serve-files and --serve go together: one gives the port, and the other names the bundles");
  }
  if (!address_) return {};
  offers_ = std::make_shared<console::Offers>(config.state, config.publisher, config.machine, patterns_);
  const auto site = std::make_shared<console::FileSite>(offers_);
  const std::string machine = host::machine_name(), first_part = machine.substr(0, machine.find('.'));
  server_ = KESTREL_TRY(console::HttpServer::start(
      "files", *address_,
      {machine, machine + ".local", machine + ".lan", first_part, first_part + ".local", first_part + ".lan"},
      [this, site](const console::Request& request, const console::Reply& reply) {
        if (is_from_own_lan(request)) return site->respond(request, reply);
        if (!for_own_lans_) return site->respond(request, far_readers_->metered(request, reply));
        reply({.status = 403, .body = "This machine serves files only to its own LANs.\n"});
      }));
  const std::uint16_t port = server_->address().port;
  screen.result({{"event", "serving_files"}, {"port", std::uint64_t{port}}},
                fmt::format("Serving files on TCP port {}, with no password, to {}.", port,
                            for_own_lans_ ? "this machine's LANs" : "anyone who reaches it"));
  if (!site->knows_media_types())
    screen.warn(fmt::format("without {}, browsers will only offer to save the files", console::kMediaTypesPath));
  return {};
}

void FileService::on_event(const node::Event& event, const node::NodeStatus& status) {
  const auto* done = std::get_if<node::CompleteEvent>(&event);
  if (offers_ && done != nullptr) offers_->on_complete(done->head, status);
}

void FileService::on_tick(const node::NodeStatus& status) {
  if (offers_) offers_->review(status);
}

}  // namespace kestrel::cli
