#include "core/disk/files.hpp"
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

using disk::Access;

// Keeps the letter case that a name was made with, and ignores it when looking one up.
class CaseBlindDisk final : public disk::FileSystem {
 public:
  explicit CaseBlindDisk(disk::FileSystem& inner) : inner_(inner) {}

  Result<std::unique_ptr<disk::File>> open(const std::string& path, Access access) override {
    return inner_.open(found(path), access);
  }
  Result<std::unique_ptr<disk::File>> open_beneath(const std::string& folder, const std::string& relative,
                                                   Access access) override {
    return open(disk::join(folder, relative), access);
  }
  Result<disk::Stat> stat(const std::string& path) override { return inner_.stat(found(path)); }
  Result<std::string> resolve(const std::string& path) override { return inner_.resolve(found(path)); }
  Result<std::vector<disk::Entry>> list(const std::string& folder) override { return inner_.list(found(folder)); }
  Result<std::string> read_link(const std::string& path) override { return inner_.read_link(found(path)); }
  Status make_folder(const std::string& path) override { return inner_.make_folder(found(path)); }
  Status make_link(const std::string& path, const std::string& to) override {
    return inner_.make_link(found(path), to);
  }
  Status remove(const std::string& path) override { return inner_.remove(found(path)); }
  Status rename(const std::string& from, const std::string& to) override {
    return inner_.rename(found(from), found(to));
  }
  Status exchange(const std::string& a, const std::string& b) override { return inner_.exchange(found(a), found(b)); }
  Status sync_folder(const std::string& folder) override { return inner_.sync_folder(found(folder)); }
  Status sync_all(const std::string& folder) override { return inner_.sync_all(found(folder)); }
  Result<disk::Space> space(const std::string& folder) override { return inner_.space(found(folder)); }
  std::vector<Result<disk::ReadBack>> read_medium(std::span<const disk::Range> ranges) override {
    return inner_.read_medium(ranges);
  }

 private:
  std::string found(const std::string& path) {
    if (path == "/") return path;
    const std::string folder = found(disk::parent_of(path)), name = disk::name_of(path);
    const auto lower = [](unsigned char letter) { return std::tolower(letter); };
    for (const disk::Entry& entry : inner_.list(folder).value_or(std::vector<disk::Entry>{})) {
      if (std::ranges::equal(entry.name, name, {}, lower, lower)) return disk::join(folder, entry.name);
    }
    return disk::join(folder, name);
  }

  disk::FileSystem& inner_;
};

TEST(LetterCase, NamesThatTheFileSystemWouldMergeAreRefusedUpFront) {
  for (const auto& [first, second] : {std::pair{"README", "readme"}, {"Docs/a", "docs/b"}}) {
    const Release release = Release::make({{first, noise(100, 1)}, {second, noise(100, 1)}});
    Peer peer;
    CaseBlindDisk blind(peer.disk);
    peer.through = &blind;
    peer.offer(release);
    must(peer.start());
    EXPECT_FALSE(peer.complete(release, 30s));
    EXPECT_THAT(peer.blocked.value().message, testing::HasSubstr(std::string(second, 4)));
    EXPECT_EQ(peer.puts, 0);
    EXPECT_THAT(list_tree(peer.disk, "/out/maps"), testing::IsEmpty());
  }
}

TEST(LetterCase, AWithdrawalLeavesTheBundleWhoseNameDiffersOnlyInCase) {
  const Release live = Release::make(folder_v1().files, 1, "Maps"), end = Release::withdrawal(2);
  Peer peer;
  CaseBlindDisk blind(peer.disk);
  peer.through = &blind;
  peer.offer(live);
  must(peer.start());
  ASSERT_TRUE(peer.complete(live));
  const std::size_t puts = peer.puts;
  peer.offer(end);
  ASSERT_TRUE(peer.complete(end));
  EXPECT_EQ(list_tree(peer.disk, "/out/Maps"), live.listing);
  EXPECT_EQ(peer.puts, puts);
}

TEST(LetterCase, OtherBundlesInstallThere) {
  const Release release = Release::make({{"README", noise(100, 1)}, {"Docs/readme", noise(100, 2)}});
  Peer peer;
  CaseBlindDisk blind(peer.disk);
  peer.through = &blind;
  peer.offer(release);
  must(peer.start());
  EXPECT_TRUE(peer.complete(release));
}

}  // namespace
}  // namespace kestrel::store
