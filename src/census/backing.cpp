#include "census/backing.hpp"

#include <algorithm>

namespace kestrel::census {
namespace {

constexpr std::chrono::milliseconds kForgotten = 1h;

void write_age(Time now, Writer& out, Time time) {
  out.varint(std::chrono::ceil<std::chrono::milliseconds>(now - std::max(time, now - kForgotten)).count());
}

Time read_age(Time now, Reader& in) {
  const std::chrono::milliseconds age(in.varint(kForgotten.count()));
  return age == kForgotten ? kLongAgo : now - age;
}

}  // namespace

void Backing::note(const link::Address& address, Time heard_at) {
  const bool fits = address != link::Address{} && (contacts.size() < kContactsMax || contacts.contains(address));
  Time& known = contacts.try_emplace(fits ? address : link::Address{}, kLongAgo).first->second;
  if (fits) known = std::max(known, heard_at);
}

void Backing::merge(const Backing& other) {
  for (const auto& [address, heard_at] : other.contacts) note(address, heard_at);
}

void Backing::join(std::span<const link::Address> addresses) {
  Time latest = kLongAgo;
  for (const link::Address& address : addresses) {
    if (contacts.contains(address)) latest = std::max(latest, contacts.at(address));
  }
  for (const link::Address& address : addresses) note(address, latest);
}

void Backing::age(Duration by) {
  publisher_at -= by;
  for (auto& [address, heard_at] : contacts) heard_at -= by;
}

bool Backing::all_heard_since(Time time) const {
  return std::ranges::all_of(contacts, [&](const auto& entry) { return entry.second >= time; });
}

bool Backing::adds_to(const Backing& other) const {
  return std::ranges::any_of(contacts, [&](const auto& entry) {
    const auto theirs = other.contacts.find(entry.first);
    return theirs != other.contacts.end() && entry.second > theirs->second;
  });
}

void Backing::write(Time now, Writer& out) const {
  write_age(now, out, publisher_at);
  out.varint(contacts.size());
  for (const auto& [address, heard_at] : contacts) {
    address.write(out);
    write_age(now, out, heard_at);
  }
}

Backing Backing::read(Time now, Reader& in) {
  Backing backing{.publisher_at = read_age(now, in)};
  for (auto left = in.varint(kContactsMax + 1); left > 0; --left) {
    const link::Address address = link::Address::read(in);
    backing.note(address, read_age(now, in));
  }
  return backing;
}

}  // namespace kestrel::census
