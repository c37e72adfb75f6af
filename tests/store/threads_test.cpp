// Trees that are large enough for the store to link, survey and read them back on several threads.
#include <thread>

#include "store/paths.hpp"
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

void on_threads(std::size_t count, const std::function<void(std::size_t)>& task) {
  constexpr std::size_t kThreads = 3;
  std::array<std::jthread, kThreads> threads;
  for (std::size_t first = 0; first < kThreads; ++first) {
    threads.at(first) = std::jthread([&, first] {
      for (std::size_t i = first; i < count; i += kThreads) task(count - 1 - i);
    });
  }
}

Release tiles(std::uint64_t number) {
  Files files;
  for (std::uint64_t i = 0; i < 1300; ++i) files[fmt::format("{}/{}", i / 100, i)] = noise(500 + i, i);
  files["large"] = noise(24'000'000, 1);
  files["5/555"][0] ^= number;
  return Release::make(files, number);
}

TEST(Threads, AnUpdateFindsAllThatIsWrongInEitherTreeAndLosesNoWrite) {
  const Release first = tiles(1), second = tiles(2);
  Peer peer;
  peer.config.parallel = on_threads;
  peer.offer(first);
  must(peer.start());
  ASSERT_TRUE(peer.complete(first, 300s));

  peer.disk.flip("/out/maps/large", 20'000'000);
  peer.disk.edit("/out/maps/2/222", 0, as_bytes("forged"), true);
  peer.disk.put("/out/maps/3/333-wal", as_bytes("rows"));
  const std::string staged = paths::staged("/out", second.head);
  std::unique_ptr<disk::File> writer;
  peer.between_steps = [&] {
    if (writer || !peer.disk.get(staged + "/9/999")) return;
    writer = must(peer.disk.outside().open("/out/maps/9/999", disk::Access::write));
    must(peer.disk.outside().rename(staged + "/8", "/elsewhere"));
    must(peer.disk.outside().make_link(staged + "/8", "/elsewhere"));
  };
  peer.offer(second);
  ASSERT_TRUE(peer.complete(second));
  peer.between_steps = {};
  ASSERT_TRUE(writer);
  must(writer->write(0, as_bytes("late")));
  writer.reset();
  peer.leave_free(1 << 20);
  peer.run(8s);

  EXPECT_EQ(list_tree(peer.disk, "/out/maps"), second.listing);
  std::vector<std::string> kept;
  for (const std::string& path : peer.disk.files("/out/_aside")) kept.push_back(disk::name_of(path));
  EXPECT_THAT(kept, testing::UnorderedElementsAre("large", "222", "333", "333-wal", "999"));
}

}  // namespace
}  // namespace kestrel::store
