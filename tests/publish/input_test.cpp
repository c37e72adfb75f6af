// What is signed is whole, durable and the operator's.
#include "store/records/state_folder.hpp"
#include "tests/publish/office.hpp"

namespace kestrel::publish {
namespace {

class Signed : public Office {
 protected:
  static Bytes log() { return {0x37, 0x7f, 0x06, 0x82, 1, 2, 3}; }
  [[nodiscard]] PublishRequest excluding(std::initializer_list<const char*> patterns) const {
    PublishRequest made = request();
    for (const char* pattern : patterns) made.build.exclusions.add(pattern);
    return made;
  }
};

TEST_F(Signed, NotAFileThatHasAWriter) {
  auto writer = must(disk.outside().open("/in/maps/north", disk::Access::write));
  EXPECT_THAT(publish(disk, request()), FailsWith("\"/in/maps/north\" open for writing"));
  EXPECT_THAT(publish(disk, request("/in/maps/north")), FailsWith("open for writing"));
  EXPECT_FALSE(disk.stat("/office"));
  EXPECT_TRUE(publish(disk, excluding({"north"})));
  writer = must(disk.outside().open("/in/maps/north", disk::Access::read));
  EXPECT_TRUE(publish(disk, request()));
}

TEST_F(Signed, NorOneThatIsWrittenAfterItsWritersWereLookedFor) {
  Input input = must(inspect_input(disk, "/in", {}));
  EXPECT_THAT(input.unproven, testing::IsEmpty());
  disk.edit("/in/stock.csv", 0, Bytes{0});
  EXPECT_THAT(publish(disk, request(), std::move(input)), FailsWith("stock.csv"));
}

TEST_F(Signed, ALeaseThatIsNotPermittedProvesNothing) {
  disk.options().leases = false;
  disk.advance_clock(1h);
  disk.edit("/in/stock.csv", 0, Bytes{0});
  const Input input = must(inspect_input(disk, "/in", {}));
  EXPECT_EQ(input.unproven.size(), 4);
  const auto written_s = static_cast<std::uint64_t>(must(disk.stat("/in/stock.csv")).modified_ns / 1'000'000'000);
  EXPECT_THAT(check_unproven_are_quiet(input, written_s + 299), FailsWith("stock.csv\" was written within"));
  EXPECT_THAT(check_unproven_are_quiet(input, written_s - 60), FailsWith("again in 360 s"));
  EXPECT_TRUE(check_unproven_are_quiet(input, written_s + 300));
}

TEST_F(Signed, NotADatabaseWithAnUnfoldedLogEvenIfTheLogIsLeftOut) {
  disk.put("/in/maps/north-wal", log());
  EXPECT_THAT(publish(disk, request()), FailsWith("north-wal"));
  EXPECT_THAT(publish(disk, request("/in/maps/north")), FailsWith("north-wal"));
  EXPECT_THAT(publish(disk, excluding({"*-wal"})), FailsWith("north-wal"));
  EXPECT_THAT(publish(disk, excluding({"north"})), FailsWith("has rows of it"));
  EXPECT_TRUE(publish(disk, excluding({"north*"})));
  disk.put("/in/maps/north-wal", {});
  disk.put("/in/maps/north-journal", as_bytes("Day 1: we drove north."));
  EXPECT_TRUE(publish(disk, request()));
}

TEST_F(Signed, NothingThatOverlapsAnOutputFolder) {
  must(publish(disk, request()));
  must(to_stick());
  must(from_stick());
  must(disk.make_link("/shortcut", "/out/kit"));
  for (const char* path : {"/out", "/out/kit", "/out/kit/maps/north", "/shortcut"}) {
    EXPECT_THAT(publish(disk, request(path, "other")), FailsWith("lies in the output folder \"/out\"")) << path;
  }
  must(disk.rename("/out", "/in/out"));
  EXPECT_THAT(publish(disk, request()), FailsWith("holds the output folder \"/in/out\""));
}

TEST_F(Signed, FilesOutliveAPowerCutWithTheFoldersThatLeadToThem) {
  for (const bool whole_syncs : {false, true}) {
    for (const int files : {3, 300}) {
      disk.restore({});
      disk.options().whole_syncs = whole_syncs;
      for (const char* folder : {"/srv", "/srv/new", "/srv/new/deep"}) must(disk.make_folder(folder));
      must(disk.make_link("/srv/new/latest", "deep/0"));
      for (int i = 0; i < files; ++i) {
        must(must(disk.open(fmt::format("/srv/new/deep/{}", i), disk::Access::create))->write(0, noise(700, i)));
      }
      must(publish(disk, request("/srv/new")));
      disk.cut_power(0);
      disk.restart();
      EXPECT_TRUE(verdict("/office").ok()) << files << " files, whole syncs: " << whole_syncs;
    }
  }
}

TEST_F(Signed, NothingIfTheFilesCannotBeSynced) {
  must(publish(disk, request("/in/maps")));
  const Input input = must(inspect_input(disk, "/in", {}));
  disk.options().sync_failure = 1;
  EXPECT_FALSE(sync_input(disk, input));
}

TEST_F(Signed, OneFileThatOthersMayNotReadMakesTheBundlePrivate) {
  EXPECT_FALSE(must(publish(disk, request())).head.is_private);
  must(must(disk.open("/in/stock.csv", disk::Access::write))->set_mode(0640));
  EXPECT_EQ(must(inspect_input(disk, "/in", {})).first_private, "/in/stock.csv");
  const Published second = must(publish(disk, request()));
  EXPECT_EQ(second.head.number, 2);
  EXPECT_TRUE(second.head.is_private);
}

TEST_F(Signed, PatternsLeaveOutNamesAtAnyDepthAndPathsFromTheTop) {
  for (const char* path : {"a.tmp", "x/a.tmp", "x/y/a.tmp", "x/y/keep", "y", "map [old]"}) {
    disk.put(disk::join("/tree", path), {});
  }
  const auto left_out = [&](const char* pattern) {
    bundle::ScanOptions options;
    options.exclusions.add(pattern);
    std::vector<std::string> paths;
    for (const auto& one : must(inspect_input(disk, "/tree", options)).scan.excluded) paths.push_back(one.path);
    return paths;
  };
  EXPECT_THAT(left_out("*.tmp"), ElementsAre("a.tmp", "x/a.tmp", "x/y/a.tmp"));
  EXPECT_THAT(left_out("**/a.tmp"), ElementsAre("a.tmp", "x/a.tmp", "x/y/a.tmp"));
  EXPECT_THAT(left_out("x/**/*.tmp"), ElementsAre("x/a.tmp", "x/y/a.tmp"));
  EXPECT_THAT(left_out("x/*.tmp"), ElementsAre("x/a.tmp"));
  EXPECT_THAT(left_out("y"), ElementsAre("y", "x/y"));
  EXPECT_THAT(left_out("y/"), ElementsAre("x/y"));
  EXPECT_THAT(left_out("/y"), ElementsAre("y"));
  EXPECT_THAT(left_out("./y"), ElementsAre("y"));
  EXPECT_THAT(left_out("map [old]"), ElementsAre("map [old]"));
}

TEST_F(Signed, AKeyThatIsLeftOutDoesNotStopIt) {
  disk.put("/in/keys/publisher.key", as_bytes(to_hex(key)));
  PublishRequest careful = excluding({"keys"});
  careful.secrets = {"/in/keys/publisher.key"};
  EXPECT_EQ(must(publish(disk, careful)).files, 4);
}

TEST_F(Signed, ADrivesLostAndFoundIsLeftOutUnlessItHoldsSomething) {
  must(disk.make_folder("/in/lost+found"));
  EXPECT_THAT(must(publish(disk, request())).changes.added, testing::Not(testing::Contains("lost+found")));
  disk.put("/in/lost+found/umbrellas.txt", {});
  EXPECT_THAT(must(publish(disk, request())).changes.added, ElementsAre("lost+found/umbrellas.txt"));
}

}  // namespace
}  // namespace kestrel::publish
