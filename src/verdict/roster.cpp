#include "verdict/roster.hpp"

#include <fmt/format.h>
#include <utf8proc.h>

#include <algorithm>
#include <array>
#include <map>

#include "bundle/letter_case.hpp"
#include "bundle/names.hpp"
#include "verdict/sheet.hpp"

namespace kestrel::verdict {
namespace {

constexpr std::string_view kSeparators = ",;\t|";
// As heading_of() gives them. Each noun may also be followed by "name" or "s".
constexpr auto kNouns = std::to_array<std::string_view>({"machine", "host", "computer", "device", "peer", "kestrel"});
// Machines do have these names, so they are headings only in a table of several columns.
constexpr auto kNicknames = std::to_array<std::string_view>({"laptop", "pc"});

// The rows that list machines, and what their columns hold.
struct Table {
  Sheet rows;
  std::size_t width = 0, name = 0;
  std::optional<std::size_t> site;
};

template <class... Args>
tl::unexpected<Error> refusal(fmt::format_string<Args...> format, Args&&... args) {
  return failure(Error::Kind::bad_input, format, std::forward<Args>(args)...);
}

std::string heading_of(std::string_view cell) {
  std::string heading = key_of(cell);
  std::erase_if(heading, [](char letter) { return std::string_view(" _-:#").find(letter) != std::string_view::npos; });
  return heading;
}

bool heads_names(std::string_view cell, bool has_neighbours) {
  const std::string heading = heading_of(cell);
  std::string_view noun = heading;
  if (noun.ends_with('s')) noun.remove_suffix(1);
  if (noun == "name") return true;
  if (noun.ends_with("name")) noun.remove_suffix(std::string_view("name").size());
  if (std::ranges::count(kNouns, noun) > 0) return true;
  return std::ranges::count(kNicknames, noun) > 0 && (has_neighbours || noun != heading);
}

std::size_t filled(const SheetRow& row) { return row.cells.size() - std::ranges::count(row.cells, ""); }

// The first row that has a heading for the names, and more cells than any above it.
std::optional<std::size_t> find_headings(const Sheet& sheet) {
  std::size_t widest = 1;
  for (std::size_t i = 0; i < sheet.size(); ++i) {
    const auto heads = [](const std::string& cell) { return heads_names(cell, true); };
    if (filled(sheet[i]) > widest && std::ranges::any_of(sheet[i].cells, heads)) return i;
    widest = std::max(widest, filled(sheet[i]));
  }
  return std::nullopt;
}

Result<Table> under_headings(Sheet sheet, std::size_t place) {
  const SheetRow headings = sheet[place];
  // No title can be told from a machine's name. Only a spreadsheet's own note of its separator may come first.
  for (const SheetRow& row : std::span(sheet).first(place)) {
    const std::string& first = *std::ranges::find_if(row.cells, [](const std::string& cell) { return !cell.empty(); });
    if (first == "sep=") continue;
    return refusal(
        "is ambiguous: line {} may name a machine, but stands above the headings in line {}. Move it, or start it with "
        "\"# \"",
        row.line, headings.line);
  }
  sheet.erase(sheet.begin(), sheet.begin() + static_cast<std::ptrdiff_t>(place) + 1);
  Table table{.rows = std::move(sheet), .width = headings.cells.size()};
  std::vector<std::string> candidates;
  for (std::size_t column = 0; column < table.width; ++column) {
    const std::string& cell = headings.cells[column];
    if (heading_of(cell) == "site") {
      if (table.site) return refusal("has two columns of sites, in line {}. Give one another heading", headings.line);
      table.site = column;
    }
    if (!heads_names(cell, true)) continue;
    candidates.push_back(bundle::shown(cell));
    table.name = column;
  }
  if (candidates.size() == 1) return table;
  return refusal(
      "is ambiguous: the machines' names could be in the column {}. Keep the right one's heading, and change the rest",
      fmt::join(candidates, " or "));
}

// It has one column, with whichever separator it could be read.
Result<Table> as_list(std::vector<Sheet> readings) {
  constexpr std::string_view kUnclosed = "has a quotation mark that is never closed";
  if (readings.empty()) return refusal("{}", kUnclosed);
  for (const Sheet& sheet : readings) {
    for (const SheetRow& row : sheet) {
      if (filled(row) == 1) continue;
      return refusal(
          "is ambiguous: line {} has several columns, and no heading says which has the machines' names. Put "
          "the heading 'name' above that one, or give one name a line",
          row.line);
    }
  }
  // Empty columns are still part of the cells of the readings with another separator.
  const auto bytes = [](const Sheet& sheet) {
    std::size_t sum = 0;
    for (const SheetRow& row : sheet) sum += row.cells.back().size();
    return sum;
  };
  Table table{.rows = std::move(*std::ranges::min_element(readings, {}, bytes)), .width = 1};
  for (SheetRow& row : table.rows) {
    std::erase(row.cells, "");
    if (readings.size() < kSeparators.size() && row.cells[0].find('"') != std::string::npos)
      return refusal("{}", kUnclosed);
  }
  if (!table.rows.empty() && heads_names(table.rows[0].cells[0], false)) table.rows.erase(table.rows.begin());
  return table;
}

Result<Table> find_table(std::string_view text) {
  std::vector<Sheet> readings;
  for (const char separator : kSeparators) {
    std::optional<Sheet> sheet = split_sheet(text, separator);
    if (!sheet) continue;
    if (const auto headings = find_headings(*sheet)) return under_headings(std::move(*sheet), *headings);
    readings.push_back(std::move(*sheet));
  }
  return as_list(std::move(readings));
}

// In UTF-8, and with no control character such as a line's end.
bool is_label(std::string_view text) {
  while (!text.empty()) {
    utf8proc_int32_t letter = 0;
    const utf8proc_ssize_t size = utf8proc_iterate(as_bytes(text).data(), std::ssize(text), &letter);
    if (size <= 0 || utf8proc_category(letter) == UTF8PROC_CATEGORY_CC) return false;
    text.remove_prefix(static_cast<std::size_t>(size));
  }
  return true;
}

Result<Machine> read_machine(const Table& table, SheetRow row) {
  if (row.cells.size() > table.width) {
    return refusal(
        "has more cells in line {} than it has headings. Put a cell that has the separator in quotation marks",
        row.line);
  }
  row.cells.resize(table.width);
  for (std::string& cell : row.cells) {
    if (cell.starts_with('\'')) cell.erase(0, 1);  // which marks a cell as text, as in `kestrel fleet --csv`
  }
  Machine machine{.name = row.cells[table.name]};
  if (machine.name.empty())
    return refusal("has no machine's name in line {}. Fill it in, or delete the line", row.line);
  if (table.site && !row.cells[*table.site].empty()) machine.site = row.cells[*table.site];
  for (const std::string& label : {machine.name, machine.site.value_or("")}) {
    if (is_label(label)) continue;
    return refusal("has {} in line {}, which is not one line of UTF-8. Save it as CSV, in UTF-8", bundle::shown(label),
                   row.line);
  }
  return machine;
}

}  // namespace

std::string key_of(std::string_view label) { return std::string(without_margins(bundle::fold_case(label))); }

Result<Roster> parse_roster(ByteView file) {
  if (file.size() > kRosterFileBytesMax)
    return refusal("is over {} MiB, so it is no list of names", kRosterFileBytesMax >> 20);
  const std::string text = KESTREL_TRY(as_utf8(file));
  Table table = KESTREL_TRY(find_table(text));
  Roster roster;
  std::map<std::string, std::size_t> lines;
  for (SheetRow& row : table.rows) {
    const std::size_t line = row.line;
    Machine machine = KESTREL_TRY(read_machine(table, std::move(row)));
    if (const auto [first, is_new] = lines.try_emplace(key_of(machine.name), line); !is_new) {
      return refusal("has the name {} twice, in lines {} and {}. Each machine needs a name of its own",
                     bundle::shown(machine.name), first->second, line);
    }
    roster.push_back(std::move(machine));
  }
  if (roster.empty()) return refusal("names no machine. Give one name a line");
  return roster;
}

}  // namespace kestrel::verdict
