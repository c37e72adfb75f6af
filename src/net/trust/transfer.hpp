// Another peer's records, while their pages come in.
#pragma once

#include <map>

#include "net/trust/messages.hpp"

namespace kestrel::trust {

// Records mostly grow at their end. So it first takes this peer's own for their start, and the hash tells if they are.
class Transfer {
 public:
  Transfer(const Summary& wanted, SharedRecords own);

  enum class Outcome : std::uint8_t { nothing_new, gained, whole, spoilt };
  // Requires a page of those records. After `spoilt`, some page was false and it begins again.
  Outcome add(Page page);

  [[nodiscard]] const Summary& wanted() const { return wanted_; }
  // The first few pages that it needs.
  [[nodiscard]] std::vector<std::uint32_t> missing() const;
  // Once it is whole.
  [[nodiscard]] Bytes bytes() const;

 private:
  Summary wanted_;
  SharedRecords own_;
  std::uint32_t guessed_;  // the pages that are taken from own_ unless they have come
  std::map<std::uint32_t, Bytes> pages_;
};

}  // namespace kestrel::trust
