#include "bundle/patch/index_gatherer.hpp"

#include <utility>

#include "bundle/patch/index_edits.hpp"

namespace kestrel::patch {

using bundle::BlobRef;

Result<std::vector<BlobRef>> IndexGatherer::begin() {
  std::vector first(assembler_.wanted().begin(), assembler_.wanted().end());
  if (!at_hand.contains(head_.root) && has_base_of_edits(head_, at_hand) && std::erase(first, head_.edits->page) > 0)
    awaiting_edits_ = std::exchange(first, {head_.edits->page});
  return take(std::move(first));
}

Result<std::vector<BlobRef>> IndexGatherer::take(std::vector<BlobRef> pages) {
  std::vector<BlobRef> missing = KESTREL_TRY(assembler_.add_from(at_hand, std::move(pages)));
  if (awaiting_edits_.empty() || !assembler_.pages().contains(head_.edits->page)) return missing;
  at_hand.merge(apply_index_edits(*assembler_.pages().at(head_.edits->page), at_hand));
  std::ranges::copy(std::exchange(awaiting_edits_, {}), std::back_inserter(missing));
  return assembler_.add_from(at_hand, std::move(missing));
}

}  // namespace kestrel::patch
