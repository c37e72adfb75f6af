#include "fleet/verdict/sites.hpp"

#include <algorithm>
#include <cctype>
#include <utility>

#include "bundle/letter_case.hpp"

namespace kestrel::verdict {

std::string site_key(std::string_view label) {
  std::string key;
  bool after_digit = false, after_gap = false;
  for (const unsigned char letter : bundle::fold_case(bundle::blank_punctuation(label))) {
    if (std::isspace(letter) != 0 || std::ispunct(letter) != 0) {
      after_gap = true;
      continue;
    }
    const bool is_digit = std::isdigit(letter) != 0;
    if (std::exchange(after_gap, false) && after_digit && is_digit) key += ' ';  // ward 1-1 is not ward 11
    after_digit = is_digit;
    key += static_cast<char>(letter);
  }
  return key_of(key.empty() ? bundle::fold_case(label) : key);
}

Sites::Sites(std::string_view site, const Roster& roster, std::map<std::string, Labels> reported)
    : site_(site_key(site)), reported_(std::move(reported)), words_{site_} {
  for (const Machine& machine : roster) {
    if (machine.site && labels_of(machine).contains(site_)) words_.insert(site_key(*machine.site));
  }
  labels_ = words_;
  for (const Machine& machine : roster) {
    if (machine.site && words_.contains(site_key(*machine.site))) labels_.merge(Labels(labels_of(machine)));
  }
  for (const auto& [name, labels] : reported_)
    std::ranges::set_difference(labels, labels_, std::inserter(others_, others_.end()));
  for (const Machine& machine : roster) {
    if (machine.site && !labels_of(machine).empty() && place_of(machine) == Place::elsewhere)
      others_.insert(site_key(*machine.site));
  }
}

const Sites::Labels& Sites::labels_of(const Machine& machine) const {
  static const Labels none;
  const auto found = reported_.find(key_of(machine.name));
  return found == reported_.end() ? none : found->second;
}

Sites::Place Sites::place_of(const Machine& machine) const {
  const Labels& labels = labels_of(machine);
  const std::string word = site_key(machine.site.value_or(""));
  if (labels.contains(site_) || (machine.site && word == site_)) return Place::here;
  const auto is_another = [&](const std::string& label) {
    return !label.empty() && (machine.site ? !words_.contains(word) : !labels_.contains(label));
  };
  if (!labels.empty()) return std::ranges::all_of(labels, is_another) ? Place::elsewhere : Place::unclear;
  if (!machine.site || words_.contains(word)) return Place::unclear;
  return others_.contains(word) ? Place::elsewhere : Place::unknown;
}

}  // namespace kestrel::verdict
