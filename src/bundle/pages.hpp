// The index as a tree of pages, each named by its hash. See docs/internals/formats/index.md.
#pragma once

#include <set>

#include "bundle/index.hpp"

namespace kestrel::bundle {

// Fills `index.pages` from the rest of the index, and returns the top page.
Result<BlobRef> make_pages(Index& index);
// After that: adds the page for Head::duplicates, if the index has any.
std::optional<BlobRef> make_duplicates_page(Index& index);

// The steps of those two, and the ways back. All that the tree names must be at hand.
Result<BlobRef> add_listing(Pages& pages, ByteView listing);
BlobRef add_leaf(Pages& pages, ByteView content);
Result<Bytes> join_leaves(const Pages& pages, const BlobRef& top, std::size_t bytes_max);
Result<Bytes> read_leaf(ByteView page);

// Collects a version's pages, in any order, from the top one down.
class IndexAssembler {
 public:
  explicit IndexAssembler(Head head);

  // The pages that are known to be needed and are not here yet. At first, those that the head names.
  [[nodiscard]] const std::set<BlobRef>& wanted() const { return wanted_; }
  // Takes a page that has passed its hash, and returns the pages that it makes wanted. One that is not wanted is
  // ignored. An error means that the publisher signed a malformed index: no other copy of the page will do better.
  Result<std::vector<BlobRef>> add(const BlobRef& page, SharedBytes bytes);
  // Adds those of these wanted pages, and of the ones beneath them, that are at hand. Returns the others.
  Result<std::vector<BlobRef>> add_from(const Pages& at_hand, std::vector<BlobRef> pages);
  // The pages that are here.
  [[nodiscard]] const Pages& pages() const { return pages_; }
  // Requires that nothing is wanted. Refuses an index that is unsafe, passes a limit or contradicts its head.
  [[nodiscard]] Result<Index> finish() const;

 private:
  Head head_;
  std::set<BlobRef> wanted_;
  Pages pages_;
  std::uint64_t promised_bytes_ = 0;
};

// Assembles an index from pages that are all at hand and have passed their hashes. Others among them are left out.
// Fails with `damaged` if one is missing.
Result<Index> load_index(const Head& head, const Pages& pages);

// Pages as the bytes of one file. Parsing names each by its hash, and stops without complaint at a torn end, so
// damage shows as a missing page. Joining several such files gives another.
Bytes join_pages(const Pages& pages);
Pages split_pages(ByteView joined);

}  // namespace kestrel::bundle
