// A publisher whose zstd no longer packs a version as it was signed.
#include "bundle/build.hpp"
#include "bundle/packing.hpp"
#include "bundle/pages.hpp"
#include "bundle/stream.hpp"
#include "sim/must.hpp"
#include "store/records/state_folder.hpp"
#include "tests/sim/fleets.hpp"

namespace kestrel::sim {
namespace {

class Witness final : public Tap {
 public:
  std::size_t completions = 0, culprits = 0;

 private:
  void on_event(Time /*now*/, Host& /*host*/, const node::Event& event) override {
    const auto* done = std::get_if<node::CompleteEvent>(&event);
    completions += done != nullptr && done->head->name == "maps" ? 1 : 0;
    culprits += std::holds_alternative<node::CulpritEvent>(event) ? 1 : 0;
  }
};

DiskStorage& storage_of(Host& host) { return dynamic_cast<DiskStorage&>(host.storage()); }

// Each segment is signed as one frame, where this program makes one for each chunk.
void publish_packed_elsewhere(DiskStorage& on, const FileTree& tree, std::uint64_t number) {
  const std::string top = fmt::format("/maps{}", number);
  write_tree(on.disk, top, tree);
  bundle::Built built = must(bundle::build_version(on.disk.outside(), top, {.segment_groups = 3}));
  for (std::uint32_t i = 0; i < built.index.segments.size(); ++i) {
    Bytes blob;
    bundle::append_frame(blob, *must(bundle::read_segment(on.disk.outside(), top, built.index, i)));
    built.index.segments[i].blob = bundle::BlobRef::of(blob, built.index.hashing());
  }
  ++built.index.packer;
  built.head.name = "maps";
  built.head.number = number;
  built.head.root = must(bundle::make_pages(built.index));
  const auto head = must(bundle::SignedHead::sign(built.head, Content::publisher_key()));
  must(records::record_publication(on.disk.outside(), on.config.state, on.config.publisher, head, built.index, top));
}

TEST(AnotherZstd, AVersionAndItsUpdateSpreadAsPlainBytesAndNobodyIsBlamed) {
  Scenario scenario = flat_fleet(1, 3, 2, 0.01);
  scenario.payloads = true;
  Simulation fleet(scenario);
  Witness witness;
  for (Host& host : fleet.hosts()) host.taps.push_back(&witness);
  ASSERT_TRUE(fleet.prime() && fleet.finish());

  Random random(1);
  FileTree tree = make_tree({.bytes = 1'000'000, .files = 1, .compressible_percent = 100}, random);
  for (std::uint64_t number = 1; number <= 2; ++number) {
    publish_packed_elsewhere(storage_of(fleet.host(0)), tree, number);
    // Well before a peer would give up waiting for lists of chunks, which no holder can make.
    ASSERT_TRUE(fleet.run_until(fleet.now() + 18s, [&] { return witness.completions == 4 * number; }));
    for (const std::uint32_t peer : {1, 2, 3})
      EXPECT_TRUE(read_tree(storage_of(fleet.host(peer)).disk, "/out/maps") == tree);
    tree.at("").bytes[500'000] ^= 1;
  }
  EXPECT_EQ(witness.culprits, 0);
}

}  // namespace
}  // namespace kestrel::sim
