#include "store/serving/shelf.hpp"

#include "bundle/packing.hpp"
#include "core/disk/files.hpp"
#include "store/serving/server.hpp"

namespace kestrel::store {

void SpareShelf::review(Location& location) {
  if (spare_.called_for()) {
    location.shelf_gave_way = true;
    std::ignore = disk::remove_tree(disk_, location.shelf);
  }
  const disk::Stat folder = disk_.stat(location.shelf).value_or(disk::Stat{});
  if (std::exchange(measured_, folder) == folder) return;
  const auto size = [](const std::string& /*path*/, const disk::Stat& file) { return file.size; };
  spare_.offer(Room::Spare::Kind::patches, freed_by_removing(disk_, location.shelf, size));
}

void put_on_shelf(disk::FileSystem& disk, const std::string& shelf, std::uint32_t segment, ByteView blob) {
  std::ignore = disk.make_folder(shelf);
  const auto file = disk.open_beneath(shelf, std::to_string(segment), disk::Access::create);
  if (file && (*file)->write(0, blob)) std::ignore = (*file)->resize(blob.size());
}

SharedBytes take_from_shelf(disk::FileSystem& disk, const std::string& shelf, const bundle::Index& index,
                            std::uint32_t segment) {
  const bundle::BlobRef& blob = index.segments[segment].blob;
  Result<Bytes> kept = disk::read_file(disk, disk::join(shelf, std::to_string(segment)), blob.bytes);
  return kept && blob.matches(*kept) ? std::make_shared<const Bytes>(std::move(*kept)) : nullptr;
}

void shelve(disk::FileSystem& disk, const std::string& shelf, const bundle::Index& index, std::uint32_t segment,
            const SharedBytes& plain, ByteView blob) {
  const bundle::Segment& signed_as = index.segments[segment];
  if (bundle::packs_alike(index) || bundle::pack(signed_as, plain) || !signed_as.blob.matches(blob)) return;
  put_on_shelf(disk, shelf, segment, blob);
}

SharedBytes blob_to_serve(disk::FileSystem& disk, const std::string& shelf, const bundle::Index& index,
                          std::uint32_t segment, const SharedBytes& plain) {
  const SharedBytes made = bundle::pack(index.segments[segment], plain);
  return made ? made : take_from_shelf(disk, shelf, index, segment);
}

}  // namespace kestrel::store
