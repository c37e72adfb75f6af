// Random histories of one entry: changes by its owner and to the output folder, saves by programs, and versions.
#include "store/permit.hpp"

#include <gtest/gtest.h>

#include <set>

#include "base/random.hpp"

namespace kestrel::store {
namespace {

using disk::AccessRule;
using Kind = AccessRule::Kind;

constexpr std::array<std::uint32_t, 3> kGroups{100, 101, 102};  // the first is the peer's
constexpr std::uint32_t kUsers = 3, kPeople = kUsers << kGroups.size();

// Each person is a user in some of the groups.
using People = std::set<std::uint32_t>;
bool is_in(std::uint32_t person, std::uint32_t group) { return (person / kUsers >> (group - kGroups[0]) & 1) != 0; }

struct Inode {
  disk::Stat stat;
  disk::AccessList list;

  [[nodiscard]] bool is_folder() const { return stat.kind == disk::Kind::folder; }
  [[nodiscard]] std::uint32_t needed() const { return is_folder() ? 05 : 04; }

  // As posix_acl_permission and acl_permission_check in Linux.
  [[nodiscard]] bool lets_in(std::uint32_t person) const {
    const auto enough = [&](std::uint32_t bits) { return (bits & needed()) == needed(); };
    const std::uint32_t mask = stat.mode >> 3 & 07;
    if (list.empty() || mask == 0) return enough(is_in(person, stat.group) ? mask : stat.mode);
    bool named = false;
    for (const AccessRule& rule : list) {
      if (rule.kind == Kind::user && rule.id == person % kUsers) return enough(rule.bits & mask);
      if (rule.kind == Kind::user || !is_in(person, rule.kind == Kind::group ? rule.id : stat.group)) continue;
      if (enough(rule.bits & mask)) return true;
      named = true;
    }
    return !named && enough(stat.mode);
  }

  [[nodiscard]] People readers() const {
    People people;
    for (std::uint32_t person = 0; person < kPeople; ++person) {
      if (lets_in(person)) people.insert(person);
    }
    return people;
  }
};

void set_rule(disk::AccessList& list, const AccessRule& rule) {
  std::erase_if(list, [&](const AccessRule& it) { return it.kind == rule.kind && it.id == rule.id; });
  list.push_back(rule);
  std::ranges::sort(list, {}, [](const AccessRule& it) { return std::pair(it.kind, it.id); });
}

class History {
 public:
  explicit History(std::uint64_t seed) : random_(seed), story_(fmt::format("seed {}", seed)) {
    inode_.stat.kind = random_.chance(0.5) ? disk::Kind::folder : disk::Kind::file;
    for (auto changes = random_.below(4); changes > 0; --changes) change_output_folder();
    write(random_.chance(0.3));
  }

  Random& random() { return random_; }
  [[nodiscard]] People readers() const { return inode_.readers(); }
  [[nodiscard]] bool is_private() const { return then_.kind == Heritage::Kind::reserved; }
  // Linux skips a list whose mask is empty. The next version's denials take effect.
  [[nodiscard]] bool is_list_heeded() const { return inode_.list.empty() || (inode_.stat.mode & 070) != 0; }

  // A denial of the output folder's that the owner has taken off the entry comes back.
  [[nodiscard]] bool has_kept(const People& before) const {
    return std::ranges::all_of(before, [&](std::uint32_t person) {
      return inode_.lets_in(person) || std::ranges::any_of(now_.rules, [&](const AccessRule& rule) {
               return rule.bits == 0 && (rule.kind == Kind::user ? rule.id == person % kUsers : is_in(person, rule.id));
             });
    });
  }
  [[nodiscard]] const std::string& story() const { return story_; }

  void look() {
    tell("seen");
    wish_ = learn(wish_, Permit::shown(inode_.stat, inode_.list), author_, then_, now_);
  }

  void install(bool is_private) {
    look();
    write(is_private);
  }

  void change_output_folder() {
    const auto choice = random_.below(5);
    if (choice == 0) now_.group = random_.chance(0.3) ? std::nullopt : std::optional(any_group());
    if (choice == 1) now_.closed = std::array{0U, 05U, 055U}.at(random_.below(3));
    if (choice == 2) now_.rules.clear();
    if (choice >= 3) set_rule(now_.rules, any_rule(random_.chance(0.6) ? 05 : 0));
  }

  // By chmod, chgrp or setfacl.
  void change_entry() { change_entry(random_.below(6)); }
  void close_entry() { change_entry(std::array{0U, 3U, 5U}.at(random_.below(3))); }
  void change_entry(std::uint64_t choice) {
    const std::uint32_t all = inode_.needed();
    if (choice == 0) inode_.stat.mode &= ~std::array{05U, 050U, 055U}.at(random_.below(3));
    if (choice == 1) inode_.stat.group = any_group();
    if (choice == 2 && !inode_.list.empty()) {
      const auto rule = inode_.list.begin() + static_cast<std::ptrdiff_t>(random_.below(inode_.list.size()));
      if (rule->kind != Kind::own_group && rule->bits != 0) inode_.list.erase(rule);
    }
    if (choice < 3) return;
    if (inode_.list.empty()) inode_.list = {{Kind::own_group, UINT32_MAX, inode_.stat.mode >> 3 & 07}};
    set_rule(inode_.list, choice == 3 ? AccessRule{Kind::own_group, UINT32_MAX, 0} : any_rule(choice == 4 ? all : 0));
    inode_.stat.mode &= ~070U;
    for (const AccessRule& rule : inode_.list) inode_.stat.mode |= rule.bits << 3;
  }

  // A program puts a file in its place that anybody may read.
  void save_over() {
    if (inode_.is_folder()) return;
    look();
    author_ = random_.chance(0.5) ? Author::program : Author::other_user;
    inode_ = {{.kind = disk::Kind::file, .mode = 0644, .group = then_.group.value_or(kGroups[0])}, then_.rules};
    if (!inode_.list.empty()) set_rule(inode_.list, {Kind::own_group, UINT32_MAX, 05});
  }

 private:
  void write(bool is_private) {
    then_ = now_;
    then_.kind = is_private ? Heritage::Kind::reserved : Heritage::Kind::open;
    const Permit permit = Permit::given(then_, wish_, inode_.is_folder());
    auto [mode, list] = permit.written();
    inode_.stat.mode = mode & (inode_.is_folder() ? 0755 : 0444);
    inode_.stat.group = permit.group;
    inode_.list = std::move(list);
    author_ = Author::peer;
    tell(is_private ? "private" : "public");
  }
  void tell(std::string_view what) {
    story_ += fmt::format("\n{} {:o} {}", what, inode_.stat.mode, inode_.stat.group);
    for (const AccessRule& rule : inode_.list) {
      story_ += fmt::format(" {}:{}", rule.kind == Kind::own_group ? "own" : std::to_string(rule.id), rule.bits);
    }
  }
  std::uint32_t any_group() { return kGroups.at(random_.below(kGroups.size())); }
  AccessRule any_rule(std::uint32_t bits) {
    if (random_.chance(0.5)) return {Kind::group, any_group(), bits};
    return {Kind::user, static_cast<std::uint32_t>(random_.below(kUsers)), bits};
  }

  Random random_;
  Heritage now_{.peer_group = kGroups[0]}, then_;
  Inode inode_;
  Author author_ = Author::peer;
  Wish wish_;
  std::string story_;
};

constexpr std::uint64_t kSeeds = 20'000;

// The peer may look at any moment, or not at all.
void owner_acts(History& history) {
  for (auto changes = history.random().below(4); changes > 0; --changes) {
    history.change_entry();
    while (history.random().chance(0.4)) history.look();
  }
}

TEST(Permit, TheNextVersionOfTheSameKindHasTheSameReaders) {
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed) {
    History history(seed);
    for (int round = 0; round < 4; ++round) {
      owner_acts(history);
      for (int version = 0; version < 2; ++version) {
        const People before = history.readers();
        const bool exact = history.is_list_heeded();
        history.install(history.is_private());
        ASSERT_TRUE(std::ranges::includes(before, history.readers())) << history.story();
        ASSERT_TRUE(!exact || history.has_kept(before)) << history.story();
      }
      if (history.random().chance(0.5)) history.change_output_folder();
      history.install(history.random().chance(0.5));
    }
  }
}

TEST(Permit, VersionsOfTheOtherKindInBetweenChangeNothing) {
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed) {
    History history(seed);
    owner_acts(history);
    const bool is_private = history.is_private();
    history.install(is_private);
    const People before = history.readers();
    for (auto versions = 1 + history.random().below(2); versions > 0; --versions) history.install(!is_private);
    history.install(is_private);
    ASSERT_TRUE(std::ranges::includes(before, history.readers())) << history.story();
    ASSERT_TRUE(history.has_kept(before)) << history.story();
  }
}

TEST(Permit, ASaveByAProgramLetsNobodyIn) {
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed) {
    History history(seed);
    owner_acts(history);
    const People before = history.readers();
    history.save_over();
    history.install(history.is_private());
    ASSERT_TRUE(std::ranges::includes(before, history.readers())) << history.story();
  }
}

TEST(Permit, NoChangeToTheOutputFolderLetsInThoseWhomTheOwnerShutOut) {
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed) {
    History history(seed);
    People shut_out = history.readers();
    history.close_entry();
    std::erase_if(shut_out, [&](std::uint32_t person) { return history.readers().contains(person); });
    for (int round = 0; round < 4; ++round) {
      history.change_output_folder();
      history.install(history.random().chance(0.5));
      for (const std::uint32_t person : history.readers()) ASSERT_FALSE(shut_out.contains(person)) << history.story();
    }
  }
}

TEST(Permit, APrivateVersionTakesNoReadersFromTheOutputFolder) {
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed) {
    History history(seed);
    for (int round = 0; round < 6; ++round) {
      history.change_output_folder();
      history.install(history.random().chance(0.5));
      for (const std::uint32_t person : history.is_private() ? history.readers() : People{}) {
        ASSERT_TRUE(is_in(person, kGroups[0])) << history.story();
      }
    }
  }
}

}  // namespace
}  // namespace kestrel::store
