#include "fleet/verdict/sheet.hpp"

#include <csv.h>

#include <algorithm>
#include <array>
#include <locale>
#include <memory>
#include <ranges>
#include <utility>

namespace kestrel::verdict {
namespace {

constexpr std::string_view kUtf8Mark = "\xef\xbb\xbf", kLittleEndianMark = "\xff\xfe", kBigEndianMark = "\xfe\xff";

std::optional<std::string> from_utf16(ByteView bytes, bool little_endian) {
  std::u16string units;
  for (std::size_t i = 0; i + 1 < bytes.size(); i += 2) {
    units += static_cast<char16_t>(little_endian ? bytes[i] | bytes[i + 1] << 8 : bytes[i] << 8 | bytes[i + 1]);
  }
  std::u8string text(3 * units.size(), 0);
  std::mbstate_t state{};
  const char16_t* read = nullptr;
  char8_t* written = nullptr;
  const auto& converter = std::use_facet<std::codecvt<char16_t, char8_t, std::mbstate_t>>(std::locale::classic());
  converter.out(state, units.data(), units.data() + units.size(), read, text.data(), text.data() + text.size(),
                written);
  if (bytes.size() % 2 != 0 || read != units.data() + units.size()) return std::nullopt;
  return std::string(text.data(), written);
}

struct Splitter {
  Sheet sheet;
  SheetRow row{.line = 1};
  bool between_rows = true;

  static void end_cell(void* text, std::size_t size, void* self) {
    static_cast<Splitter*>(self)->row.cells.emplace_back(without_margins({static_cast<const char*>(text), size}));
  }
  static void end_row(int /*ending*/, void* self) {
    auto& [sheet, row, between_rows] = *static_cast<Splitter*>(self);
    while (!row.cells.empty() && row.cells.back().empty()) row.cells.pop_back();
    // A spreadsheet puts a comment in quotation marks like any other cell.
    if (row.cells.size() == 1 && is_comment(row.cells[0] + ' ')) {
      sheet.comments.push_back(row.cells[0]);
    } else if (!row.cells.empty()) {
      sheet.rows.push_back(row);
    }
    row.cells.clear();
    between_rows = true;
  }
};

// A lone quotation mark in the first line, if the later ones could be rows.
bool starts_with_ditto_mark(std::string_view row, char separator) {
  const std::string_view line = row.substr(0, row.find_first_of("\r\n"));
  const auto is_ditto = [](auto cell) { return without_margins({cell.begin(), cell.end()}) == "\""; };
  return row.find(separator, line.size()) != std::string_view::npos &&
         std::ranges::any_of(std::views::split(line, separator), is_ditto);
}

// Without this, a cell such as `"Bertha" has a new disk` takes in all rows up to the next quotation mark.
bool is_strictly_quoted(std::string_view row, char separator) {
  if (starts_with_ditto_mark(row, separator)) return false;
  csv_parser parser{};
  csv_init(&parser, CSV_STRICT);
  const std::unique_ptr<csv_parser, decltype(&csv_free)> owner(&parser, &csv_free);
  csv_set_delim(&parser, static_cast<unsigned char>(separator));
  csv_set_blk_size(&parser, row.size() + 1);
  return csv_parse(&parser, row.data(), row.size(), nullptr, nullptr, nullptr) == row.size();
}

}  // namespace

Result<std::string> as_utf8(ByteView file) {
  const std::string_view saved = as_text(file);
  std::optional<std::string> text;
  if (saved.starts_with(kLittleEndianMark) || saved.starts_with(kBigEndianMark)) {
    text = from_utf16(file.subspan(kLittleEndianMark.size()), saved.starts_with(kLittleEndianMark));
  } else {
    text = saved.substr(saved.starts_with(kUtf8Mark) ? kUtf8Mark.size() : 0);
  }
  if (text && text->find('\0') == std::string::npos) return std::move(*text);
  return failure(Error::Kind::bad_input, "is not plain text. Save it as CSV, in UTF-8");
}

std::optional<Sheet> split_sheet(std::string_view text, char separator) {
  csv_parser parser{};
  csv_init(&parser, CSV_REPALL_NL);
  const std::unique_ptr<csv_parser, decltype(&csv_free)> owner(&parser, &csv_free);
  csv_set_delim(&parser, static_cast<unsigned char>(separator));
  csv_set_blk_size(&parser, text.size() + 1);

  Splitter splitter;
  for (std::string_view row = text; !text.empty(); ++splitter.row.line) {
    const std::size_t end = std::min(text.find_first_of("\r\n"), text.size());
    const std::string_view rest = text, line = text.substr(0, end + (text.substr(end).starts_with("\r\n") ? 2 : 1));
    text.remove_prefix(line.size());
    if (splitter.between_rows && is_comment(line)) {  // its quotation marks need not pair
      splitter.sheet.comments.emplace_back(line.substr(0, line.find(separator)));
      if (line.find(separator) != std::string_view::npos) splitter.sheet.last_wide_comment = splitter.row.line;
      continue;
    }
    if (std::exchange(splitter.between_rows, false)) row = rest;
    if (csv_parse(&parser, line.data(), line.size(), Splitter::end_cell, Splitter::end_row, &splitter) < line.size()) {
      return std::nullopt;
    }
    const bool ends_long_row = row.size() != rest.size() && (splitter.between_rows || text.empty());
    if (ends_long_row && !is_strictly_quoted(row.substr(0, row.size() - text.size()), separator)) return std::nullopt;
  }
  --splitter.row.line;
  csv_set_opts(&parser, CSV_STRICT | CSV_STRICT_FINI);  // only now, so that a cell may have a mark for inches
  if (csv_fini(&parser, Splitter::end_cell, Splitter::end_row, &splitter) != 0) return std::nullopt;
  return std::move(splitter.sheet);
}

std::string_view without_margins(std::string_view text) {
  constexpr std::array<std::string_view, 7> kSpaces{" ", "\t", "\r", "\n", "\u00a0", "\u200b", kUtf8Mark};
  for (std::size_t size = 0; size != text.size();) {
    size = text.size();
    for (const std::string_view space : kSpaces) {
      if (text.starts_with(space)) text.remove_prefix(space.size());
      if (text.ends_with(space)) text.remove_suffix(space.size());
    }
  }
  return text;
}

}  // namespace kestrel::verdict
