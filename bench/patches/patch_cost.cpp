// Usage: patch-cost OLD NEW [LEVEL [WITHOUT]]
// Makes the patch between two folders in memory, applies it, and prints its size and processor times as JSON. WITHOUT
// may name `differences`, `prefix` and `members`.
#include <fmt/format.h>

#include <ctime>

#include "app/host/parallel.hpp"
#include "app/host/posix_file_system.hpp"
#include "bundle/build.hpp"
#include "bundle/patch/applier.hpp"
#include "bundle/patch/make.hpp"
#include "bundle/stream.hpp"

namespace {

using namespace kestrel;

double processor_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

Status measure(const std::vector<std::string>& words) {
  host::PosixFileSystem disk;
  bundle::BuildOptions build{.parallel = host::parallel_for};
  const bundle::Index before = KESTREL_TRY(bundle::build_version(disk, words[1], build)).index;
  build.previous_target = before.segment_target;
  const bundle::Index after = KESTREL_TRY(bundle::build_version(disk, words[2], build)).index;
  const patch::Version base{before,
                            std::bind_front(bundle::read_stream, std::ref(disk), words[1], std::cref(before.tree))};
  const patch::Version target{after,
                              std::bind_front(bundle::read_stream, std::ref(disk), words[2], std::cref(after.tree))};

  Bytes records;
  patch::MakeOptions options{.parallel = host::parallel_for,
                             .write = [&](ByteView bytes) { return Writer(records).raw(bytes), Status{}; }};
  if (words.size() > 3) {
    const auto with = [&](const char* coding) {
      return words.size() < 5 || words[4].find(coding) == std::string::npos;
    };
    options.effort = {std::stoi(words[3]), with("differences"), with("prefix"), with("members")};
  }
  const double start = processor_seconds();
  const patch::Table made_table = KESTREL_TRY(patch::make_patch(base, target, options));
  const Bytes encoded = KESTREL_TRY(made_table.encode());
  const double made_at = processor_seconds();

  const patch::Table table = KESTREL_TRY(patch::Table::parse(encoded));
  Bitmap lacking(after.segments.size());
  std::uint64_t left_bytes = 0, deflated_bytes = 0, index_bytes = 0;
  for (std::uint32_t i = 0; i < lacking.size(); ++i)
    lacking.set(i, std::ranges::count(before.segments, after.segments[i].plain, &bundle::Segment::plain) == 0);
  patch::RangeSet sound;
  sound.add({0, table.base_bytes});
  const patch::Plan plan = patch::plan(std::array{patch::Link{&table}}, sound, after, lacking);
  const patch::ReadAt read = [&](std::uint64_t offset, ByteSpan out) {
    return std::copy_n(&records[offset], out.size(), out.begin()), Status{};
  };
  patch::Applier applier({{&table, read, [](const patch::Range&) { return true; }}}, plan, base.read, after, nullptr);
  while (const auto made = applier.step()) {
    for (const patch::Applier::Made& one : *made) lacking.set(one.segment, false);
  }
  const double applied_at = processor_seconds();

  for (auto at = lacking.find(true); at < lacking.size(); at = lacking.find(true, at + 1)) {
    if (plan.segments.test(at)) return failure(Error::Kind::damaged, "segment {} came out wrong", at);
    left_bytes += after.segments[at].blob.bytes;
  }
  for (const patch::Part& part : table.parts) deflated_bytes += part.deflated_bytes;
  for (const auto& [page, bytes] : after.pages) index_bytes += before.pages.contains(page) ? 0 : page.bytes;
  fmt::print(
      R"({{"records": {}, "table": {}, "left": {}, "index": {}, "spared": {}, "deflated": {}, "make_s": {:.2f}, "apply_s": {:.2f}}})"
      "\n",
      records.size(), encoded.size(), left_bytes, index_bytes, plan.spared_bytes, deflated_bytes, made_at - start,
      applied_at - made_at);
  return {};
}

}  // namespace

int main(int count, char** words) {
  const Status measured = count >= 3 ? measure({words, words + count})
                                     : failure(Error::Kind::bad_input, "usage: patch-cost OLD NEW [LEVEL [WITHOUT]]");
  if (!measured) fmt::print(stderr, "{}\n", measured.error().message);
  return measured ? 0 : 1;
}
