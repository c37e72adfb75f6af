#include "bundle/patch/index_edits.hpp"

#include "bundle/pages.hpp"
#include "bundle/patch/frame.hpp"

namespace kestrel::patch {
namespace {

using bundle::BlobRef;

constexpr std::size_t kTextBytesMax = 12 << 20;  // a laptop has both texts in memory
constexpr std::size_t kThoroughBytesMax = 256 << 10;
constexpr int kThoroughLevel = 19, kQuickLevel = 9;
// A peer that has no use for the page fetches it too, so that every holder can serve it.
constexpr std::uint64_t kShareOfFetch = 100;

Result<Bytes> text_under(const BlobRef& top, const bundle::Pages& pages) {
  return top.bytes == 0 ? Bytes{} : bundle::join_leaves(pages, top, kTextBytesMax);
}

// The listing's and the duplicates', which may be empty.
std::array<BlobRef, 2> tops_of(const bundle::Head& head) { return {head.root, head.duplicates.value_or(BlobRef{})}; }

}  // namespace

void add_index_edits(bundle::Built& next, const bundle::Head& base, const bundle::Pages& base_pages) {
  std::uint64_t new_bytes = 0, all_bytes = 0;
  for (const auto& [page, bytes] : next.index.pages) new_bytes += base_pages.contains(page) ? 0 : page.bytes;
  for (const bundle::Segment& segment : next.index.segments) all_bytes += segment.blob.bytes;
  const std::uint32_t packet_bytes = next.head.geometry.symbol_bytes;
  if (new_bytes <= packet_bytes) return;

  Bytes edits;
  Writer out(edits);
  for (std::size_t part = 0; part < 2; ++part) {
    const BlobRef from = tops_of(base).at(part);
    const Result<Bytes> before = text_under(from, base_pages);
    const Result<Bytes> after = text_under(tops_of(next.head).at(part), next.index.pages);
    if (!before || !after) return;
    out.raw(from.hash);
    out.varint(from.bytes);
    write_frame(out, *after, after->size() <= kThoroughBytesMax ? kThoroughLevel : kQuickLevel, *before);
  }
  bundle::Pages made;
  const BlobRef page = bundle::add_leaf(made, edits);
  if (edits.size() >= bundle::kPageBytesMax || page.bytes > bundle::kPageBytesMax) return;
  if (page.bytes + packet_bytes > new_bytes || page.bytes > all_bytes / kShareOfFetch) return;
  next.index.pages.merge(made);
  next.head.edits = {bundle::Ancestry::mark_of(base.root.hash), page};
}

bool has_base_of_edits(const bundle::Head& head, const bundle::Pages& pages) {
  return head.edits && std::ranges::any_of(pages, [&](const auto& page) {
           return bundle::Ancestry::mark_of(page.first.hash) == head.edits->base;
         });
}

bundle::Pages apply_index_edits(ByteView page, const bundle::Pages& base_pages) {
  const Bytes edits = bundle::read_leaf(page).value_or(Bytes{});
  Reader in(edits);
  const auto next_text = [&] {
    const BlobRef from{in.array<sizeof(crypto::Hash)>(), in.varint32()};
    const Result<Bytes> before = text_under(from, base_pages);
    if (!before) in.fail();
    return before ? read_frame(in, kTextBytesMax, *before) : Bytes{};
  };
  const Bytes listing = next_text(), duplicates = next_text();
  bundle::Pages pages;
  if (!in.done() || listing.empty() || !bundle::add_listing(pages, listing)) return {};
  if (!duplicates.empty()) bundle::add_leaf(pages, duplicates);
  return pages;
}

}  // namespace kestrel::patch
