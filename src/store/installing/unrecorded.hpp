// Finds those of a bundle's files that no record gives a version, and that may be withdrawn ones.
//
// They may be if they were here before any version that follows the withdrawal. Only then can that be seen, so a mark
// in the workshop keeps the doubt until they have all gone. They are never touched.
#pragma once

#include "store/installing/history.hpp"

namespace kestrel::store {

class Unrecorded {
 public:
  Unrecorded(const Context& context, History& history) : context_(context), history_(history) {}

  // The target must withdraw something. `places` are OUT/NAME and its like in former output folders.
  // OUT/NAME itself comes last, if it is among them.
  Result<std::vector<std::string>> find_doubtful(std::span<const std::string> places, const Ledger& target);

 private:
  Result<bool> has_later_version(const Ledger& target);
  Result<std::vector<std::string>> list(std::span<const std::string> places, const Ledger& target);

  const Context& context_;
  History& history_;
  bool in_doubt_ = false;  // the disk may have no room for the mark
};

}  // namespace kestrel::store
