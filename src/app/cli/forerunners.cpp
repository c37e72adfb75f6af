#include "app/cli/forerunners.hpp"

#include "app/host/posix_file_system.hpp"
#include "fleet/census/card.hpp"
#include "store/records/paths.hpp"

namespace kestrel::cli {
namespace {

constexpr std::uint8_t kFormat = 2, kFormatWithoutInode = 1;
constexpr std::size_t kBytesMax = 256;

// The note names its own file, which a copy of it is not. FAT numbers its files anew at each mount, so there a folder
// may pass for a copy, which can only cost a go.
std::vector<census::Forerunner> parse(ByteView note, std::uint64_t inode) {
  Reader in(note);
  const std::uint8_t format = in.u8();
  if (format == kFormatWithoutInode) return census::read_forerunners(in);
  if (format != kFormat) return {};
  const bool is_copy = in.fixed<std::uint64_t>() != inode;
  const std::uint8_t marks = in.u8();
  auto peers = census::read_forerunners(in);
  census::mark_copies(peers, marks | (is_copy ? 1 : 0));  // the first is the peer that wrote it
  return peers;
}

}  // namespace

// A damaged note names no peer, and so does no harm.
std::vector<census::Forerunner> succeed_forerunners(const std::string& out, const census::Forerunner& own) {
  host::PosixFileSystem disk;
  const auto file = disk.open_beneath(records::paths::workshop(out), records::paths::lock(""), disk::Access::write);
  if (!file) return {};
  Bytes note(kBytesMax);
  note.resize((*file)->read(0, note).value_or(0));
  const std::uint64_t inode = (*file)->stat().value_or(disk::Stat{}).inode;
  auto others = parse(note, inode);
  std::erase_if(others, [&](const census::Forerunner& it) { return it.id == own.id; });
  others.resize(std::min(others.size(), census::kForerunnersMax));

  note = {kFormat};
  Writer writer(note);
  writer.fixed(inode);
  writer.u8(census::copy_marks(others) << 1);
  census::write_forerunners(writer, {&own, 1});
  census::write_forerunners(writer, others);
  std::ignore = (*file)->write(0, note);  // a full disk must not keep a peer from serving
  return others;
}

}  // namespace kestrel::cli
