// Settings as people type and read them, for `kestrel set` and for the options of `kestrel run`.
#pragma once

#include "app/cli/command.hpp"
#include "net/trust/settings.hpp"

namespace kestrel::cli {

// KEY=VALUE, or KEY= to clear it.
struct Assignment {
  trust::Knob knob;
  std::optional<trust::Value> value;
};
Result<Assignment> parse_assignment(std::string_view text);

std::string_view name_of(trust::Knob knob);
// As it may be typed.
std::string value_text(trust::Knob knob, const trust::Value& value);

std::string_view name_of(trust::Scope scope);
// "site north: down=2mbit", or "fleet: paused is cleared".
std::string setting_text(const trust::Subject& subject, const std::optional<trust::Value>& value);
// The first few of them.
std::string settings_text(const trust::Settings& settings);

// Adds --hours, --allowance and --first.
void describe_knobs(Options& options, std::map<trust::Knob, trust::Value>& values);

}  // namespace kestrel::cli
