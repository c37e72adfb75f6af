// Whether the rest of a download fits in the output folder.
#pragma once

#include "store/salvage.hpp"

namespace kestrel::store {

class Room {
 public:
  explicit Room(const Context& context) : context_(context) {}

  // Fails with `no_space`, and says how much to free, unless `needed` more bytes fit. Segments that are still to be
  // copied from local files need no room if the file system can share their blocks.
  Status check(const bundle::SignedHead& head, const bundle::Index& index, std::uint64_t needed,
               const std::optional<Salvage>& salvage);
  // For when such a copy has run out of space after all.
  void stop_counting_on_sharing() { shares_blocks_ = false; }

 private:
  std::uint64_t shared_bytes(const bundle::Index& index, const Salvage& salvage);

  const Context& context_;
  std::optional<bool> shares_blocks_;  // once it has been tried
};

}  // namespace kestrel::store
