#include "app/cli/audience_options.hpp"

#include "bundle/names.hpp"
#include "fleet/census/head_list.hpp"
#include "fleet/verdict/roster.hpp"

namespace kestrel::cli {
namespace {

// In the form in which a roster's names are compared. Line breaks divide too, as in "$(cat canaries.txt)".
Result<std::vector<std::string>> words_in(std::string_view text) {
  std::vector<std::string> words;
  for (std::size_t start = 0; start <= text.size();) {
    const std::size_t end = std::min(text.find_first_of(",;\r\n", start), text.size());
    if (std::string word = verdict::key_of(text.substr(start, end - start)); !word.empty())
      words.push_back(std::move(word));
    start = end + 1;
  }
  if (words.empty()) return failure(Error::Kind::bad_input, "the value is empty");
  return words;
}

Result<std::string> as_pattern(std::string word) {
  constexpr std::string_view kAllowed = "abcdefghijklmnopqrstuvwxyz0123456789._-*?[]!^";
  if (word.size() > 1 && word.ends_with('/')) word.pop_back();
  if (word.find_first_not_of(kAllowed) == std::string::npos) return word;
  return failure(Error::Kind::bad_input,
                 "{} can match no bundle. Give a name, or a pattern with *, ? or [...], and put commas between several",
                 bundle::shown(word));
}

Result<std::string> as_machine(std::string word) {
  if (word.size() <= census::kLabelBytesMax && word.find_first_of("*\t") == std::string::npos) return word;
  return failure(Error::Kind::bad_input, "{} is no machine's name or id. Give each in full, with commas between them",
                 bundle::shown(word));
}

auto add_to(std::vector<std::string>& set, std::size_t bytes_max, Result<std::string> (*check)(std::string)) {
  return [&set, bytes_max, check](std::string_view text) -> Status {
    for (const std::string& word : KESTREL_TRY(words_in(text))) set.push_back(KESTREL_TRY(check(word)));
    set = KESTREL_TRY(bundle::as_set(set, bytes_max));
    return {};
  };
}

}  // namespace

Result<std::vector<std::string>> parse_patterns(std::string_view text) {
  std::vector<std::string> patterns;
  KESTREL_TRY(add_to(patterns, bundle::kPatternsBytesMax, as_pattern)(text));
  return patterns;
}

void describe_only(Options& options, std::vector<std::string>& patterns) {
  Option& option = options.add("only", "PATTERN",
                               "Install only the bundles whose names match, such as 'maps-north*'. May be repeated",
                               add_to(patterns, bundle::kPatternsBytesMax, as_pattern));
  option.repeats = option.configurable = true;
}

void describe_to(Options& options, bundle::Audience& audience) {
  options
      .add("to", "MACHINE", "Send it only to the machine with this name or id, until kestrel promote. May be repeated",
           add_to(audience, bundle::kAudienceBytesMax, as_machine))
      .repeats = true;
}

}  // namespace kestrel::cli
