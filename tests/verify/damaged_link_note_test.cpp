// On a drive that cannot exchange two names, the note about a bundle's link may decay or go like any other file.
#include "tests/publish/office.hpp"

namespace kestrel::verify {
namespace {

using testing::IsEmpty;

class DamagedLinkNote : public Office {
 protected:
  void deliver() {
    must(publish::publish(disk, request("/in", "kit")));
    must(to_stick());
    must(all_of(sticks::import_bundles(disk, {.from = "/stick", .state = "/state", .out = "/out", .fleet = fleet()})));
  }

  void expect_no_blame_after(const std::function<void(const std::string&)>& harm) {
    disk.options().exchanges = false;
    deliver();
    harm("/out/_link.kit@");
    EXPECT_THAT(lines(verdict("/state").differences), IsEmpty());
    EXPECT_TRUE(verdict("/state").ok());
    disk.put("/in/stock.csv", bundle::records(400'000, 3));
    deliver();
    EXPECT_TRUE(verdict("/state").ok());
    disk.flip("/out/kit/bin/setup", 3);
    EXPECT_THAT(lines(verdict("/state").differences), ElementsAre("differs /out/kit/bin/setup"));
  }
};

TEST_F(DamagedLinkNote, MakesVerifyBlameNoSoundFile) {
  expect_no_blame_after([&](const std::string& note) { disk.flip(note, 30); });
}

TEST_F(DamagedLinkNote, NorDoesOneThatHasGone) {
  expect_no_blame_after([&](const std::string& note) { must(disk.outside().remove(note)); });
}

TEST_F(DamagedLinkNote, OnFatIsAProblemAndBlamesNoFile) {
  must(disk::remove_tree(disk.outside(), "/in"));
  for (const char* name : {"/in/a", "/in/b"}) disk.put(name, bundle::records(400'000, name[4]));
  disk.options().lack_links();
  disk.options().modes = false;
  deliver();
  disk.flip("/out/_link.kit@", 30);
  EXPECT_THAT(lines(verdict("/state").differences), IsEmpty());
  EXPECT_FALSE(verdict("/state").ok());
  deliver();
  EXPECT_TRUE(verdict("/state").ok());
}

}  // namespace
}  // namespace kestrel::verify
