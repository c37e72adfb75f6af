#include "app/host/group_inlet.hpp"

#include <sys/socket.h>

namespace kestrel::host {

Status GroupInlet::join_on(std::span<const Interface> interfaces) {
  std::erase_if(memberships_,
                [&](const auto& entry) { return std::ranges::count(interfaces, entry.first, &Interface::index) == 0; });
  Status refused;
  for (const Interface& interface : interfaces) {
    if (memberships_.contains(interface.index)) continue;
    Fd membership(::socket(socket_.family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
    if (membership && set_membership(membership, MCAST_JOIN_GROUP, socket_.address, interface.index)) {
      memberships_.emplace(interface.index, std::move(membership));
    } else {
      refused = system_failure("join the multicast group on", interface.name);
    }
  }
  return memberships_.empty() ? refused : Status{};
}

Time GroupInlet::poll(Time now) {
  const bool heard = receiver_.take_heard();
  if (heard) patience_ = kPauseMax;
  if (heard || rejoin_at_ == kNever) rejoin_at_ = now + patience_;
  if (now < rejoin_at_) return rejoin_at_;
  // The kernel reports only a change. One that fails is made again by the next join_on.
  std::erase_if(memberships_, [&](const auto& entry) {
    const auto& [interface, membership] = entry;
    return !set_membership(membership, MCAST_LEAVE_GROUP, socket_.address, interface) ||
           !set_membership(membership, MCAST_JOIN_GROUP, socket_.address, interface);
  });
  patience_ = std::min(2 * patience_, kSilenceMax);
  return rejoin_at_ = now + patience_;
}

}  // namespace kestrel::host
