#include "store/room.hpp"

#include "bundle/names.hpp"
#include "disk/files.hpp"
#include "store/paths.hpp"
#include "store/sharing.hpp"

namespace kestrel::store {

Status Room::check(const bundle::SignedHead& head, const bundle::Index& index, std::uint64_t needed,
                   const std::optional<Salvage>& salvage) {
  const std::string& out = context_.config.out;
  const std::uint64_t free = KESTREL_TRY(context_.disk.free_bytes(out));
  if (free < needed && salvage) needed -= shared_bytes(index, *salvage);
  if (free >= needed) return {};
  return failure(
      Error::Kind::no_space,
      "the disk is too full for {} version {}: it needs {} more bytes in {}, and {} are free. Free at least {} "
      "bytes, and it will carry on by itself",
      head->name, head->number, needed, bundle::shown(out), free, needed - free);
}

std::uint64_t Room::shared_bytes(const bundle::Index& index, const Salvage& salvage) {
  std::uint64_t shared = 0;
  const Bitmap& local = salvage.local();
  for (auto at = local.find(true); at < local.size(); at = local.find(true, at + 1)) {
    if (const auto whole = shares_blocks_ ? std::nullopt : salvage.read_whole(at)) {
      const Origin origin{whole->copy->top, whole->copy->index->tree, whole->offset};
      shares_blocks_ = can_share(context_.disk, disk::join(paths::workshop(context_.config.out), "probe"), origin);
    }
    if (shares_blocks_.value_or(false)) shared += index.segments[at].plain.bytes;
  }
  return shared;
}

}  // namespace kestrel::store
