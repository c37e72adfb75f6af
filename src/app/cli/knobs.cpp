#include "app/cli/knobs.hpp"

#include <fmt/format.h>

#include "app/cli/audience_options.hpp"
#include "core/base/words.hpp"
#include "fleet/verdict/causes.hpp"

namespace kestrel::cli {
namespace {

using trust::Knob;
using trust::Value;

constexpr std::array<std::string_view, 10> kNames{"up",        "down", "paused", "metered", "hours",
                                                  "allowance", "only", "first",  "site",    "priority"};
constexpr std::array<std::string_view, 4> kScopes{"fleet", "site", "machine", "bundle"};
constexpr std::size_t kSettingsShownMax = 20;
constexpr std::uint64_t kNoAllowance = UINT64_MAX;

// 6:00, 06.00 or 24:00.
std::optional<std::uint64_t> minute_of(std::string_view text) {
  text = trimmed(text);
  if (text.size() < 4 || std::string_view(":.").find(text[text.size() - 3]) == std::string_view::npos) return {};
  const auto hour = parse_count(text.substr(0, text.size() - 3)), minute = parse_count(text.substr(text.size() - 2));
  if (!hour || !minute || *minute >= 60 || *hour * 60ULL + *minute > trust::Hours::kDay) return {};
  return *hour * 60 + *minute;
}

Result<Value> parse_hours(std::string_view text) {
  if (lower_case(trimmed(text)) == "always") return Value{};
  for (const std::string_view dash : {"-", "\u2013"}) {
    const std::size_t at = text.find(dash);
    if (at == std::string_view::npos) continue;
    const auto from = minute_of(text.substr(0, at)), until = minute_of(text.substr(at + dash.size()));
    if (from && until && *from != *until && (*from != trust::Hours::kDay || *until != 0))
      return Value{trust::Hours{*from % trust::Hours::kDay, *until % trust::Hours::kDay}.number()};
  }
  return failure(Error::Kind::bad_input, "'{}' is not two different times such as 22:00-06:00, or always", text);
}

Result<Value> parse_allowance(std::string_view text) {
  const std::string word = lower_case(trimmed(text));
  if (word == "unlimited") return Value{kNoAllowance};
  const std::size_t slash = word.find('/');
  const auto bytes = parse_size(word.substr(0, slash));
  if (bytes && slash != std::string::npos && trimmed(word.substr(slash + 1)) == "day") return Value{*bytes};
  return failure(Error::Kind::bad_input, "'{}' is not a size for each day such as 500MB/day, or unlimited", text);
}

Result<Value> parse_value(Knob knob, std::string_view text) {
  switch (knob) {
    case Knob::up:
    case Knob::down:
      return Value{census::Limits::cap_of(KESTREL_TRY(parse_rate(text)))};
    case Knob::paused:
    case Knob::metered:
      return Value{KESTREL_TRY(parse_switch(text)) ? 1U : 0U};
    case Knob::hours:
      return parse_hours(text);
    case Knob::allowance:
      return parse_allowance(text);
    case Knob::only:
    case Knob::first:
      return Value{.words = KESTREL_TRY(parse_patterns(text))};
    case Knob::site:
      return Value{.words = std::vector(1, KESTREL_TRY(parse_site(text)))};
    default:
      return Value{KESTREL_TRY(parse_count(text))};
  }
}

}  // namespace

Result<Assignment> parse_assignment(std::string_view text) {
  const std::size_t sign = text.find('=');
  const auto* name = std::ranges::find(kNames, lower_case(trimmed(text.substr(0, sign))));
  if (sign == std::string_view::npos || name == kNames.end()) {
    return failure(Error::Kind::bad_input, "'{}' is not KEY=VALUE with one of the keys {}", text,
                   fmt::join(kNames, ", "));
  }
  const auto knob = static_cast<Knob>(name - kNames.begin());
  if (trimmed(text.substr(sign + 1)).empty()) return Assignment{knob};
  const Result<Value> value = parse_value(knob, text.substr(sign + 1));
  if (!value) return failure(Error::Kind::bad_input, "{}: {}", *name, value.error().message);
  return Assignment{knob, *value};
}

std::string_view name_of(Knob knob) {
  return static_cast<std::size_t>(knob) < kNames.size() ? kNames.at(static_cast<std::size_t>(knob)) : "unknown";
}

std::string value_text(Knob knob, const Value& value) {
  switch (knob) {
    case Knob::up:
    case Knob::down:
      return value.number == 0 ? "none" : rate_text(static_cast<double>(value.number));
    case Knob::paused:
    case Knob::metered:
      return value.number == 0 ? "false" : "true";
    case Knob::hours:
      return value.number == 0 ? "always" : verdict::hours_text(value.number);
    case Knob::allowance:
      return value.number == kNoAllowance ? "unlimited" : size_text(value.number) + "/day";
    default:
      return value.words.empty() ? std::to_string(value.number) : fmt::to_string(fmt::join(value.words, ","));
  }
}

std::string_view name_of(trust::Scope scope) {
  return static_cast<std::size_t>(scope) < kScopes.size() ? kScopes.at(static_cast<std::size_t>(scope)) : "unknown";
}

std::string setting_text(const trust::Subject& subject, const std::optional<Value>& value) {
  return fmt::format("{}{}{}: {}{}", name_of(subject.scope), subject.name.empty() ? "" : " ", subject.name,
                     name_of(subject.knob),
                     value ? fmt::format("={}", value_text(subject.knob, *value)) : " is cleared");
}

std::string settings_text(const trust::Settings& settings) {
  std::vector<std::string> texts;
  for (const auto& [subject, value] : settings) {
    if (texts.size() < kSettingsShownMax) texts.push_back(setting_text(subject, value));
  }
  if (texts.size() < settings.size()) texts.push_back(fmt::format("and {} more", settings.size() - texts.size()));
  return fmt::to_string(fmt::join(texts, "; "));
}

void describe_knobs(Options& options, std::map<Knob, Value>& values) {
  const auto add = [&](Knob knob, const char* type, const char* help) -> Option& {
    return options.add(std::string(name_of(knob)), type, help, [&values, knob](std::string_view text) -> Status {
      Value value = KESTREL_TRY(parse_value(knob, text));
      std::ranges::copy(values[knob].words, std::back_inserter(value.words));
      values[knob] = value;
      return {};
    });
  };
  add(Knob::allowance, "SIZE/day", "The most of bundles that the site's metered links may carry, such as 500MB/day");
  add(Knob::hours, "FROM-UNTIL", "When bundles may use links beyond the site, in local time, such as 22:00-06:00");
  add(Knob::first, "PATTERN", "Fetch these bundles before others of the same priority. May be repeated").repeats = true;
}

}  // namespace kestrel::cli
