// Text for people.
#pragma once

#include <string>

#include "bundle/head.hpp"
#include "core/base/words.hpp"

namespace kestrel::cli {

// One line that is safe for a terminal or a log: control characters and bytes that are not UTF-8 are escaped.
std::string printable(std::string_view text);

// Enough of an identity or a key that nobody can make another that looks the same.
inline std::string short_key(const crypto::PublicKey& key) { return to_hex(ByteView(key).first(8)); }
// "maps v2".
std::string version_text(const bundle::Head& head);

// `share` is from 0 to 1. Only 1 fills it.
std::string bar(double share, std::size_t columns);
// A bar, the percentage, the amounts, and with a rate also that and the time left.
// `cost` is the bytes that travel for each one that is not done.
std::string progress_text(std::uint64_t done_bytes, std::uint64_t total_bytes, double bytes_per_second,
                          std::size_t bar_columns, double cost = 1);

}  // namespace kestrel::cli
