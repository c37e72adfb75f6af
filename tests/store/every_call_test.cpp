// A mishap at every call of a switch, an adoption, a withdrawal and a pruning, one run for each.
#include "core/disk/files.hpp"
#include "sim/top_of.hpp"
#include "tests/store/harness.hpp"
#include "tests/store/user.hpp"

namespace kestrel::store {
namespace {

using testing::IsEmpty;
using Way = User::Way;

constexpr std::uint64_t kDraws = 4;  // of what a power cut keeps: nothing, and three random halves
constexpr int kLastLookCalls = 12;   // nobody can report on a write that comes after its last look at the tree
#ifdef NDEBUG
constexpr std::uint64_t kStride = 1;
#else
constexpr std::uint64_t kStride = 23;  // sanitizers make each run many times dearer
#endif

enum class Job {
  first_install,
  takeover,  // a first install, where a user's own copy has the name
  update,
  repair,
  adoption,  // of a tree that the peer installed under the name itself, and then an update
  pruning,   // of the two trees that a third version leaves behind
  withdrawal,
  withdrawal_of_work,  // a user has changed the tree
  withdrawal_before_adoption,
};
enum class Disk { with_links, no_exchange, no_links };
enum class Mishap {
  power_cut,
  kill,
  failure,
  failure_then_cut,
  // The rest are a user's.
  commit,
  lingering_commit,
  append,
  save,
  write_then_cut,
  write_by_real_path,  // of the tree that was shown before the job
};

struct Scene {
  Job job;
  bool lone;
  Disk disk;
};

std::string name_of(const Scene& scene) {
  constexpr std::array kJobs{"FirstInstall", "Takeover",         "Update",
                             "Repair",       "Adoption",         "Pruning",
                             "Withdrawal",   "WithdrawalOfWork", "WithdrawalBeforeAdoption"};
  constexpr std::array kDisks{"WithLinks", "WithNoExchange", "WithNoLinks"};
  return fmt::format("{}Of{}{}", kJobs.at(static_cast<int>(scene.job)), scene.lone ? "AFile" : "AFolder",
                     kDisks.at(static_cast<int>(scene.disk)));
}

void PrintTo(const Scene& scene, std::ostream* out) {
  *out << name_of(scene);
}  // NOLINT(readability-identifier-naming)

std::vector<Scene> all_scenes() {
  std::vector<Scene> scenes;
  for (int number = 0; number <= static_cast<int>(Job::withdrawal_before_adoption); ++number) {
    const auto job = static_cast<Job>(number);
    for (const Disk disk : {Disk::with_links, Disk::no_exchange, Disk::no_links}) {
      for (const bool lone : {false, true}) scenes.push_back({job, lone, disk});
    }
  }
  return scenes;
}

// Each version has a database of its own. A folder also has a file that all versions share.
const Release& version(bool lone, std::uint64_t number) {
  static const auto releases = [] {
    std::map<std::pair<bool, std::uint64_t>, Release> made;
    for (std::uint64_t each = 1; each <= 3; ++each) {
      made.emplace(std::pair(true, each), Release::make_bare({{"", database(each, 1024)}}, each));
      made.emplace(std::pair(false, each),
                   Release::make_bare({{"doses.db", database(each, 1024)}, {"tiles/shared", noise(90, 1)}}, each));
    }
    return made;
  }();
  return releases.at({lone, number});
}

const Release& last_head() {
  static const Release release = Release::withdrawal(3);
  return release;
}

// Whether a user's write changes nothing for a call on this path, so that it may as well come after that call.
bool is_out_of_reach(const std::string& path) {
  return (path.starts_with("/state") && !path.starts_with("/state/links")) ||
         (path.starts_with("/out/.kestrel") && !path.ends_with("shared"));
}

// One machine, through one scene and one mishap.
class Trial {
 public:
  Trial(const Scene& scene, std::uint64_t seed) : scene_(scene), seed_(seed), peer_(seed), user_(peer_.disk) {
    prepare();
  }
  Trial(const Trial&) = delete;
  Trial& operator=(const Trial&) = delete;
  ~Trial() { disk().before_each_call({}); }

  // Returns false if `place` lies past the end of the job.
  bool survive(Mishap mishap, std::uint64_t place) {
    const std::uint64_t first_change = disk().counts().changes;
    std::uint64_t calls = 0;
    bool struck = false;
    std::optional<testing::ScopedTrace> trace;
    disk().before_each_call([&](const std::string& path) {
      if (struck) return keep_watch();
      const bool of_user = mishap >= Mishap::commit;
      if (of_user && is_out_of_reach(path)) return;
      if ((of_user ? calls++ : disk().counts().changes - first_change) < place) return;
      struck = true;
      trace.emplace(__FILE__, __LINE__, "before a call on " + path);
      strike(mishap);
    });
    do_job();
    if (struck) recover(mishap);
    disk().before_each_call({});
    if (struck && !testing::Test::HasFailure()) judge();
    if (!struck) expect_job_done();
    return struck;
  }

 private:
  sim::MemoryDisk& disk() { return peer_.disk; }
  [[nodiscard]] bool withdraws() const { return scene_.job >= Job::withdrawal; }
  std::string name() { return sim::name_at(disk(), "/out/maps"); }
  std::string database_path() { return scene_.lone ? name() : name() + "/doses.db"; }
  std::string plain_path() { return scene_.lone ? name() : name() + "/tiles/shared"; }

  void prepare() {
    using enum Job;
    const Job job = scene_.job;
    sim::MemoryDisk::Options options;
    options.exchanges = options.whole_syncs = scene_.disk == Disk::with_links;
    options.loses_names = true;
    if (scene_.disk == Disk::no_links) options.lack_links();
    disk().options() = options;

    const std::uint64_t installed = job <= takeover ? 0 : job == pruning || job == Job::withdrawal ? 2 : 1;
    peer_.config.publish_poll = 1min;
    must(peer_.start());
    for (std::uint64_t number = 1; number <= installed; ++number) {
      peer_.offer(version(scene_.lone, number));
      EXPECT_TRUE(peer_.complete(version(scene_.lone, number)));
      peer_.run(1s);
      if (job == pruning && number == 1) user_.begin(Way::commit, database_path());
    }
    if (job == adoption || job == withdrawal_before_adoption) make_real(peer_, version(scene_.lone, 1));
    if (job == takeover) version(scene_.lone, 2).put(disk(), "/out/maps");
    if (job != first_install && job != pruning && job != Job::withdrawal) user_.begin(Way::commit, database_path());
    if (!scene_.lone && job != first_install && job != Job::withdrawal) {
      user_.begin(Way::save, name() + "/notes");
      peer_.tolerated = {"notes"};
    }
    goal_ = withdraws() ? &last_head() : &version(scene_.lone, job == repair ? 1 : installed + 1);
    before_ = shown();
    first_database_ = disk().outside().resolve(database_path()).value_or(database_path());
    completions_ = peer_.completions;
  }

  void do_job() {
    if (scene_.job != Job::repair) peer_.offer(*goal_);
    if ((scene_.job == Job::adoption || scene_.job == Job::withdrawal_before_adoption) && !peer_.start()) {
      if (!disk().running()) return;
      must(peer_.start());
    }
    peer_.run(scene_.job == Job::repair ? 4s : 3s);
    if (scene_.job != Job::pruning) return;
    peer_.leave_free(1 << 20);
    peer_.run(3s);
  }

  void strike(Mishap mishap) {
    had_all_bytes_ = scene_.job != Job::repair && peer_.progress(*goal_).decoded_bytes == goal_->bytes();
    note_homes();
    if (mishap == Mishap::power_cut) disk().cut_power(seed_ % kDraws == 0 ? 0 : 0.5);
    if (mishap == Mishap::kill) disk().kill();
    if (mishap == Mishap::failure || mishap == Mishap::failure_then_cut) disk().fail_after(0);
    if (mishap < Mishap::commit) return keep_watch();

    Way way = mishap == Mishap::save ? Way::save : mishap == Mishap::append ? Way::append : Way::commit;
    if (mishap == Mishap::write_then_cut) {
      Random random(seed_);
      way = static_cast<Way>(random.below(3));
      disk().cut_power_after(random.below(12));
    }
    std::string path = way == Way::commit ? database_path() : plain_path();
    if (mishap == Mishap::write_by_real_path) {
      way = seed_ % 2 == 0 ? Way::append : Way::save;
      path = first_database_;
      saved_in_old_tree_ = way == Way::save;
    }
    user_.begin(way, path, mishap == Mishap::lingering_commit);
    after_users_write();
  }

  void after_users_write() {
    had_all_bytes_ = false;
    peer_.meddled = user_wrote_ = true;
    calls_since_write_ = 0;
    placed_.clear();
    note_homes();
  }

  void recover(Mishap mishap) {
    if (mishap == Mishap::failure_then_cut || mishap == Mishap::write_then_cut) disk().cut_power();
    if (!disk().running() && !user_wrote_ && peer_.completions > completions_) expect_goal();
    if (mishap == Mishap::kill) {  // and the power goes in the midst of the recovery
      restart();
      disk().cut_power_after(seed_ % 11);
      peer_.run(1s);
    }
    if (!disk().running() || mishap == Mishap::kill) restart();
    user_.finish();
    follow_advice();
    if (mishap == Mishap::lingering_commit) after_users_write();
    peer_.leave_free(1 << 20);
    peer_.run(8s);
    if (!withdraws() || (scene_.job == Job::withdrawal && !user_wrote_)) {
      EXPECT_TRUE(peer_.complete(*goal_, 30s)) << peer_.blocked.value_or(Error{}).message;
    }
    peer_.run(mishap == Mishap::failure || mishap == Mishap::write_by_real_path ? 15s : 3s);
    EXPECT_THAT(peer_.scraps(), IsEmpty()) << "before a restart";
    if (mishap < Mishap::commit && scene_.job != Job::repair) {
      EXPECT_THAT(peer_.discards, IsEmpty());
    }
  }

  // A file that was saved over a link outside the output folder stays there, and blocks the bundle.
  void follow_advice() {
    disk::FileSystem& outside = disk().outside();
    if (outside.stat("/state/links/maps").value_or(disk::Stat{}).kind != disk::Kind::file) return;
    peer_.run(8s);
    must(outside.rename("/state/links/maps", "/out/maps"));
    for (const char* folder : {"/out", "/state/links"}) must(outside.sync_folder(folder));
    after_users_write();
  }

  void restart() {
    last_change_ = UINT64_MAX;
    keep_watch();
    if (had_all_bytes_) peer_.puts_left = 0;
    must(peer_.start());
  }

  // ---- At every call from the mishap on ----

  void keep_watch() {
    if (++calls_since_write_ > kLastLookCalls) peer_.meddled = false;
    if (user_.carry_on()) after_users_write();
    if (std::exchange(last_change_, disk().counts().changes) == disk().counts().changes) return;
    if (testing::Test::HasFailure()) return;
    expect_one_version();
    note_homes();
  }

  // The signed files that programs find through OUT/NAME, as they were before the user wrote to them.
  Files shown() { return shown(name()); }
  Files shown(const std::string& top) {
    Files found;
    for (const auto& [relative, bytes] : version(scene_.lone, 1).files) {
      const Bytes there = User::without_marks(disk().get(disk::join(top, relative)).value_or(Bytes{}));
      if (!there.empty()) found[relative] = there;
    }
    return found;
  }

  // The switch of a folder with a database takes the name away, but only while a link says where it is to lead again.
  bool has_way_back() {
    if (scene_.lone || disk().outside().resolve(name())) return false;
    const Bytes note = disk().get("/out/_link.maps@").value_or(Bytes{});
    for (const std::string& home : homes_in(disk(), "/out")) {
      if (as_text(note).find(disk::name_of(home)) != std::string::npos) return is_one_version(shown(home + "/maps"));
    }
    return std::ranges::any_of(must(disk().outside().list("/out/.kestrel")), [&](const disk::Entry& entry) {
      const auto text = disk().outside().read_link("/out/.kestrel/" + entry.name);
      return entry.name.ends_with(".back") && text && is_one_version(shown("/out/" + *text));
    });
  }

  [[nodiscard]] bool is_one_version(const Files& found) const { return found == before_ || found == goal_->files; }

  void expect_one_version() {
    const Files found = shown();
    if (is_one_version(found) || has_way_back()) return;
    // Without an exchange it takes two renames to replace anything but a link.
    const bool is_real = scene_.job == Job::takeover || scene_.job == Job::adoption;
    const bool may_be_missing = scene_.disk != Disk::with_links && (is_real || (scene_.lone && user_wrote_));
    // A program that finds the name free may have made a file of its own.
    EXPECT_TRUE(found.empty() && may_be_missing) << "OUT/NAME is not one whole version";
  }

  void note_homes() {
    for (const std::string& path : disk().files("/out/_versions")) {
      const Bytes bytes = *disk().get(path);
      const auto first = placed_.try_emplace(must(disk().outside().stat(path)).inode, bytes).first;
      EXPECT_TRUE(first->second == bytes) << path << " has been written";
    }
  }

  // ---- In the end ----

  // Or some of its calls would have had no mishap.
  void expect_job_done() {
    EXPECT_TRUE(shown() == goal_->files);
    if (scene_.job >= Job::pruning) {
      EXPECT_THAT(peer_.scraps(), IsEmpty());
    }
  }

  void expect_goal() {
    EXPECT_TRUE(shown() == goal_->files) << "a power cut took a Completed back";
    if (withdraws()) {
      EXPECT_THAT(disk().files("/out/_versions"), IsEmpty()) << "a power cut brought withdrawn files back";
    }
  }

  void expect_no_loss() { EXPECT_EQ(user_.find_loss("/out"), std::nullopt); }

  void judge() {
    expect_no_loss();  // the power cut could undo a removal
    disk().cut_power(0);
    expect_no_loss();
    must(peer_.start());
    peer_.run(4s);
    expect_no_loss();
    EXPECT_THAT(peer_.scraps(), IsEmpty());
    for (const std::string& path : peer_.kept()) {
      const Bytes bytes = disk().get(path).value();
      // The power cut may bring back a file that was being deleted, and it cannot go back to a name that is taken.
      const bool is_locked_out = saved_in_old_tree_ && path.find(".going.") != std::string::npos;
      EXPECT_TRUE(User::without_marks(bytes) != bytes || is_locked_out) << path << " is kept, and is unchanged";
      must(disk().outside().remove(path));
    }
    if (withdraws() && disk().get("/out/maps")) {
      EXPECT_FALSE(peer_.complete(*goal_, 0s)) << "a user has saved a file under the name";
      for (const char* path : {"/out/maps", "/out/maps-wal"}) std::ignore = disk().outside().remove(path);
    }
    EXPECT_TRUE(peer_.complete(*goal_, 30s));
    must(peer_.start());  // which removes the folders that the user has emptied
    peer_.run(3s);
    EXPECT_TRUE(shown() == goal_->files);
    EXPECT_THAT(peer_.scraps(), IsEmpty());
    EXPECT_THAT(homes_in(disk(), "/out"), testing::SizeIs(withdraws() ? 0 : 1));
  }

  Scene scene_;
  std::uint64_t seed_;
  Peer peer_;
  User user_;
  const Release* goal_ = nullptr;
  Files before_;
  std::string first_database_;
  std::size_t completions_ = 0;
  bool had_all_bytes_ = false, user_wrote_ = false;
  bool saved_in_old_tree_ = false;
  int calls_since_write_ = 0;
  std::uint64_t last_change_ = UINT64_MAX;
  std::map<std::uint64_t, Bytes> placed_;  // by inode: the files that have been in _versions
};

class EveryCall : public testing::TestWithParam<Scene> {
 protected:
  static void sweep(Mishap mishap, std::uint64_t draws = 1) {
    std::uint64_t seed = Random::mix(name_of(GetParam()).size()) % kStride;
    for (; !HasFailure(); seed += kStride) {
      SCOPED_TRACE(fmt::format("at place {}, with seed {}", seed / draws, seed));
      Trial trial(GetParam(), seed);
      if (!trial.survive(mishap, seed / draws)) break;
    }
    EXPECT_TRUE(HasFailure() || seed / draws > 15);
  }
};

TEST_P(EveryCall, PowerCut) { sweep(Mishap::power_cut, kDraws); }
TEST_P(EveryCall, Kill) { sweep(Mishap::kill); }
TEST_P(EveryCall, Failure) { sweep(Mishap::failure); }
TEST_P(EveryCall, FailureAndThenAPowerCut) { sweep(Mishap::failure_then_cut); }
TEST_P(EveryCall, Commit) { sweep(Mishap::commit); }
TEST_P(EveryCall, CommitsOfAProgramThatStaysOpen) { sweep(Mishap::lingering_commit); }
TEST_P(EveryCall, WriteAndThenAPowerCut) { sweep(Mishap::write_then_cut); }
TEST_P(EveryCall, WriteByTheRealPath) { sweep(Mishap::write_by_real_path, 2); }
TEST_P(EveryCall, Append) { sweep(Mishap::append); }
TEST_P(EveryCall, Save) { sweep(Mishap::save); }

INSTANTIATE_TEST_SUITE_P(Store, EveryCall, testing::ValuesIn(all_scenes()),
                         [](const auto& test) { return name_of(test.param); });

}  // namespace
}  // namespace kestrel::store
