#include "app/cli/onlooking.hpp"

#include "app/cli/fleet_service.hpp"
#include "app/cli/places.hpp"
#include "app/console/roster_file.hpp"
#include "app/host/clock.hpp"

namespace kestrel::cli {
namespace {

Result<link::Address> parse_listen(std::string_view text) { return parse_local_address(text, "::", 0); }

}  // namespace

std::string cached_roster_path(const Fleet& fleet) { return roster_path(default_places().cache, fleet); }

void Onlooking::describe(Options& options) {
  options.fleet(fleet_path);
  options.state(state);
  options
      .list("peer", "HOST:PORT", contacts_, parse_contact,
            "A first contact, besides those in fleet.toml. May be repeated")
      .configurable = true;
  options.value("listen", "ADDR:PORT", listen_, parse_listen,
                "This command's own UDP port (default: any that is free)");
}

Status Onlooking::gather_contacts(const Fleet& fleet) {
  contacts_.insert(contacts_.end(), fleet.contacts.begin(), fleet.contacts.end());
  if (const auto local = running_peer(state)) contacts_.push_back(*local);
  if (!contacts_.empty()) return {};
  return failure(Error::Kind::not_found,
                 "nobody to ask: no peer runs on {}, and {} has no contacts. Give one with --peer", state, fleet_path);
}

// Opens no port to the network if every contact is on loopback.
link::Address Onlooking::own_address() const {
  link::Address own = host::literal_address(contacts_.front()).value_or(link::Address{});
  own.port = 0;
  const bool local = std::ranges::all_of(contacts_, [&](const host::HostPort& contact) {
    const auto address = host::literal_address(contact);
    return address && address->is_loopback() && address->is_v4() == own.is_v4();
  });
  return local ? own : link::Address{};
}

Result<std::unique_ptr<console::Onlooker>> Onlooking::join(const Fleet& fleet, const trust::Papers& papers,
                                                           Screen& screen) const {
  auto onlooker = std::make_unique<console::Onlooker>(
      KESTREL_TRY(host::UdpSocket::open(listen_.value_or(own_address()))), fleet.secret, papers, contacts_,
      [&screen](const std::string& message) { screen.warn(message); });
  for (const std::string& path : {roster_path(state, fleet), kept_cards_path(state, fleet), cached_roster_path(fleet)})
    console::SavedRoster(path).restore_to(onlooker->census(), host::now());
  for (const std::string& path : {roster_path(state, fleet), cached_roster_path(fleet)})
    console::SavedRoster(console::lists_beside(path)).restore_to(onlooker->census().lists(), host::now());
  return onlooker;
}

std::string Onlooking::why_unanswered(console::Onlooker& onlooker) const {
  if (onlooker.gate().standing() != trust::Standing::admitted) {
    return "the fleet has revoked a machine, and now answers only its members. Use the current fleet.toml, or run "
           "this on a member as the user of its peer";
  }
  return fmt::format(
      "no answer from {}. Check that a peer runs there, that UDP gets through, and that it has the same fleet.toml",
      contacts_.size() == 1 ? contacts_[0].text() : "any contact");
}

}  // namespace kestrel::cli
