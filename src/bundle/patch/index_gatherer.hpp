// Gathers a version's index from the pages at hand, and from what its page of edits makes of those.
#pragma once

#include "bundle/pages.hpp"

namespace kestrel::patch {

class IndexGatherer {
 public:
  explicit IndexGatherer(const bundle::Head& head) : head_(head), assembler_(head) {}

  // Each returns the pages that must now be fetched. An error is final, as in IndexAssembler::add. The first is called
  // once, and the second with wanted pages that have come to hand since.
  Result<std::vector<bundle::BlobRef>> begin();
  Result<std::vector<bundle::BlobRef>> take(std::vector<bundle::BlobRef> pages);

  [[nodiscard]] const bundle::IndexAssembler& assembler() const { return assembler_; }

  bundle::Pages at_hand;  // of any versions

 private:
  bundle::Head head_;
  bundle::IndexAssembler assembler_;
  std::vector<bundle::BlobRef> awaiting_edits_;  // not asked for, since the page of edits may make them
};

}  // namespace kestrel::patch
