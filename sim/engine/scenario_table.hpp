// The tables of a scenario file, as they are read. A mistake in one is thrown as std::invalid_argument.
#pragma once

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace kestrel::sim {

using Value = nlohmann::json;

template <class... Args>
[[noreturn]] void refuse(fmt::format_string<Args...> format, Args&&... args) {
  throw std::invalid_argument(fmt::format(format, std::forward<Args>(args)...));
}

// Each key is taken out as it is read, so what is left at the end is unknown.
class Table {
 public:
  explicit Table(Value values) : values_(std::move(values)) {}

  template <class T>
  bool read(const std::string& key, T& value) {
    if (!values_.contains(key)) return false;
    const Value& found = values_[key];
    if (found.is_number() && ((found < 0 && !key.ends_with("_ppm")) || (key.ends_with("_percent") && found > 100))) {
      refuse("{} is out of range", key);
    }
    try {
      value = found.get<T>();
    } catch (const Value::type_error&) {
      refuse("{} cannot be {}", key, found.dump());
    }
    values_.erase(key);
    return true;
  }
  template <class T>
  T get(const std::string& key, T value) {
    read(key, value);
    return value;
  }
  template <class T>
  T need(const std::string& key) {
    T value{};
    if (!read(key, value)) refuse("the key {} is missing", key);
    return value;
  }
  template <class Enum>
  bool choose(const std::string& key, const auto& names, Enum& value) {
    std::string name;
    if (!read(key, name)) return false;
    const auto found = std::ranges::find(names, name);
    if (found == names.end()) refuse("{} must be one of {}", key, fmt::join(names, ", "));
    value = static_cast<Enum>(found - names.begin());
    return true;
  }
  // The same, for a key that may also be false, which is the first name, or true.
  template <class Enum>
  void choose(const std::string& key, const auto& names, Enum if_true, Enum& value) {
    if (values_.contains(key) && values_[key].is_boolean()) {
      value = need<bool>(key) ? if_true : Enum{};
    } else {
      choose(key, names, value);
    }
  }
  // Reads the table, or each of the array of tables, under `key`.
  void each(const std::string& key, const auto& visit) {
    const Value found = get(key, Value::array());
    for (const Value& item : found.is_array() ? found : Value::array({found})) {
      Table table(item);
      visit(table);
      table.finish();
    }
  }
  void finish() const {
    if (!values_.empty()) refuse("unknown key {}", values_.items().begin().key());
  }

 private:
  Value values_;
};

// The file's top table, after each override of the form KEY=VALUE.
Table parse_tables(std::string_view toml, const std::vector<std::string>& overrides);

}  // namespace kestrel::sim
