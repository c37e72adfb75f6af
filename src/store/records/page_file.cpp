#include "store/records/page_file.hpp"

#include <utility>

#include "store/records/packet_log.hpp"
#include "store/records/paths.hpp"

namespace kestrel::records {
namespace {

std::string packets_path(const std::string& folder) { return disk::join(folder, "page-packets"); }
std::string lists_path(const std::string& folder) { return disk::join(folder, "lists"); }

Result<StoredPages> read_file(disk::FileSystem& disk, const std::string& path, const bundle::VersionId& version) {
  StoredPages stored;
  const auto file = disk.open(path, disk::Access::read);
  if (!file && file.error().kind == Error::Kind::not_found) return stored;
  if (!file) return tl::unexpected(file.error());
  stored.sound = KESTREL_TRY(
      Records(Records::Kind::page, version).scan(**file, Unreadable::skip, [&](std::uint64_t, ByteView page) {
        SharedBytes& bytes = stored.pages[bundle::BlobRef::of(page)];
        if (!bytes) bytes = std::make_shared<const Bytes>(to_bytes(page));
      }));
  return stored;
}

}  // namespace

Result<StoredPages> read_pages(disk::FileSystem& disk, const std::string& state, const bundle::VersionId& version) {
  return read_file(disk, paths::pages(paths::version(state, version)), version);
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
  KESTREL_TRY(disk::replace_file(disk, paths::pages(version.folder()), fill));
  version.set_indexed(true);
  if (disk.stat(packets_path(version.folder()))) std::ignore = disk.remove(packets_path(version.folder()));
  return {};
}

std::optional<PagePackets> PagePackets::parse(ByteView body) {
  Reader in(body);
  PagePackets record{{in.array<sizeof(crypto::Hash)>(), in.varint32()}, read_packets(in)};
  if (!in.done()) return std::nullopt;
  return record;
}

void ArrivingPages::add_page(ByteView page) {
  std::ignore = append(paths::pages(version_.folder()), Records::Kind::page, page);
}

void ArrivingPages::add_packets(const bundle::BlobRef& page, std::span<const code::Packet> packets) {
  do {
    const auto some = packets.first(std::min(kRecordPacketsMax, packets.size()));
    packets = packets.subspan(some.size());
    Bytes body;
    Writer out(body);
    out.raw(page.hash);
    out.varint(page.bytes);
    write_packets(out, some);
    std::ignore = append(packets_path(version_.folder()), Records::Kind::page_packets, body);
  } while (!packets.empty());
}

PacketsOfPages ArrivingPages::read_packets() const {
  PacketsOfPages saved;
  const auto file = disk_.open(packets_path(version_.folder()), disk::Access::read);
  if (!file) return saved;
  const Records records(Records::Kind::page_packets, version_.head().id());
  std::ignore = records.scan(**file, Unreadable::skip, [&](std::uint64_t, ByteView body) {
    auto record = PagePackets::parse(body);
    if (!record) return;
    if (record->packets.empty()) saved.erase(record->page);
    std::ranges::move(record->packets, std::back_inserter(saved[record->page]));
  });
  return saved;
}

void ArrivingPages::add_list(ByteView list) {
  std::ignore = append(lists_path(version_.folder()), Records::Kind::page, list);
}

bundle::Pages ArrivingPages::read_lists() const {
  const auto stored = read_file(disk_, lists_path(version_.folder()), version_.head().id()).value_or(StoredPages{});
  bundle::Pages lists;
  for (const auto& [name, list] : stored.pages) lists[bundle::BlobRef::short_of(*list)] = list;
  return lists;
}

void ArrivingPages::remove_lists() { std::ignore = disk::remove_tree(disk_, lists_path(version_.folder())); }

Status ArrivingPages::append(const std::string& path, Records::Kind kind, ByteView body) {
  Bytes framed;
  Records(kind, version_.head().id()).append(framed, body);
  const auto file = KESTREL_TRY(disk_.open(path, disk::Access::create));
  unsynced_.insert(path);
  return file->write(KESTREL_TRY(file->stat()).size, framed);
}

void ArrivingPages::sync() {
  for (const std::string& path : std::exchange(unsynced_, {})) {
    if (const auto file = disk_.open(path, disk::Access::write)) std::ignore = (*file)->sync();
  }
  std::ignore = disk_.sync_folder(version_.folder());
}

}  // namespace kestrel::records
