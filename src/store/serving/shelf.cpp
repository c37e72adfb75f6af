#include "store/serving/shelf.hpp"

#include "bundle/packing.hpp"
#include "core/base/recycling.hpp"
#include "store/records/shelf_files.hpp"

namespace kestrel::store {
namespace {

constexpr Duration kUnusedMax = 1h;

}  // namespace

SharedBytes Shelf::take(disk::FileSystem& disk, const bundle::Index& index, std::uint32_t segment) {
  used_ = true;
  const bundle::BlobRef& blob = index.segments[segment].blob;
  const auto file = disk.open(records::on_shelf(folder, segment), disk::Access::read);
  if (!file) return nullptr;
  Bytes kept = recycled(blob.bytes);
  return disk::read_exactly(**file, 0, kept) && recogniser_.matches(segment, blob, kept) ? share(std::move(kept))
                                                                                         : nullptr;
}

void Shelf::on_packed(disk::FileSystem& disk, const bundle::Index& index, std::uint32_t segment, ByteView blob,
                      bool often) {
  const std::scoped_lock lock(mutex_);
  if (closed_ || (packed_once_.insert(segment).second && !often)) return;
  // It leaves room for the next version.
  if (disk.free_bytes(disk::parent_of(folder)).value_or(0) / 2 > index.tree.total_bytes())
    records::put_on_shelf(disk, folder, segment, blob);
}

void Shelf::on_fetched(disk::FileSystem& disk, const bundle::Index& index, std::uint32_t segment,
                       const SharedBytes& plain, ByteView blob) const {
  const bundle::Segment& signed_as = index.segments[segment];
  if (bundle::packs_alike(index) || bundle::pack(signed_as, plain) || !signed_as.blob.matches(blob)) return;
  records::put_on_shelf(disk, folder, segment, blob);
}

void Shelf::close() {
  const std::scoped_lock lock(mutex_);
  closed_ = true;
}

void SpareShelf::review(Time now, Shelf& shelf, const bundle::Index& index, bool published) {
  if (shelf.take_use() || used_at_ == kNever) used_at_ = now;
  const bool unused = now - used_at_ > kUnusedMax && !published && bundle::packs_alike(index);
  const bool gives_way = spare_.called_for().has_value();
  if (gives_way) shelf.close();
  if (gives_way || (unused && measured_ != disk::Stat{})) std::ignore = disk::remove_tree(disk_, shelf.folder);
  const disk::Stat folder = disk_.stat(shelf.folder).value_or(disk::Stat{});
  if (std::exchange(measured_, folder) == folder) return;
  const auto size = [](const std::string& /*path*/, const disk::Stat& file) { return file.size; };
  spare_.offer(Room::Spare::Kind::patches, freed_by_removing(disk_, shelf.folder, size));
}

void SpareShelf::retire(Shelf& shelf, const bundle::Index& index) {
  shelf.close();
  if (index.packer == bundle::packer()) std::ignore = disk::remove_tree(disk_, shelf.folder);
}

}  // namespace kestrel::store
