#include "bundle/pages.hpp"

#include <utility>

#include "bundle/cuts.hpp"
#include "bundle/duplicates.hpp"
#include "bundle/listing.hpp"
#include "bundle/packing.hpp"

namespace kestrel::bundle {
namespace {

constexpr std::uint8_t kFormat = 1;
enum class PageKind : std::uint8_t { leaf, packed_leaf, branch };

constexpr std::size_t kHeaderBytes = 2;
constexpr std::size_t kLeafBytesMax = 256 << 10;  // unpacked
constexpr std::size_t kListingBytesMax = 1 << 30;
constexpr std::size_t kPagesMax = 1 << 18;
constexpr int kLevelsMax = 4;

constexpr CutRule kLeafRule{4 << 10, 12 << 10, kPageBytesMax - kHeaderBytes, 15, 12};
constexpr std::size_t kChildrenMax = (kPageBytesMax - kHeaderBytes) / (sizeof(crypto::Hash) + 3);
constexpr std::size_t kChildrenMin = 200;  // then a branch ends after 1 child in 256: about 16 KB in all

struct Page {
  PageKind kind;
  ByteView content;
  std::vector<BlobRef> children;
};

tl::unexpected<Error> malformed() { return failure(Error::Kind::bad_input, "the signed index has a malformed page"); }
tl::unexpected<Error> too_large() {
  return failure(Error::Kind::bad_input, "a bundle's index may have at most {} bytes in {} pages: split the bundle",
                 kListingBytesMax, kPagesMax);
}

Bytes start_page(PageKind kind) { return {kFormat, static_cast<std::uint8_t>(kind)}; }

Bytes leaf_page(ByteView part) {
  Bytes page = start_page(PageKind::packed_leaf);
  append_frame(page, part);
  if (page.size() >= kHeaderBytes + part.size()) {
    page = start_page(PageKind::leaf);
    Writer(page).raw(part);
  }
  return page;
}

BlobRef keep(Pages& pages, Bytes page) {
  const BlobRef ref = BlobRef::of(page);
  pages.emplace(ref, std::make_shared<const Bytes>(std::move(page)));
  return ref;
}

// The branches above one level of pages: a single one if that is enough.
std::vector<BlobRef> keep_branches(Pages& pages, const std::vector<BlobRef>& level) {
  std::vector<BlobRef> branches;
  Bytes page = start_page(PageKind::branch);
  std::size_t count = 0;
  for (const BlobRef& child : level) {
    Writer out(page);
    out.raw(child.hash);
    out.varint(child.bytes);
    ++count;
    const bool cut_here = level.size() > kChildrenMax && count >= kChildrenMin && child.hash[0] == 0;
    if (cut_here || count == kChildrenMax || &child == &level.back()) {
      branches.push_back(keep(pages, std::exchange(page, start_page(PageKind::branch))));
      count = 0;
    }
  }
  return branches;
}

Result<Page> parse_page(ByteView bytes) {
  Reader in(bytes);
  if (const unsigned format = in.u8(); format != kFormat) {
    return failure(Error::Kind::bad_input, "the index has format {}, and this program reads {}: upgrade it", format,
                   kFormat);
  }
  Page page{static_cast<PageKind>(in.varint(static_cast<std::uint8_t>(PageKind::branch)))};
  if (in.left() == 0) return malformed();
  if (page.kind != PageKind::branch) page.content = in.rest();
  while (in.left() > 0) {
    page.children.push_back({in.array<sizeof(crypto::Hash)>(), in.varint32(kPageBytesMax)});
    if (page.children.back().bytes == 0) return malformed();
  }
  return page;
}

// Joins the leaves in order. A page may be named many times, so the limits count each visit.
class LeafJoiner {
 public:
  explicit LeafJoiner(const Pages& pages) : pages_(pages) {}

  Status visit(const BlobRef& ref, int level) {
    if (level > kLevelsMax) return malformed();
    if (++visits_ > kPagesMax || listing_.size() > kListingBytesMax) return too_large();
    const Page page = KESTREL_TRY(parse_page(*pages_.at(ref)));
    for (const BlobRef& child : page.children) KESTREL_TRY(visit(child, level + 1));
    const auto part =
        page.kind == PageKind::packed_leaf ? read_frames(page.content, kLeafBytesMax) : to_bytes(page.content);
    if (!part) return malformed();
    Writer(listing_).raw(*part);
    return {};
  }
  [[nodiscard]] ByteView listing() const { return listing_; }

 private:
  const Pages& pages_;
  Bytes listing_;
  std::size_t visits_ = 0;
};

}  // namespace

Result<BlobRef> make_pages(Index& index) {
  index.pages.clear();
  const Bytes listing = write_listing(index);
  if (listing.size() > kListingBytesMax) return too_large();
  if (listing.size() <= kLeafBytesMax) {
    if (Bytes only = leaf_page(listing); only.size() <= kPageBytesMax) return keep(index.pages, std::move(only));
  }
  std::vector<BlobRef> level;
  for (const ByteView part : cut_all(listing, kLeafRule)) level.push_back(keep(index.pages, leaf_page(part)));
  while (level.size() > 1) level = keep_branches(index.pages, level);
  return level.front();
}

std::optional<BlobRef> make_duplicates_page(Index& index) {
  if (index.duplicates.empty()) return std::nullopt;
  return keep(index.pages, leaf_page(write_duplicates(index.duplicates)));
}

IndexAssembler::IndexAssembler(Head head)
    : head_(std::move(head)), wanted_{head_.root, head_.duplicates.value_or(head_.root)} {}

Result<std::vector<BlobRef>> IndexAssembler::add(const BlobRef& page, SharedBytes bytes) {
  std::vector<BlobRef> fresh;
  if (!wanted_.contains(page)) return fresh;
  const Page parsed = KESTREL_TRY(parse_page(*bytes));
  for (const BlobRef& child : parsed.children) {
    if (pages_.contains(child) || !wanted_.insert(child).second) continue;
    fresh.push_back(child);
    promised_bytes_ += child.bytes;
  }
  if (promised_bytes_ > kListingBytesMax || pages_.size() + wanted_.size() > kPagesMax) return too_large();
  pages_.emplace(page, std::move(bytes));
  wanted_.erase(BlobRef{page});  // a copy, since `page` may be the element itself
  return fresh;
}

Result<Index> IndexAssembler::finish() const {
  if (!wanted_.empty()) return failure(Error::Kind::damaged, "a page of the index of {} is missing", head_.name);
  LeafJoiner joiner(pages_);
  KESTREL_TRY(joiner.visit(head_.root, 1));
  Index index = KESTREL_TRY(parse_listing(head_, joiner.listing()));
  if (head_.duplicates) {
    LeafJoiner list(pages_);
    KESTREL_TRY(list.visit(*head_.duplicates, kLevelsMax));  // so it must be a leaf
    index.duplicates = KESTREL_TRY(parse_duplicates(list.listing(), head_.total_bytes));
  }
  index.pages = pages_;
  return index;
}

Result<Index> load_index(const Head& head, const Pages& pages) {
  IndexAssembler assembler(head);
  while (!assembler.wanted().empty()) {
    const auto page = pages.find(*assembler.wanted().begin());
    if (page == pages.end()) break;
    KESTREL_TRY(assembler.add(page->first, page->second));
  }
  return assembler.finish();
}

Bytes join_pages(const Pages& pages) {
  Bytes joined;
  Writer out(joined);
  for (const auto& [ref, bytes] : pages) out.sized(*bytes);
  return joined;
}

Pages split_pages(ByteView joined) {
  Pages pages;
  for (Reader in(joined); in.left() > 0;) {
    const ByteView page = in.sized(kPageBytesMax);
    if (!page.empty()) keep(pages, to_bytes(page));
  }
  return pages;
}

}  // namespace kestrel::bundle
