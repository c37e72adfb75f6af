// An update's index travels as edits of the last one.
#include "bundle/patch/index_edits.hpp"

#include "bundle/pages.hpp"
#include "store/records/state_folder.hpp"
#include "tests/publish/office.hpp"

namespace kestrel::publish {
namespace {

class IndexEdits : public Office {
 protected:
  bundle::Pages publish_pages() {
    head = publish_with_snapshot().signed_head;
    return must(records::read_index(disk, "/office", head.value())).pages;
  }
  std::optional<bundle::SignedHead> head;
};

TEST_F(IndexEdits, MakeEveryOtherPageAndNothingWithoutTheirBase) {
  for (int file = 0; file < 3000; ++file) disk.put("/in/many/" + to_hex(noise(24, file)), noise(100, file));
  disk.put("/in/twin", bundle::inserted(noise(500'000, 1), 0, Bytes{1}));
  const bundle::Pages first = publish_pages();
  disk.edit("/in/maps/north", 1000, noise(2, 9));
  disk.put("/in/many/8", noise(100, 9));
  const bundle::Pages second = publish_pages();
  const bundle::Head& update = *head.value();
  ASSERT_TRUE(update.duplicates);
  const bundle::BlobRef edits = update.edits.value().page;
  EXPECT_LT(edits.bytes, 1000);

  EXPECT_TRUE(patch::has_base_of_edits(update, first));
  bundle::Pages made = patch::apply_index_edits(*second.at(edits), first);
  made.emplace(edits, second.at(edits));
  EXPECT_EQ(must(bundle::load_index(update, made)).pages.size(), second.size());

  bundle::Pages damaged = first;
  damaged.erase(damaged.begin());
  EXPECT_THAT(patch::apply_index_edits(*second.at(edits), damaged), testing::IsEmpty());
}

}  // namespace
}  // namespace kestrel::publish
