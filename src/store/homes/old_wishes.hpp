// Reads what the release before doors recorded of an owner's changes to a bundle's access. See
// docs/internals/formats/state.md.
#pragma once

#include "core/disk/readers.hpp"
#include "store/shared/context.hpp"

namespace kestrel::store {

// Takes in the bodies of one file's records.
class OldWishes {
 public:
  void parse(ByteView body);
  // The record of the heritage is the last, so a file that was cut lacks it.
  [[nodiscard]] bool is_whole() const { return heritage_.has_value(); }
  // Of each entry with a wish. Only for a whole file.
  [[nodiscard]] std::vector<disk::Readers> readers() const;

 private:
  struct Wish {
    std::uint32_t closed = 0, group = 0;  // its ID plus one, or 0
    disk::AccessList rules;
    std::optional<disk::AccessList> inherits;
    bool operator==(const Wish&) const = default;
  };
  std::map<std::string, Wish> wishes_;
  std::optional<disk::Heritage> heritage_;
  bool is_private_ = false;
};

// Whom each entry with a recorded wish let in. If wishes were lost, that is nobody.
Result<std::vector<disk::Readers>> read_old_wishes(const Context& context, const std::string& bundle_name);
// Durably.
Status remove_old_wishes(const Context& context, const std::string& bundle_name);

}  // namespace kestrel::store
