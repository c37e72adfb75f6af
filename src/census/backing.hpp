// Who stands behind a list of heads, and when each last gave it. Times travel as ages, so no clocks are compared.
#pragma once

#include <map>
#include <span>

#include "base/time.hpp"
#include "link/address.hpp"

namespace kestrel::census {

struct Backing {
  static constexpr std::size_t kContactsMax = 40;

  Time publisher_at = kLongAgo;  // the machine that published all of the list
  // First contacts, theirs, and so on. The empty address stands for any that has no address, or did not fit.
  std::map<link::Address, Time> contacts;

  void note(const link::Address& address, Time heard_at);
  void merge(const Backing& other);
  // These are addresses of one machine.
  void join(std::span<const link::Address> addresses);
  // It spent so long on its way.
  void age(Duration by);

  [[nodiscard]] bool all_heard_since(Time time) const;
  // Whether it has a later word from one of the contacts of `other`.
  [[nodiscard]] bool adds_to(const Backing& other) const;

  void write(Time now, Writer& out) const;
  static Backing read(Time now, Reader& in);
};

}  // namespace kestrel::census
