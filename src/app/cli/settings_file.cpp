#include "app/cli/settings_file.hpp"

#include <fmt/format.h>

#include "app/cli/values.hpp"
#include "app/host/system.hpp"

#include "app/cli/toml.hpp"

namespace kestrel::cli {
namespace {

tl::unexpected<Error> mistake(const std::string& path, std::uint32_t line, std::string_view what) {
  return failure(Error::Kind::bad_input, "{}, line {}: {}", path, line, what);
}

std::string normal_name(std::string_view key) {
  std::string name = lower_case(trimmed(key));
  std::ranges::replace(name, '_', '-');
  return name == "peers" ? "peer" : name;  // a list invites the plural, and the option has the singular
}

// The text of the number that begins there. Columns count characters.
std::string number_at(std::string_view text, toml::source_position place) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  std::size_t at = text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0;
  for (auto line = place.line; line > 1; --line) at = text.find('\n', at) + 1;
  for (auto column = place.column; column > 1 && at < text.size();) {
    ++at;
    if (at < text.size() && (text[at] & 0xC0) != 0x80) --column;
  }
  return std::string(text.substr(at, text.find_first_of(" \t\r\n,]#", at) - at));
}

// Returns false if the node is neither a plain value nor a list of them.
bool collect(std::string_view file, const toml::node& node, std::vector<SettingsFile::Value>& values) {
  if (const auto* list = node.as_array()) {
    return std::ranges::all_of(*list,
                               [&](const toml::node& item) { return !item.is_array() && collect(file, item, values); });
  }
  if (const auto text = node.value_exact<std::string>()) {
    values.push_back({*text});
  } else if (const auto yes = node.value_exact<bool>()) {
    values.push_back({fmt::to_string(*yes)});
  } else if (const auto number = node.value<double>()) {
    values.push_back({number_at(file, node.source().begin), fmt::to_string(*number)});
  } else {
    return false;
  }
  return true;
}

// The library's own description may quote the text, so only its position is used.
std::string syntax_advice(std::string_view text, const toml::parse_error& error) {
  const auto mentions = [&](std::string_view word) { return error.description().find(word) != std::string_view::npos; };
  if (text.find('\0') != std::string_view::npos || mentions("utf-8")) {
    return "this is not UTF-8 text. If it was saved as UTF-16, Unicode or ANSI, save it as UTF-8";
  }
  if (text.find('\r') != std::string_view::npos && text.find('\n') == std::string_view::npos) {
    return "its lines end in CR alone. Save it with Unix or Windows line endings";
  }
  if (mentions("redefine")) return R"(this setting is given twice. Keep one, or make a list: name = ["a", "b"])";
  return fmt::format(R"(not valid TOML at column {}. Write name = "value", with straight quotes and plain spaces)",
                     error.source().begin.column);
}

}  // namespace

Result<SettingsFile> SettingsFile::read(const std::string& path) {
  return parse(KESTREL_TRY(host::read_input(path, kBytesMax)), path);
}

Result<SettingsFile> SettingsFile::parse(std::string_view text, const std::string& path) {
  toml::table table;
  try {
    table = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return mistake(path, error.source().begin.line, syntax_advice(text, error));
  } catch (const std::invalid_argument&) {
    return failure(Error::Kind::bad_input, R"({} is not valid TOML. Each line should be name = "value")", path);
  }
  SettingsFile file;
  file.path_ = path;
  file.text_ = text;
  for (const auto& [key, node] : table) {
    Setting setting{.line = key.source().begin.line};
    const std::uint32_t line = setting.line;
    if (!collect(text, node, setting.values)) {
      return mistake(path, line, "a setting is text, a number, true, false or a list. This file has no [sections]");
    }
    if (!file.settings_.emplace(normal_name(key.str()), std::move(setting)).second) {
      return mistake(path, line, fmt::format("{} is given twice", key.str()));
    }
  }
  return file;
}

Status SettingsFile::check(std::string_view format, const std::set<std::string>& known) const {
  KESTREL_TRY(visit("format", false, [&](std::string_view found) -> Status {
    if (const std::string_view digit = trimmed(found); digit.size() == 1 && digit >= "1" && digit <= format) return {};
    return failure(Error::Kind::bad_input, "this kestrel reads only format {}. Upgrade it", format);
  }));
  for (const auto& [name, setting] : settings_) {
    if (name == "format" || known.contains(name)) continue;
    return mistake(path_, setting.line,
                   fmt::format("'{:.24}' is not one of this file's settings: {}", name, fmt::join(known, ", ")));
  }
  return {};
}

Status SettingsFile::visit(const std::string& name, bool many,
                           const std::function<Status(std::string_view)>& take) const {
  const auto found = settings_.find(name);
  if (found == settings_.end()) return {};
  const Setting& setting = found->second;
  if (!many && setting.values.size() != 1) return mistake(path_, setting.line, name + " takes one value, not a list");
  for (const Value& value : setting.values) {
    Status taken = take(value.written);
    if (!taken && !value.number.empty() && take(value.number)) taken = {};
    if (!taken) return mistake(path_, setting.line, fmt::format("{}: {}", name, taken.error().message));
  }
  return {};
}

}  // namespace kestrel::cli
