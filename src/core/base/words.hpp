// Times, amounts and counts in words, for people.
#pragma once

#include <string>

#include "core/base/time.hpp"

namespace kestrel {

// "4 min 10 s".
std::string duration_text(Duration duration);
std::string size_text(std::uint64_t bytes);      // 12.0 GB
std::string rate_text(double bytes_per_second);  // 38.2 Mbit/s
// "1 peer", "2 peers".
std::string counted(std::uint64_t count, std::string_view noun);

}  // namespace kestrel
