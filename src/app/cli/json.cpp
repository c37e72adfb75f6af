#include "app/cli/json.hpp"

#include <fmt/format.h>

#include <cmath>

#include <nlohmann/json.hpp>

#include "app/cli/text.hpp"
#include "core/base/overloaded.hpp"

namespace kestrel::cli {
namespace {

using Json = nlohmann::json;

std::string dumped(const Json& value) { return value.dump(-1, ' ', true, Json::error_handler_t::replace); }

std::string string_text(const std::string& text) {
  const Json value = text;
  const bool is_utf8 = dumped(value) == value.dump(-1, ' ', true, Json::error_handler_t::ignore);
  return is_utf8 ? dumped(value) : dumped(printable(text));
}

}  // namespace

std::string json_text(const JsonFields& fields) {
  const Overloaded text_of{
      [](const std::string& text) { return string_text(text); },
      [](const std::vector<std::string>& texts) {
        std::vector<std::string> items(texts.size());
        std::ranges::transform(texts, items.begin(), string_text);
        return fmt::format("[{}]", fmt::join(items, ","));
      },
      [](double number) { return std::isfinite(number) ? fmt::to_string(std::round(number * 1e4) / 1e4) : "null"; },
      [](const auto& plain) { return dumped(plain); }};
  std::string line;
  for (const auto& [name, value] : fields) {
    line += fmt::format("{}{}:{}", line.empty() ? "" : ",", dumped(name), std::visit(text_of, value));
  }
  return "{" + line + "}";
}

JsonFields version_event(std::string event, const bundle::Head& head, const JsonFields& more) {
  JsonFields fields{{"event", std::move(event)}, {"name", head.name}, {"version", head.number}};
  fields.insert(fields.end(), more.begin(), more.end());
  return fields;
}

JsonFields discarded_event(const bundle::Head& head, std::uint64_t bytes, const std::string& reason) {
  return version_event("discarded", head, {{"content_hash", content_hash(head)}, {"bytes", bytes}, {"reason", reason}});
}

JsonFields complete_event(const bundle::Head& head, const std::string& path) {
  return version_event("complete", head, {{"content_hash", content_hash(head)}, {"path", path}});
}

std::string content_hash(const bundle::Head& head) { return to_hex(head.root.hash); }

JsonObject::JsonObject(std::string_view line) {
  const Json object = Json::parse(line, nullptr, false);
  if (!object.is_object()) return;
  for (const auto& [name, value] : object.items()) {
    if (value.is_string()) texts_[name] = value.get<std::string>();
    if (value.is_number()) numbers_[name] = value.get<double>();
    if (value.is_boolean()) numbers_[name] = value.get<bool>() ? 1 : 0;
  }
}

std::string JsonObject::text(const std::string& name) const { return texts_.contains(name) ? texts_.at(name) : ""; }
double JsonObject::number(const std::string& name) const { return numbers_.contains(name) ? numbers_.at(name) : 0; }

}  // namespace kestrel::cli
