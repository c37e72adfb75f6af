// Which rows of a roster belong to the site that was asked about.
//
// People spell one site in several ways, on the roster and on the machines. So a row is elsewhere only if a machine
// that has been heard shows that its place is another. Even that may be one more spelling, so the verdict lets no go
// rest on it alone.
#pragma once

#include <map>
#include <set>

#include "fleet/verdict/roster.hpp"

namespace kestrel::verdict {

// The same for labels that differ only as key_of() allows, or in spaces and punctuation: "Camp North" and camp-north.
std::string site_key(std::string_view label);

class Sites {
 public:
  using Labels = std::set<std::string>;  // as site_key() gives them. The empty one is a machine's that has none
  enum class Place : std::uint8_t {
    here,
    unclear,
    unknown,  // it has never been heard from, and nor has any machine at the place that its row names
    elsewhere,
  };

  // `reported` has the labels of the machines that have been heard, by the key of each name.
  Sites(std::string_view site, const Roster& roster, std::map<std::string, Labels> reported);

  [[nodiscard]] Place place_of(const Machine& machine) const;

 private:
  [[nodiscard]] const Labels& labels_of(const Machine& machine) const;

  std::string site_;
  std::map<std::string, Labels> reported_;
  Labels words_;   // of the roster, for machines that report this site
  Labels labels_;  // those, and what the machines with those words report
  Labels others_;  // the words and labels of machines that are elsewhere
};

}  // namespace kestrel::verdict
