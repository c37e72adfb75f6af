// Says from two indexes alone where a later version has the bytes of an earlier one, even if every segment has changed.
#pragma once

#include <map>
#include <optional>

#include "bundle/index.hpp"

namespace kestrel::store {

// The file of `other` that has the same path, or else the same size, as one that has been renamed does.
std::optional<std::uint32_t> find_twin(const bundle::Index& index, std::uint32_t entry, const bundle::Index& other);

// Cuts depend on the content near them, so small changes leave segments about as long as they were. A run of such
// lengths that each version has just once is a landmark, and shows how far the bytes near it have moved.
class Successors {
 public:
  Successors(const bundle::Index& earlier, const bundle::Index& later);

  // The later segment that has the middle of an earlier one. It goes by the nearest landmark in the same file, and with
  // none takes the bytes to have stayed where they were in their file.
  std::optional<std::uint32_t> of(std::uint32_t segment);

 private:
  const bundle::Index &earlier_, &later_;
  std::map<std::uint32_t, std::uint32_t> landmarks_;  // the segment in the middle of each, in both versions
  std::map<std::uint32_t, std::optional<std::uint32_t>> twins_;
};

}  // namespace kestrel::store
