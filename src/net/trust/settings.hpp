// What `kestrel set` signs. See docs/internals/formats/trust.md.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "core/base/bytes.hpp"

namespace kestrel::trust {

enum class Scope : std::uint8_t { fleet, site, machine, bundle };
// A later release may add others, which do nothing here.
enum class Knob : std::uint8_t { up, down, paused, metered, hours, allowance, only, first, site, priority };

struct Subject {
  Scope scope = Scope::fleet;
  std::string name;  // of the site, machine or bundle
  Knob knob = Knob::up;

  auto operator<=>(const Subject&) const = default;
};

struct Value {
  std::uint64_t number = 0;
  std::vector<std::string> words;  // a set

  bool operator==(const Value&) const = default;
};

// A subject with no value has been cleared.
using Settings = std::map<Subject, std::optional<Value>>;

// Such as 22:00-06:00, in minutes from midnight. If both are the same, it is the whole day.
struct Hours {
  static constexpr std::uint64_t kDay = 24ULL * 60;
  std::uint64_t from = 0, until = 0;

  static Hours of(std::uint64_t number) { return {number / kDay % kDay, number % kDay}; }
  [[nodiscard]] std::uint64_t number() const { return from * kDay + until; }
  [[nodiscard]] bool contain(std::uint64_t minute) const {
    return from == until || (minute + kDay - from) % kDay < (until + kDay - from) % kDay;
  }
};

Bytes encode_settings(const Settings& settings);
// Takes all that is left.
Settings read_settings(Reader& in);

}  // namespace kestrel::trust
