#include "store/publish/patch_writer.hpp"

#include "bundle/pages.hpp"

namespace kestrel::publish {

Status PatchWriter::append(ByteView records) {
  while (!records.empty()) {
    const std::size_t target = bundle::segment_target(size_, geometry_, 0);
    const ByteView some = records.first(std::min(records.size(), target - pending_.size()));
    Writer(pending_).raw(some);
    records = records.subspan(some.size());
    if (pending_.size() == target) KESTREL_TRY(end_segment());
  }
  return {};
}

Status PatchWriter::end_segment() {
  if (pending_.empty()) return {};
  const bundle::BlobRef ref = bundle::BlobRef::of(pending_, crypto::Hashing::blake3);
  // Nobody reuses chunks of a patch, so its lists are never asked for.
  index_.segments.push_back({.offset = size_, .plain = ref, .blob = ref, .chunk_list = {.bytes = 1}});
  KESTREL_TRY(sink_(size_, pending_));
  size_ += std::exchange(pending_, {}).size();
  return {};
}

Result<bundle::Built> PatchWriter::finish(ByteView table) {
  KESTREL_TRY(end_segment());  // the table is fetched first, and perhaps alone
  KESTREL_TRY(append(table));
  KESTREL_TRY(end_segment());
  KESTREL_TRY(index_.tree.add({.kind = bundle::Entry::Kind::file, .size = size_}));
  index_.segment_target = bundle::segment_target(0, geometry_, 0);
  const bundle::BlobRef root = KESTREL_TRY(bundle::make_pages(index_));
  const bundle::Head head{.total_bytes = size_,
                          .segment_count = static_cast<std::uint32_t>(index_.segments.size()),
                          .geometry = geometry_,
                          .root = root};
  return bundle::Built{head, std::move(index_)};
}

}  // namespace kestrel::publish
