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
  LeafJoiner(const Pages& pages, std::size_t bytes_max) : pages_(pages), bytes_max_(bytes_max) {}

  Status visit(const BlobRef& ref, int level) {
    if (level > kLevelsMax) return malformed();
    if (++visits_ > kPagesMax) return too_large();
    const auto found = pages_.find(ref);
    if (found == pages_.end()) return failure(Error::Kind::damaged, "a page of the index is missing");
    const Page page = KESTREL_TRY(parse_page(*found->second));
    for (const BlobRef& child : page.children) KESTREL_TRY(visit(child, level + 1));
    if (page.kind != PageKind::branch) Writer(listing_).raw(KESTREL_TRY(read_leaf(*found->second)));
    return listing_.size() > bytes_max_ ? too_large() : Status{};
  }
  Bytes take() { return std::move(listing_); }

 private:
  const Pages& pages_;
  std::size_t bytes_max_;
  Bytes listing_;
  std::size_t visits_ = 0;
};

}  // namespace

Result<BlobRef> make_pages(Index& index) {
  index.pages.clear();
  return add_listing(index.pages, write_listing(index));
}

std::optional<BlobRef> make_duplicates_page(Index& index) {
  if (index.duplicates.empty()) return std::nullopt;
  return add_leaf(index.pages, write_duplicates(index.duplicates));
}

Result<BlobRef> add_listing(Pages& pages, ByteView listing) {
  if (listing.size() > kListingBytesMax) return too_large();
  if (listing.size() <= kLeafBytesMax) {
    if (Bytes only = leaf_page(listing); only.size() <= kPageBytesMax) return keep(pages, std::move(only));
  }
  std::vector<BlobRef> level;
  for (const ByteView part : cut_all(listing, kLeafRule)) level.push_back(add_leaf(pages, part));
  while (level.size() > 1) level = keep_branches(pages, level);
  return level.front();
}

BlobRef add_leaf(Pages& pages, ByteView content) { return keep(pages, leaf_page(content)); }

Result<Bytes> join_leaves(const Pages& pages, const BlobRef& top, std::size_t bytes_max) {
  LeafJoiner joiner(pages, bytes_max);
  KESTREL_TRY(joiner.visit(top, 1));
  return joiner.take();
}

Result<Bytes> read_leaf(ByteView page) {
  const Page parsed = KESTREL_TRY(parse_page(page));
  if (parsed.kind == PageKind::leaf) return to_bytes(parsed.content);
  auto content = parsed.kind == PageKind::packed_leaf ? read_frames(parsed.content, kLeafBytesMax) : std::nullopt;
  if (!content) return malformed();
  return std::move(*content);
}

IndexAssembler::IndexAssembler(Head head) : head_(std::move(head)), wanted_{head_.root} {
  if (head_.duplicates) wanted_.insert(*head_.duplicates);
  if (head_.edits) wanted_.insert(head_.edits->page);
}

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

Result<std::vector<BlobRef>> IndexAssembler::add_from(const Pages& at_hand, std::vector<BlobRef> pages) {
  std::vector<BlobRef> missing;
  for (std::size_t i = 0; i < pages.size(); ++i) {
    if (const auto found = at_hand.find(pages[i]); found == at_hand.end()) {
      missing.push_back(pages[i]);
    } else {
      const std::vector<BlobRef> more = KESTREL_TRY(add(found->first, found->second));
      pages.insert(pages.end(), more.begin(), more.end());
    }
  }
  return missing;
}

Result<Index> IndexAssembler::finish() const {
  if (!wanted_.empty()) return failure(Error::Kind::damaged, "a page of the index of {} is missing", head_.name);
  const Bytes listing = KESTREL_TRY(join_leaves(pages_, head_.root, kListingBytesMax));
  Index index = KESTREL_TRY(parse_listing(head_, listing));
  if (head_.duplicates) {
    const Bytes list = KESTREL_TRY(read_leaf(*pages_.at(*head_.duplicates)));
    index.duplicates = KESTREL_TRY(parse_duplicates(list, head_.total_bytes));
  }
  index.pages = pages_;
  return index;
}

Result<Index> load_index(const Head& head, const Pages& pages) {
  IndexAssembler assembler(head);
  KESTREL_TRY(assembler.add_from(pages, std::vector(assembler.wanted().begin(), assembler.wanted().end())));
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
