#pragma once

#include <string>

namespace kestrel::census {

// The same for labels that differ only in letter case, spaces or punctuation.
std::string site_key(std::string_view label);

}  // namespace kestrel::census
