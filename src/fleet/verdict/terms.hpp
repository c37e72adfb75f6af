// Which of the signed settings hold for one machine. The machine and its watchers both go by this.
#pragma once

#include "net/trust/records.hpp"

namespace kestrel::verdict {

// A machine's setting wins over its site's, and that over the fleet's. Of those for its name and its id, the last wins.
struct Terms {
  using Values = std::map<trust::Knob, trust::Value>;

  // `own_site` is the label that its own options give it.
  static Terms of(const trust::Records& records, std::string_view name, const trust::Key& id,
                  const std::string& own_site);
  // It is 0 if nothing is set.
  [[nodiscard]] std::uint64_t mark() const;

  Values values;
  std::map<std::string, std::uint32_t> priorities;  // by bundle
  std::string site;
  std::map<trust::Subject, bool> own;  // the subjects with its name or id, and whether each is the last
};

}  // namespace kestrel::verdict
