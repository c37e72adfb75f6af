#include "sim/engine/scenario_table.hpp"

#include <toml++/toml.h>

#include <sstream>

namespace kestrel::sim {

namespace {

Value from_toml(std::string_view text) {
  std::stringstream json;
  json << toml::json_formatter(toml::parse(text));
  return Value::parse(json);
}

void set_all_loss(Value& top, const Value& value) {
  for (Value& group : top["group"]) group["loss_percent"] = value;
  for (Value& site : top["site"]) {
    if (site.contains("loss_percent")) site["loss_percent"] = value;
  }
  for (Value& event : top["event"]) {
    if (event.contains("to") && event["to"].contains("loss_percent")) event["to"]["loss_percent"] = value;
  }
}

void override_with(Value& top, const std::string& setting) {
  const std::size_t equals = setting.find('=');
  if (equals == std::string::npos) refuse("--set {}: expected KEY=VALUE", setting);
  const std::string key = setting.substr(0, equals);
  Value value = Value::parse(setting.substr(equals + 1), nullptr, false);
  if (value.is_discarded()) value = setting.substr(equals + 1);
  if (key == "loss") return set_all_loss(top, value);

  const std::size_t dot = key.rfind('.');
  const std::string owner = dot == std::string::npos ? "" : key.substr(0, dot);
  const std::string field = key.substr(dot + 1);
  if (owner.empty() || owner == "bundle" || owner == "geometry") {
    (owner.empty() ? top : top[owner])[field] = value;
    return;
  }
  for (const char* kind : {"group", "site"}) {
    bool found = false;
    for (Value& table : top[kind]) {
      if (table["name"] != owner) continue;
      table[field] = value;
      found = true;
    }
    if (found) return;
  }
  refuse("--set {}: no group or site is named {}", setting, owner);
}

}  // namespace

Table parse_tables(std::string_view toml, const std::vector<std::string>& overrides) {
  Value top = from_toml(toml);
  for (const char* list : {"group", "site", "event"}) top.emplace(list, Value::array());
  for (const std::string& setting : overrides) override_with(top, setting);
  return Table(std::move(top));
}

}  // namespace kestrel::sim
