// Flat JSON objects, one a line.
#pragma once

#include <map>
#include <string>
#include <variant>
#include <vector>

#include "bundle/head.hpp"

namespace kestrel::cli {

using JsonValue = std::variant<std::nullptr_t, bool, std::uint64_t, double, std::string, std::vector<std::string>>;
using JsonFields = std::vector<std::pair<std::string, JsonValue>>;

// ASCII, with no line break. A string that is not UTF-8 is given as printable() shows it.
std::string json_text(const JsonFields& fields);
// {"event", "name", "version"}, then `more`.
JsonFields version_event(std::string event, const bundle::Head& head, const JsonFields& more);
JsonFields discarded_event(const bundle::Head& head, std::uint64_t bytes, const std::string& reason);
JsonFields complete_event(const bundle::Head& head, const std::string& path);
std::string content_hash(const bundle::Head& head);

// Reads what json_text wrote.
class JsonObject {
 public:
  // Anything else gives an object without fields.
  explicit JsonObject(std::string_view line);

  // Empty or zero if the field is missing. As a number, true is 1.
  [[nodiscard]] std::string text(const std::string& name) const;
  [[nodiscard]] double number(const std::string& name) const;

 private:
  std::map<std::string, std::string> texts_;
  std::map<std::string, double> numbers_;
};

}  // namespace kestrel::cli
