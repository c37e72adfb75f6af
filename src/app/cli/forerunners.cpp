#include "app/cli/forerunners.hpp"

#include "app/host/posix_file_system.hpp"
#include "fleet/census/card.hpp"
#include "store/records/paths.hpp"

namespace kestrel::cli {
namespace {

constexpr std::uint8_t kFormat = 1;
constexpr std::size_t kBytesMax = 256;

}  // namespace

// A damaged note names no peer, and so does no harm.
std::vector<census::Forerunner> succeed_forerunners(const std::string& out, const census::Forerunner& own) {
  host::PosixFileSystem disk;
  const auto file = disk.open_beneath(records::paths::workshop(out), records::paths::lock(""), disk::Access::write);
  if (!file) return {};
  Bytes note(kBytesMax);
  note.resize((*file)->read(0, note).value_or(0));
  Reader in(note);
  auto others = in.u8() == kFormat ? census::read_forerunners(in) : std::vector<census::Forerunner>{};
  std::erase_if(others, [&](const census::Forerunner& it) { return it.id == own.id; });
  others.resize(std::min(others.size(), census::kForerunnersMax));

  note = {kFormat};
  Writer writer(note);
  census::write_forerunners(writer, {&own, 1});
  census::write_forerunners(writer, others);
  std::ignore = (*file)->write(0, note);  // a full disk must not keep a peer from serving
  return others;
}

}  // namespace kestrel::cli
