// Keeps the addresses of the first contacts current, without ever blocking the loop.
#pragma once

#include <map>
#include <memory>

#include "app/host/mailbox.hpp"
#include "app/host/nat64.hpp"
#include "app/host/udp_socket.hpp"

namespace kestrel::host {

class Resolver {
 public:
  using LookUp = std::function<Result<std::vector<link::Address>>(const HostPort&)>;
  static constexpr Duration kRetryEvery = 5s, kRefreshEvery = 5min;

  // Answers come through `mailbox`, which must not be run once the Resolver is gone.
  Resolver(const std::vector<HostPort>& contacts, std::shared_ptr<Mailbox> mailbox, Warn warn,
           LookUp look = look_up_for_this_network);

  // Starts the look-ups that are due. A peer that is `cut_off` looks often, as its contacts may have moved.
  void poll(Time now, bool cut_off);
  // Whether addresses() has changed since the last call.
  bool take_change() { return std::exchange(changed_, false); }
  // A name that stops resolving keeps its last addresses.
  [[nodiscard]] std::vector<link::Address> addresses() const;
  [[nodiscard]] std::vector<std::vector<link::Address>> by_name() const;
  // The default address if it has none.
  [[nodiscard]] link::Address first_address(const HostPort& contact) const;
  // The contacts that have none of these addresses.
  [[nodiscard]] std::vector<HostPort> besides(const std::vector<link::Address>& addresses) const;
  // Whether some name has given no address yet.
  [[nodiscard]] bool has_unresolved() const;

 private:
  struct Contact {
    std::vector<link::Address> addresses;
    Time asked_at = kLongAgo;
    std::optional<link::Address> literal;
    bool asking = false, failing = false;
  };
  void answer(const HostPort& place, Result<std::vector<link::Address>> found);

  std::shared_ptr<Mailbox> mailbox_;
  Warn warn_;
  LookUp look_up_;
  std::map<HostPort, Contact> contacts_;
  bool changed_ = true;
};

}  // namespace kestrel::host
