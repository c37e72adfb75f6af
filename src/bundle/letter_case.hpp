// Text as people type it, in any script.
#pragma once

#include <string>
#include <string_view>

namespace kestrel::bundle {

// The same for texts that differ only in letter case, or in how an accent or a space is encoded. In one that is not
// UTF-8, only ASCII letters change.
std::string fold_case(std::string_view text);
// Puts a space for each mark of punctuation, gap or invisible character outside ASCII.
std::string blank_punctuation(std::string_view text);

}  // namespace kestrel::bundle
