#include "app/cli/values.hpp"

#include <charconv>
#include <cmath>
#include <map>

#include "app/host/system.hpp"
#include "bundle/letter_case.hpp"
#include "net/link/endpoint.hpp"

namespace kestrel::cli {
namespace {

using Units = std::map<std::string_view, double>;

constexpr double kQuantityMax = 1e15;
constexpr double kBitsPerSecondMin = 8000;  // below this, not even the peers' greetings get through

tl::unexpected<Error> not_a(std::string_view text, std::string_view what) {
  return failure(Error::Kind::bad_input, "'{}' is not {}", text, what);
}

// A number from zero up, followed by one of these units in any letter case.
std::optional<double> quantity(std::string_view text, const Units& units) {
  text = trimmed(text);
  double number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc{} || !(number >= 0)) return std::nullopt;
  const auto unit = units.find(lower_case(trimmed({end, text.end()})));
  if (unit == units.end() || number * unit->second > kQuantityMax) return std::nullopt;
  return number * unit->second;
}

Result<Duration> parse_duration(std::string_view text, double bare_seconds) {
  const auto seconds =
      quantity(text, {{"", bare_seconds}, {"ms", 1e-3}, {"s", 1}, {"m", 60}, {"min", 60}, {"h", 3600}});
  if (!seconds || *seconds > 1e9) return not_a(text, "a time such as 50ms, 2s or 5min");
  return Duration(std::llround(*seconds * 1e6));
}

const Units& byte_units() {
  static const Units units{{"b", 1},     {"kb", 1e3},      {"mb", 1e6},      {"gb", 1e9},
                           {"tb", 1e12}, {"kib", 1 << 10}, {"mib", 1 << 20}, {"gib", 1 << 30}};
  return units;
}

template <class Whole>
Result<Whole> parse_whole(std::string_view text) {
  const std::string_view digits = trimmed(text);
  Whole count = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), count);
  if (error != std::errc{} || end != digits.end()) return not_a(text, "a whole number such as 1000");
  return count;
}

// Letter case matters only in the name of an interface, as in fe80::1%enP4s0.
std::string folded_address(std::string_view text) {
  text = trimmed(text);
  const bool names_interface = text.find('%') != std::string_view::npos && host::parse_host_port(text);
  return names_interface ? std::string(text) : lower_case(text);
}

}  // namespace

std::string_view trimmed(std::string_view text) {
  constexpr std::string_view kSpaces = " \t\r\n";
  const std::size_t first = text.find_first_not_of(kSpaces);
  return first == std::string_view::npos ? "" : text.substr(first, text.find_last_not_of(kSpaces) + 1 - first);
}

std::string lower_case(std::string_view text) { return bundle::fold_case(text); }

Result<bool> parse_switch(std::string_view text) {
  const std::string word = lower_case(trimmed(text));
  if (word == "true" || word == "yes" || word == "on" || word == "1") return true;
  if (word == "false" || word == "no" || word == "off" || word == "0") return false;
  return not_a(text, "true or false");
}

Result<std::string> parse_path(std::string_view text) {
  if (text.empty() || text.find('\0') != std::string_view::npos) return not_a(text, "a path");
  std::string path(text);
  const std::string home = host::environment("HOME");
  if (!home.empty() && (path == "~" || path.starts_with("~/"))) path.replace(0, 1, home);
  while (path.size() > 1 && path.back() == '/') path.pop_back();
  return path;
}

Result<std::string> parse_text(std::string_view text) {
  if (trimmed(text).empty()) return failure(Error::Kind::bad_input, "the value is empty");
  return std::string(trimmed(text));
}

Result<std::string> parse_label(std::string_view text) {
  std::string label = KESTREL_TRY(parse_text(text));
  if (label.size() > link::kSiteBytesMax)
    return failure(Error::Kind::bad_input, "at most {} bytes fit", link::kSiteBytesMax);
  return label;
}

// Folding makes some letters longer, and must not cost a label its place.
Result<std::string> parse_site(std::string_view text) {
  if (Result<std::string> folded = parse_label(lower_case(text))) return folded;
  std::string label = KESTREL_TRY(parse_label(text));
  for (char& letter : label) letter = letter >= 'A' && letter <= 'Z' ? static_cast<char>(letter - 'A' + 'a') : letter;
  return label;
}

Result<std::uint32_t> parse_count(std::string_view text) { return parse_whole<std::uint32_t>(text); }

Result<std::uint64_t> parse_version_number(std::string_view text) { return parse_whole<std::uint64_t>(text); }

Result<double> parse_number(std::string_view text) {
  if (const auto number = quantity(text, {{"", 1}})) return *number;
  return not_a(text, "a number such as 2.5");
}

Result<double> parse_rate(std::string_view text) {
  std::string_view amount = trimmed(text);
  const std::string word = lower_case(amount);
  if (word == "none" || word == "unlimited") return 0;
  const bool bits_by_habit = word.ends_with("bps") && !amount.ends_with("Bps");  // mbps, Mbps and MBPS
  if (word.ends_with("/s") || word.ends_with("ps")) amount.remove_suffix(2);
  if (lower_case(amount).ends_with("bits")) amount.remove_suffix(1);

  auto rate = quantity(amount, {{"bit", 1}, {"kbit", 1e3}, {"mbit", 1e6}, {"gbit", 1e9}});
  if (const auto plain = quantity(amount, byte_units())) {
    // Only a capital B surely means bytes, and only the b of "Mb" and the like surely means bits.
    const bool bits = bits_by_habit || amount.ends_with("Kb") || amount.ends_with("Mb") || amount.ends_with("Gb");
    if (bits || amount.ends_with('B')) rate = *plain * (bits ? 1 : 8);
  }
  if (word == "0" || (rate && *rate < kBitsPerSecondMin)) {
    return not_a(text, "a workable rate: the least is 8kbit, and none means no limit");
  }
  if (!rate) return not_a(text, "a rate with a clear unit: write bits like 20mbit, or bytes like 2.5MB/s");
  return *rate;
}

Result<std::uint64_t> parse_size(std::string_view text) {
  if (const auto bytes = quantity(text, byte_units())) return static_cast<std::uint64_t>(std::llround(*bytes));
  return not_a(text, "a size such as 500kB, 64MB or 12GB");
}

Result<double> parse_percent(std::string_view text) {
  const auto percent = quantity(text, {{"", 1}, {"%", 1}});
  if (!percent || *percent > 100) return not_a(text, "a percentage from 0 to 100");
  return *percent / 100;
}

Result<Duration> parse_milliseconds(std::string_view text) { return parse_duration(text, 1e-3); }
Result<Duration> parse_seconds(std::string_view text) { return parse_duration(text, 1); }

Result<Bytes> parse_hex(std::string_view text) {
  text = trimmed(text);
  Bytes bytes(text.size() / 2);
  bool sound = text.size() == 2 * bytes.size();
  for (std::size_t i = 0; sound && i < bytes.size(); ++i) {
    const std::string_view pair = text.substr(2 * i, 2);
    sound = std::from_chars(pair.begin(), pair.end(), bytes[i], 16).ptr == pair.end();
  }
  if (sound) return bytes;
  return failure(Error::Kind::damaged, "it should be pairs of hexadecimal digits");
}

Result<crypto::Secret> parse_key(std::string_view text) {
  const Bytes bytes = parse_hex(text).value_or(Bytes{});
  if (bytes.size() == sizeof(crypto::Secret)) return Reader(bytes).array<sizeof(crypto::Secret)>();
  return failure(Error::Kind::damaged,
                 "it should be 64 hexadecimal digits. Copy the file again from where kestrel init wrote it");
}

Result<host::HostPort> parse_contact(std::string_view text) {
  host::HostPort contact = KESTREL_TRY(host::parse_host_port(folded_address(text)));
  const auto address = host::literal_address(contact);
  if (contact.port == 0 || (address && host::is_wildcard(*address))) {
    return not_a(text, "a place that can be dialled: give the machine's real address and port");
  }
  return contact;
}

Result<link::Address> parse_local_address(std::string_view text, std::string_view default_host,
                                          std::uint16_t default_port) {
  std::string full = folded_address(text);
  if (parse_count(full)) full = fmt::format(":{}", full);
  if (full.starts_with(':') && full.rfind(':') == 0) full.insert(0, fmt::format("[{}]", default_host));
  host::HostPort place = KESTREL_TRY(host::parse_host_port(full, default_port));
  if (place.host == "localhost") place.host = "127.0.0.1";
  if (const auto address = host::literal_address(place)) return *address;
  return not_a(text,
               fmt::format("a port or one of this machine's addresses, such as {0} or 192.0.2.7:{0}", default_port));
}

Result<std::string> parse_interface(std::string_view text) {
  std::string name = KESTREL_TRY(parse_text(text));
  if (name == "true" || name == "false" || name.find_first_of(", /") != std::string::npos)
    return failure(Error::Kind::bad_input, "give one interface's name, such as eth1, as `ip link` shows it");
  if (name.find_first_of(".:") == std::string::npos || !host::literal_address({name})) return name;
  return failure(Error::Kind::bad_input, "give the interface's name, such as eth1, and not its address");
}

}  // namespace kestrel::cli
