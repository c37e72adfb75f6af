#include "app/cli/command.hpp"

#include "app/cli/places.hpp"
#include "app/cli/values.hpp"

namespace kestrel::cli {

Option& Options::add(std::string name, std::string type, std::string help,
                     std::function<Status(std::string_view)> set) {
  return options_.emplace_back(Option{std::move(name), std::move(type), std::move(help), std::move(set)});
}

Option& Options::flag(const std::string& name, bool& target, const std::string& help) {
  return value(name, "", target, parse_switch, help);
}

Option& Options::path(const std::string& name, const std::string& type, std::string& target, std::string help) {
  if (!target.empty()) help += fmt::format(" (default: {})", target);
  Option& option = value(name, type, target, parse_path, help);
  option.is_path = true;
  return option;
}

void Options::fleet(std::string& target) {
  target = default_places().fleet;
  path("fleet", "FILE", target, "The fleet.toml that kestrel init wrote").configurable = true;
}

void Options::state(std::string& target) {
  target = default_places().state;
  path("state", "DIR", target, "Where this machine keeps its records").configurable = true;
}

void Options::out(std::string& target) {
  target = default_places().out;
  path("out", "DIR", target, "Where bundles are installed, each under its name").configurable = true;
}

void Options::links(std::string& target) {
  path("links", "DIR", target,
       "Where programs find bundles whose drive has no links (default: links in the state folder)")
      .configurable = true;
}

void Options::json(bool& target) { flag("json", target, "Print one JSON object a line, for scripts"); }

}  // namespace kestrel::cli
