#include "store/page_file.hpp"

#include "store/paths.hpp"

namespace kestrel::store {
namespace {

std::string pages_path(const std::string& folder) { return disk::join(folder, "pages"); }

}  // namespace

Result<StoredPages> read_pages(disk::FileSystem& disk, const std::string& state, const bundle::VersionId& version) {
  StoredPages stored;
  const auto file = disk.open(pages_path(paths::version(state, version)), disk::Access::read);
  if (!file && file.error().kind == Error::Kind::not_found) return stored;
  if (!file) return tl::unexpected(file.error());
  stored.sound = KESTREL_TRY(
      Records(Records::Kind::page, version).scan(**file, Unreadable::skip, [&](std::uint64_t, ByteView page) {
        SharedBytes& bytes = stored.pages[bundle::BlobRef::of(page)];
        if (!bytes) bytes = std::make_shared<const Bytes>(to_bytes(page));
      }));
  return stored;
}

Status save_pages(disk::FileSystem& disk, SavedVersion& version, const bundle::Pages& pages) {
  const Records records(Records::Kind::page, version.head().id());
  const std::size_t copies = version.ledger().place == Place::published ? kSturdyCopies : 1;
  Bytes framed;
  for (const auto& [name, page] : pages) records.append(framed, *page);
  KESTREL_TRY(version.make_folder());
  const auto fill = [&](disk::File& file) -> Status {
    for (std::size_t copy = 0; copy < copies; ++copy) KESTREL_TRY(file.write(copy * framed.size(), framed));
    return {};
  };
  KESTREL_TRY(disk::replace_file(disk, pages_path(version.folder()), fill));
  version.set_indexed(true);
  return {};
}

Status append_page(disk::FileSystem& disk, const SavedVersion& version, ByteView page) {
  Bytes framed;
  Records(Records::Kind::page, version.head().id()).append(framed, page);
  const auto file = KESTREL_TRY(disk.open(pages_path(version.folder()), disk::Access::create));
  return file->write(KESTREL_TRY(file->stat()).size, framed);
}

}  // namespace kestrel::store
