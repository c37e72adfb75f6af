// update-cost OLD NEW [--no-compress]: what a peer that holds OLD must fetch to get NEW, before any packet header or
// loss. It runs the real publisher and the real reuse engine on both paths, with no network.
#include "app/host/posix_file_system.hpp"
#include "bundle/build.hpp"
#include "bundle/packing.hpp"
#include "bundle/reuse.hpp"
#include "bundle/stream.hpp"

namespace kestrel::bundle {
namespace {

// The symbols of a blob that the known ranges do not wholly cover.
std::uint64_t unknown_symbols(std::uint64_t blob_bytes, const std::vector<Reuse::Range>& known, std::uint64_t symbol) {
  std::uint64_t symbols = divide_up(blob_bytes, symbol);
  for (const Reuse::Range& range : known) {
    const std::uint64_t end = range.offset + range.bytes.size();
    const std::uint64_t first = divide_up<std::uint64_t>(range.offset, symbol);
    symbols -= std::max(first, end == blob_bytes ? divide_up(end, symbol) : end / symbol) - first;
  }
  return symbols;
}

Status measure(const std::string& old_top, const std::string& new_top, bool compress) {
  host::PosixFileSystem disk;
  BuildOptions options{.compress = compress};
  const auto old_index = std::make_shared<const Index>(KESTREL_TRY(build_version(disk, old_top, options)).index);
  options.previous_target = old_index->segment_target;
  const auto index = std::make_shared<const Index>(KESTREL_TRY(build_version(disk, new_top, options)).index);

  Bitmap missing(index->segments.size());
  for (std::uint32_t i = 0; i < missing.size(); ++i) missing.set(i);
  Reuse reuse(disk, index, missing, {{old_top, old_index}});
  while (reuse.decide()) continue;
  while (!reuse.surveyed()) reuse.step();

  const std::uint64_t symbol = options.geometry.symbol_bytes;
  std::uint64_t all_pages = 0, all_blobs = 0, pages = 0, lists = 0, data = 0;
  for (const auto& [page, bytes] : index->pages) {
    all_pages += page.bytes;
    if (!old_index->pages.contains(page)) pages += unknown_symbols(page.bytes, {}, symbol) * symbol;
  }
  for (std::uint32_t i = 0; i < missing.size(); ++i) {
    const Segment& segment = index->segments[i];
    all_blobs += segment.blob.bytes;
    if (reuse.local().test(i)) continue;
    std::vector<Reuse::Range> known;
    if (reuse.reusable().test(i)) {
      const SharedBytes plain = KESTREL_TRY(read_segment(disk, new_top, *index, i));
      known = reuse.read_parts(i, make_chunk_list(segment, *plain, *pack(segment, plain)));
      lists += unknown_symbols(segment.chunk_list.bytes, {}, symbol) * symbol;
    }
    data += unknown_symbols(segment.blob.bytes, known, symbol) * symbol;
  }
  fmt::print("whole: {} bytes in {} entries and {} segments; blobs {}, index {}\n", index->tree.total_bytes(),
             index->tree.entries().size(), missing.size(), all_blobs, all_pages);
  fmt::print("update: {} segments changed; data {} + lists of chunks {} + index {} = {} bytes\n",
             missing.size() - reuse.local().count(), data, lists, pages, data + lists + pages);
  return {};
}

}  // namespace
}  // namespace kestrel::bundle

int main(int argc, char** argv) {
  const std::vector<std::string> words(argv + 1, argv + argc);
  const bool compress = words.size() == 2;
  if (!compress && (words.size() != 3 || words[2] != "--no-compress")) {
    fmt::print(stderr, "usage: update-cost OLD NEW [--no-compress]\n");
    return 2;
  }
  const kestrel::Status done = kestrel::bundle::measure(words[0], words[1], compress);
  if (!done) fmt::print(stderr, "{}\n", done.error().message);
  return done ? 0 : 1;
}
