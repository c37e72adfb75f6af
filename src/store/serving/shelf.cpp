#include "store/serving/shelf.hpp"

#include "bundle/packing.hpp"
#include "disk/files.hpp"

namespace kestrel::store {

void shelve(disk::FileSystem& disk, const std::string& shelf, const bundle::Index& index, std::uint32_t segment,
            const SharedBytes& plain, ByteView blob) {
  const bundle::Segment& signed_as = index.segments[segment];
  if (bundle::packs_alike(index) || bundle::pack(signed_as, plain) || !signed_as.blob.matches(blob)) return;
  std::ignore = disk.make_folder(shelf);
  const auto file = disk.open_beneath(shelf, std::to_string(segment), disk::Access::create);
  if (file && (*file)->write(0, blob)) std::ignore = (*file)->resize(blob.size());
}

SharedBytes blob_to_serve(disk::FileSystem& disk, const std::string& shelf, const bundle::Index& index,
                          std::uint32_t segment, const SharedBytes& plain) {
  const bundle::Segment& signed_as = index.segments[segment];
  if (SharedBytes made = bundle::pack(signed_as, plain)) return made;
  Result<Bytes> kept = disk::read_file(disk, disk::join(shelf, std::to_string(segment)), signed_as.blob.bytes);
  return kept && signed_as.blob.matches(*kept) ? std::make_shared<const Bytes>(std::move(*kept)) : nullptr;
}

}  // namespace kestrel::store
