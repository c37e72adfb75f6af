#include "fleet/verdict/roster.hpp"

#include <fmt/format.h>
#include <utf8proc.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <map>
#include <utility>

#include "bundle/letter_case.hpp"
#include "bundle/names.hpp"
#include "fleet/verdict/sheet.hpp"
#include "fleet/verdict/sites.hpp"

namespace kestrel::verdict {
namespace {

constexpr std::string_view kSeparators = ",;\t|";
// Each noun may also be followed by "name" or "s".
constexpr auto kNouns = std::to_array<std::string_view>({"machine", "host", "computer", "device", "peer", "kestrel"});
// Machines do have these names, so they are headings only in a table of several columns.
constexpr auto kNicknames = std::to_array<std::string_view>({"laptop", "pc"});

// The rows that list machines, and what their columns hold.
struct Table {
  Sheet sheet;
  std::vector<SheetRow> above;  // its headings, which come last. None in a bare list
  std::size_t width = 0, name = 0;
  std::optional<std::size_t> site, id;
  bool has_idle_ids = false;
};

template <class... Args>
tl::unexpected<Error> refusal(fmt::format_string<Args...> format, Args&&... args) {
  return failure(Error::Kind::bad_input, format, std::forward<Args>(args)...);
}

std::string_view without_last(std::string_view text, std::string_view letters) {
  return text.substr(0, text.find_last_not_of(letters) + 1);
}

// Only "name" may stand apart from its noun, since laptop-s is a machine.
bool heads_names(std::string_view cell, bool has_neighbours) {
  const std::string heading(without_last(key_of(cell), " :"));
  std::string_view noun = has_neighbours ? without_last(heading, " #") : heading;
  if (has_neighbours && noun.starts_with('#')) noun.remove_prefix(1);
  if (noun.ends_with('s')) noun.remove_suffix(1);
  if (noun == "name") return true;
  if (noun.ends_with("name")) noun = without_last(noun.substr(0, noun.rfind("name")), " _-");
  if (std::ranges::count(kNouns, noun) > 0) return true;
  return std::ranges::count(kNicknames, noun) > 0 && (has_neighbours || noun != heading);
}

// Numbers are not counted: "Truck 8" has one.
std::size_t count_words(std::string_view text) {
  std::size_t words = 0;
  for (std::size_t at = 0; at < text.size(); ++at) {
    const auto letter = static_cast<unsigned char>(text[at]);
    words += (at == 0 || text[at - 1] == ' ') && (std::isalpha(letter) != 0 || letter >= 0x80) ? 1 : 0;
  }
  return words;
}

std::size_t filled(const SheetRow& row) { return row.cells.size() - std::ranges::count(row.cells, ""); }

// The first row that has a heading for the names, and more cells than any above it.
std::optional<std::size_t> find_headings(const std::vector<SheetRow>& sheet) {
  std::size_t widest = 1;
  for (std::size_t i = 0; i < sheet.size(); ++i) {
    const auto heads = [](const std::string& cell) { return heads_names(cell, true); };
    if (filled(sheet[i]) > widest && std::ranges::any_of(sheet[i].cells, heads)) return i;
    widest = std::max(widest, filled(sheet[i]));
  }
  return std::nullopt;
}

// A list has its heading first, or after a title if it says "name". LaptopS above LaptopT is none.
std::optional<std::size_t> find_heading_of_list(const std::vector<SheetRow>& rows) {
  const auto first = std::ranges::find_if(
      rows, [](const SheetRow& row) { return heads_names(row.cells[0], false) || count_words(row.cells[0]) < 2; });
  if (first == rows.end() || !heads_names(first->cells[0], false)) return std::nullopt;
  if (first != rows.begin() && key_of(first->cells[0]).find("name") == std::string::npos) return std::nullopt;
  const auto series_of = [](const SheetRow& row) {
    std::string key = key_of(row.cells[0]);
    if (!key.empty() && std::isalpha(static_cast<unsigned char>(key.back())) != 0) key.back() = 'a';
    return key;
  };
  if (std::ranges::count(rows, series_of(*first), series_of) > 1) return std::nullopt;
  return first - rows.begin();
}

// An apostrophe marks a cell as text, as in `kestrel fleet --csv`.
std::string_view unmarked(std::string_view cell) { return cell.substr(cell.starts_with('\'') ? 1 : 0); }

bool is_id(std::string_view text) {
  return text.size() >= kRosterIdDigitsMin && text.find_first_not_of("0123456789abcdefABCDEF") == std::string::npos;
}

// Many lists have an ID column of their own, so the heading alone does not tell.
Status find_ids(Table& table) {
  const SheetRow& headings = table.above.back();
  for (std::size_t column = 0; column < table.width; ++column) {
    const std::string heading = site_key(headings.cells[column]);
    if (heading != "id" && heading != "kestrelid" && heading != "peerid") continue;
    const auto is_filled = [&](const SheetRow& row) { return column < row.cells.size() && !row.cells[column].empty(); };
    const auto has_id = [&](const SheetRow& row) { return is_filled(row) && is_id(unmarked(row.cells[column])); };
    if (std::ranges::none_of(table.sheet.rows, has_id)) {
      table.has_idle_ids |= std::ranges::any_of(table.sheet.rows, is_filled);
    } else if (std::exchange(table.id, column)) {
      return refusal("has two columns of ids, in line {}. Give one another heading", headings.line);
    }
  }
  return {};
}

Result<Table> under_headings(Sheet sheet, std::size_t place) {
  const SheetRow headings = sheet.rows[place];
  const auto below = sheet.rows.begin() + static_cast<std::ptrdiff_t>(place) + 1;
  Table table{.above = {sheet.rows.begin(), below}, .width = headings.cells.size()};
  sheet.rows.erase(sheet.rows.begin(), below);
  table.sheet = std::move(sheet);
  std::vector<std::string> candidates;
  for (std::size_t column = 0; column < table.width; ++column) {
    const std::string& cell = headings.cells[column];
    if (site_key(cell) == "site") {
      if (table.site) return refusal("has two columns of sites, in line {}. Give one another heading", headings.line);
      table.site = column;
    }
    if (!heads_names(cell, true)) continue;
    candidates.push_back(bundle::shown(cell));
    table.name = column;
  }
  KESTREL_TRY(find_ids(table));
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
    for (const SheetRow& row : sheet.rows) {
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
    for (const SheetRow& row : sheet.rows) sum += row.cells.back().size();
    return sum;
  };
  Sheet list = std::move(*std::ranges::min_element(readings, {}, bytes));
  for (SheetRow& row : list.rows) {
    std::erase(row.cells, "");
    if (readings.size() < kSeparators.size() && row.cells[0].find('"') != std::string::npos)
      return refusal("{}", kUnclosed);
  }
  if (const auto heading = find_heading_of_list(list.rows)) return under_headings(std::move(list), *heading);
  return Table{.sheet = std::move(list), .width = 1};
}

Result<Table> find_table(std::string_view text) {
  std::vector<Sheet> readings;
  for (const char separator : kSeparators) {
    std::optional<Sheet> sheet = split_sheet(text, separator);
    if (!sheet) continue;
    if (const auto headings = find_headings(sheet->rows)) return under_headings(std::move(*sheet), *headings);
    readings.push_back(std::move(*sheet));
  }
  return as_list(std::move(readings));
}

constexpr std::size_t kRosterCellBytesMax = 256;  // a name has 64 at most, but its accents may be encoded another way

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
  // Where rows are numbered as in "#1", "# 2" may be one of them.
  const bool has_lookalike =
      table.name > 0 && row.cells[0].starts_with('#') && table.sheet.last_wide_comment > table.above.back().line;
  if (is_comment(row.cells[0]) || has_lookalike) {
    return refusal(
        "is ambiguous: line {} could be a comment or a machine. Delete the line, or put an apostrophe before its \"#\"",
        has_lookalike ? table.sheet.last_wide_comment : row.line);
  }
  if (row.cells.size() > table.width) {
    return refusal(
        "has more cells in line {} than it has headings. Put a cell that has the separator in quotation marks",
        row.line);
  }
  row.cells.resize(table.width);
  for (std::string& cell : row.cells) cell = std::string(unmarked(cell));
  Machine machine{.name = row.cells[table.name]};
  if (machine.name.empty())
    return refusal("has no machine's name in line {}. Fill it in, or delete the line", row.line);
  if (table.site && !row.cells[*table.site].empty()) machine.site = row.cells[*table.site];
  if (table.id) machine.id = key_of(row.cells[*table.id]);
  if (!machine.id.empty() && !is_id(machine.id)) {
    return refusal(
        "has {} in line {}, which is not an id. Give at least its first {} digits, with an apostrophe in front if the "
        "spreadsheet makes a number of them, or leave the cell empty",
        bundle::shown(row.cells[*table.id]), row.line, kRosterIdDigitsMin);
  }
  for (const std::string& label : {machine.name, machine.site.value_or("")}) {
    if (label.size() > kRosterCellBytesMax)
      return refusal("has a name or site of over {} bytes in line {}, which no machine can have", kRosterCellBytesMax,
                     row.line);
    if (is_label(label)) continue;
    return refusal("has {} in line {}, which is not one line of UTF-8. Save it as CSV, in UTF-8", bundle::shown(label),
                   row.line);
  }
  return machine;
}

// Sorting can put a machine above the headings. So a title is one cell with more words than any name has, and an empty
// row parts it from them.
Result<std::vector<std::string>> read_titles(const Table& table, const Roster& machines) {
  std::size_t words_max = 1;
  for (const Machine& machine : machines) words_max = std::max(words_max, count_words(machine.name));
  std::vector<std::string> titles;
  for (const SheetRow& row : table.above) {
    // A spreadsheet may note its separator.
    if (&row == &table.above.back() || row.cells.back() == "sep=") continue;
    const bool is_set_apart = row.line + 1 < table.above.back().line;
    if (!is_set_apart || filled(row) > 1 || count_words(row.cells.back()) <= words_max) {
      return refusal(
          "is ambiguous: line {} may name a machine, but stands above the headings in line {}. Move it, or start it "
          "with \"# \"",
          row.line, table.above.back().line);
    }
    titles.push_back(row.cells.back());
  }
  return titles;
}

}  // namespace

std::string key_of(std::string_view label) { return std::string(without_margins(bundle::fold_case(label))); }

Result<RosterFile> parse_roster(ByteView file) {
  if (file.size() > kRosterFileBytesMax)
    return refusal("is over {} MiB, so it is no list of names", kRosterFileBytesMax >> 20);
  const std::string text = KESTREL_TRY(as_utf8(file));
  Table table = KESTREL_TRY(find_table(text));
  Roster roster;
  std::map<std::string, std::map<std::string, std::size_t>> lines;  // by name, and then by the start of the id
  for (SheetRow& row : table.sheet.rows) {
    const std::size_t line = row.line;
    Machine machine = KESTREL_TRY(read_machine(table, std::move(row)));
    auto& by_id = lines[key_of(machine.name)];
    const std::string id = machine.id.substr(0, kRosterIdDigitsMin);
    // A row with no id means every key that has its name.
    if (const auto same = id.empty() || by_id.contains("") ? by_id.begin() : by_id.find(id); same != by_id.end()) {
      // `kestrel fleet --csv` has a row for each peer that has a name.
      if (!table.above.empty() && std::ranges::count(table.above.back().cells, "silent_s") > 0) continue;
      return refusal("has the name {} twice, in lines {} and {}. Each machine needs a name of its own",
                     bundle::shown(machine.name), same->second, line);
    }
    by_id[id] = line;
    roster.push_back(std::move(machine));
  }
  if (roster.empty()) return refusal("names no machine. Give one name a line");
  RosterFile read{.titles = KESTREL_TRY(read_titles(table, roster)), .has_idle_ids = table.has_idle_ids && !table.id};
  read.machines = std::move(roster);
  std::vector<std::string>& others = table.sheet.comments;
  others.insert(others.end(), read.titles.begin(), read.titles.end());
  if (!table.above.empty()) others.push_back(table.above.back().cells[table.name]);
  for (const std::string& other : others) {
    if (!lines.contains(key_of(other))) read.passed_over.insert(key_of(other));
  }
  return read;
}

}  // namespace kestrel::verdict
