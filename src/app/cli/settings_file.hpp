// A flat TOML file that people edit. Errors name the file and the line, and never quote it, as it may hold secrets.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "core/base/result.hpp"

namespace kestrel::cli {

// Names are taken in any letter case, and with '_' for '-'. Numbers and booleans come as their text.
class SettingsFile {
 public:
  static constexpr std::size_t kBytesMax = 32 << 10;  // also bounds the depth to which the library recurses

  struct Value {
    std::string written;  // so that the label 3.10 is not 3.1
    std::string number;   // its plain form, if it is one: for a setting that cannot take 1_000
  };

  static Result<SettingsFile> read(const std::string& path);
  static Result<SettingsFile> parse(std::string_view text, const std::string& path);

  [[nodiscard]] const std::string& path() const { return path_; }
  [[nodiscard]] const std::string& text() const { return text_; }
  [[nodiscard]] bool has(const std::string& name) const { return settings_.contains(name); }
  // Refuses a `format` setting other than this digit or a lower one, and any other name that is not `known`.
  Status check(std::string_view format, const std::set<std::string>& known) const;
  // Calls `take` with each of the setting's values, if it is there. Only with `many` may it be a list.
  Status visit(const std::string& name, bool many, const std::function<Status(std::string_view)>& take) const;

 private:
  struct Setting {
    std::vector<Value> values;
    std::uint32_t line = 0;
  };
  std::string path_, text_;
  std::map<std::string, Setting> settings_;
};

}  // namespace kestrel::cli
