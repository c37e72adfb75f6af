// Text as an editor or a spreadsheet saves it, turned into rows of cells.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/base/bytes.hpp"
#include "core/base/result.hpp"

namespace kestrel::verdict {

struct SheetRow {
  std::size_t line = 0;            // on which it ends, from 1
  std::vector<std::string> cells;  // without the empty ones at its end, so never none
};
struct Sheet {
  std::vector<SheetRow> rows;
  std::vector<std::string> comments;  // up to the first separator
  std::size_t last_wide_comment = 0;  // the line of the last that has the separator
};

inline bool is_comment(std::string_view text) { return text.starts_with("# "); }

// Goes by the byte order mark, and drops it. Without one, the bytes stay as they are.
Result<std::string> as_utf8(ByteView file);
// A comment is a line that starts with "# ", or a row whose only cell does. Nothing if a quotation mark is never
// closed.
std::optional<Sheet> split_sheet(std::string_view text, char separator);
// Without the spaces around it, those that do not break included.
std::string_view without_margins(std::string_view text);

}  // namespace kestrel::verdict
