// Values as people type them. Letter case and surrounding spaces do not matter unless they carry meaning.
#pragma once

#include "app/host/socket_address.hpp"
#include "core/base/time.hpp"
#include "core/crypto/signature.hpp"

namespace kestrel::cli {

std::string_view trimmed(std::string_view text);
std::string lower_case(std::string_view text);

// true, yes, on or 1, and their opposites.
Result<bool> parse_switch(std::string_view text);
// Expands a leading "~/" and drops trailing slashes.
Result<std::string> parse_path(std::string_view text);
// Trimmed, and not empty.
Result<std::string> parse_text(std::string_view text);
Result<std::string> parse_label(std::string_view text);
// "Camp A" and "camp a" are one site.
Result<std::string> parse_site(std::string_view text);
// It need not exist yet, since a modem may be plugged in later.
Result<std::string> parse_interface(std::string_view text);
Result<std::uint32_t> parse_count(std::string_view text);
// As large as a head holds, so that a date and time such as 202701060800 will do.
Result<std::uint64_t> parse_version_number(std::string_view text);
// A plain number from zero up.
Result<double> parse_number(std::string_view text);
// In bits a second, from such as 20mbit, 20 Mbit/s, 20Mbps or 2.5MB/s. 0 and "none" give zero.
Result<double> parse_rate(std::string_view text);
// Such as 500kB, 12GB or 64MiB.
Result<std::uint64_t> parse_size(std::string_view text);
// From 30 or 30% to 0.3.
Result<double> parse_percent(std::string_view text);
// Such as 50ms, 2s, 5min or 1h. A bare number is in milliseconds for the first, and in seconds for the second.
Result<Duration> parse_milliseconds(std::string_view text);
Result<Duration> parse_seconds(std::string_view text);
Result<Bytes> parse_hex(std::string_view text);
// 64 hexadecimal digits. The error does not repeat them.
Result<crypto::Secret> parse_key(std::string_view text);
// HOST or HOST:PORT.
Result<host::HostPort> parse_contact(std::string_view text);
// ADDRESS:PORT, ADDRESS, or just PORT, which takes `default_host`. Port 0 lets the system choose.
Result<link::Address> parse_local_address(std::string_view text, std::string_view default_host,
                                          std::uint16_t default_port);

// Join one of the functions above to the variable that it fills, which must outlive the result.
template <class Target, class Parse>
auto set_to(Target& target, Parse parse) {
  return [&target, parse](std::string_view text) -> Status {
    target = KESTREL_TRY(parse(text));
    return {};
  };
}
template <class Item, class Parse>
auto append_to(std::vector<Item>& target, Parse parse) {
  return [&target, parse](std::string_view text) -> Status {
    target.push_back(KESTREL_TRY(parse(text)));
    return {};
  };
}

}  // namespace kestrel::cli
