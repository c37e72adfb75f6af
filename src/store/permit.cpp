#include "store/permit.hpp"

namespace kestrel::store {
namespace {

using disk::AccessList;
using disk::AccessRule;

constexpr std::uint32_t kSetGroupId = 02000, kOwner = 0700, kRunByOwner = 0100, kRead = 04, kReadAndSearch = 05;
constexpr std::uint32_t kGroup = Permit::kGroup, kOthers = Permit::kOthers;

auto whom(const AccessRule& rule) { return std::pair(rule.kind, rule.id); }
bool is_named(const AccessRule& rule) {
  return rule.kind == AccessRule::Kind::user || rule.kind == AccessRule::Kind::group;
}

const AccessRule* find(const AccessList& list, const AccessRule& rule) {
  const auto found = std::ranges::find(list, whom(rule), whom);
  return found == list.end() ? nullptr : &*found;
}

void drop(AccessList& list, const AccessRule& rule) {
  std::erase_if(list, [&](const AccessRule& it) { return whom(it) == whom(rule); });
}

// The system keeps rules by kind and ID.
void put(AccessList& list, const AccessRule& rule) {
  drop(list, rule);
  list.insert(std::ranges::lower_bound(list, whom(rule), {}, whom), rule);
}

// What rules mean to a file, or to a folder.
class Meaning {
 public:
  explicit Meaning(bool is_folder) : needed_(is_folder ? kReadAndSearch : kRead) {}
  [[nodiscard]] bool grants(const AccessRule& rule) const { return (rule.bits & needed_) == needed_; }
  [[nodiscard]] bool has(const AccessList& list, const AccessRule& rule) const {
    const AccessRule* found = find(list, rule);
    return found != nullptr && ((found->bits ^ rule.bits) & needed_) == 0;
  }
  // The system lets in a user who is in any one group that may read, so another group could undo such a rule.
  [[nodiscard]] bool denies_a_group(const AccessList& list) const {
    return std::ranges::any_of(list, [&](auto& it) { return it.kind == AccessRule::Kind::group && !grants(it); });
  }

 private:
  std::uint32_t needed_;
};

// Without named rules there is no mask, and the group's bits stand in its place.
void settle(Permit& permit) {
  if (!permit.rules.empty()) return;
  const std::uint32_t group = permit.open & permit.open >> 3 & kGroup;
  permit.open = group << 3 | group | (permit.open & kOthers);
}

class Learner {
 public:
  Learner(Wish& wish, const Permit& shown, Author author, const Heritage& then)
      : wish_(wish), shown_(shown), author_(author), then_(then), meaning_(shown.is_folder) {}

  [[nodiscard]] bool shuts_out() const {
    return wish_.closed != 0 || meaning_.denies_a_group(wish_.public_rules) ||
           meaning_.denies_a_group(wish_.private_rules);
  }

  void learn_group() {
    const bool by_chance = shown_.group == then_.peer_group || shown_.group == then_.group;
    if (shown_.group == given().group || author_ == Author::other_user || (author_ == Author::program && by_chance))
      return;
    wish_.group = shown_.group;
    if (!shuts_out()) release_group();
  }

  void learn_rules() {
    const AccessList expected = given().rules;
    for (const AccessRule& rule : expected) {
      if (find(shown_.rules, rule) != nullptr || !counts_removal(rule)) continue;
      forget(rule);
      if (meaning_.grants(rule) && then_.kind != Heritage::Kind::reserved && find(then_.rules, rule) != nullptr)
        drop(seal(), rule);
    }
    for (const AccessRule& rule : shown_.rules) {
      if (meaning_.has(expected, rule) || (author_ != Author::peer && meaning_.grants(rule))) continue;
      forget(rule);
      if (then_.kind != Heritage::Kind::reserved && meaning_.grants(rule) && meaning_.has(then_.rules, rule)) {
        put(seal(), rule);
      } else {
        put(then_.kind == Heritage::Kind::open ? wish_.public_rules : wish_.private_rules, rule);
      }
      narrowed_ = narrowed_ || meaning_.denies_a_group({rule});
    }
  }

  void learn_bits() {
    const std::uint32_t closed = given().open & ~shown_.open;
    if (author_ == Author::peer) wish_.closed &= ~shown_.open;
    wish_.closed |= closed;
    // A private version hides what the owner wants for others. It is no more than its group has.
    if (then_.kind != Heritage::Kind::open) wish_.closed |= (closed >> 3 | closed >> 6) & kOthers;
    narrowed_ = narrowed_ || closed != 0;
  }

  // Those whom the owner has shut out must not come back as another group, or by a new rule of the output folder.
  void fix_readers(bool did_shut_out) {
    if (narrowed_) wish_.group = given().group;
    if (shuts_out()) {
      std::erase_if(seal(), [&](const AccessRule& rule) { return !meaning_.has(then_.rules, rule); });
      return;
    }
    if (did_shut_out) release_group();
    const auto taken = [&](const AccessRule& rule) { return !meaning_.grants(rule) || find(seal(), rule) != nullptr; };
    if (wish_.inherits && std::ranges::all_of(then_.rules, taken)) wish_.inherits.reset();
  }

  void keep_closed(const Heritage& now) {
    wish_.closed |= then_.closed & ~now.closed & ~shown_.open;
    for (const AccessRule& rule : shown_.rules) {
      const bool inherited = find(wish_.public_rules, rule) == nullptr && find(wish_.private_rules, rule) == nullptr;
      const AccessRule* was = find(then_.rules, rule);
      if (inherited && was != nullptr && !meaning_.grants(rule) && !meaning_.has(now.rules, *was))
        put(wish_.public_rules, *was);
    }
  }

 private:
  [[nodiscard]] Permit given() const { return Permit::given(then_, wish_, shown_.is_folder); }
  [[nodiscard]] bool counts_removal(const AccessRule& rule) const {
    return author_ == Author::peer || (author_ == Author::program && meaning_.grants(rule));
  }
  void forget(const AccessRule& rule) {
    drop(wish_.public_rules, rule);
    drop(wish_.private_rules, rule);
  }
  void release_group() {
    if (wish_.group == then_.usual_group()) wish_.group.reset();
  }
  AccessList& seal() {
    if (wish_.inherits) return *wish_.inherits;
    AccessList& grants = wish_.inherits.emplace(then_.rules);
    std::erase_if(grants, [&](const AccessRule& rule) { return !meaning_.grants(rule); });
    return grants;
  }

  Wish& wish_;
  const Permit& shown_;
  Author author_;
  const Heritage& then_;
  Meaning meaning_;
  bool narrowed_ = false;  // since the last look
};

}  // namespace

// The system ignores the umask where there is a default list. Here it binds all but those whom the list names.
Result<Heritage> Heritage::of(disk::FileSystem& disk, const std::string& out, Kind kind) {
  const disk::Stat stat = KESTREL_TRY(disk.stat(out));
  Heritage heritage{.kind = kind, .peer_group = disk.user().group, .closed = disk.creation_mask()};
  if ((stat.mode & kSetGroupId) != 0) heritage.group = stat.group;
  for (const AccessList list = KESTREL_TRY(disk.default_access_list(out)); const AccessRule& rule : list) {
    if (is_named(rule)) put(heritage.rules, rule);
    if (rule.kind == AccessRule::Kind::own_group) heritage.closed |= ~rule.bits << 3 & kGroup;
    if (rule.kind == AccessRule::Kind::others) heritage.closed |= ~rule.bits & kOthers;
  }
  heritage.closed &= kGroup | kOthers;
  return heritage;
}

Permit Permit::given(const Heritage& heritage, const Wish& wish, bool is_folder) {
  const Meaning meaning(is_folder);
  Permit permit{is_folder, wish.group.value_or(heritage.usual_group()), (kGroup | kOthers) & ~heritage.closed};
  for (const AccessRule& rule : heritage.rules) {
    if (!meaning.grants(rule) || !wish.inherits || find(*wish.inherits, rule) != nullptr) put(permit.rules, rule);
  }
  for (const AccessRule& rule : wish.public_rules) put(permit.rules, rule);
  if (heritage.kind != Heritage::Kind::open) permit.open &= ~kOthers;
  if (heritage.kind ==
      Heritage::Kind::reserved) {  // what let somebody read a public version is no leave to read this one
    std::erase_if(permit.rules, [&](const AccessRule& rule) { return meaning.grants(rule); });
    for (AccessRule& rule : permit.rules) rule.bits = 0;
  }
  for (const AccessRule& rule : wish.private_rules) put(permit.rules, rule);
  permit.open |= permit.rules.empty() ? (permit.open & kGroup) << 3 : kMask;
  permit.open &= ~wish.closed;
  settle(permit);
  return permit;
}

Permit Permit::shown(const disk::Stat& stat, const AccessList& list) {
  Permit permit{stat.kind == disk::Kind::folder, stat.group, (stat.mode & kGroup) << 3 | (stat.mode & kOthers)};
  std::ranges::copy_if(list, std::back_inserter(permit.rules), is_named);
  const auto own = std::ranges::find(list, AccessRule::Kind::own_group, &AccessRule::kind);
  permit.open |= (own == list.end() ? stat.mode : own->bits << 3) & kGroup;
  // Whoever may read a file may run it, if it becomes a program.
  if (!permit.is_folder && (stat.mode & kRunByOwner) == 0) permit.open = (permit.open & 0444) / kRead * kReadAndSearch;
  settle(permit);
  return permit;
}

void Permit::level() {
  const std::uint32_t both = open & open >> 3 & open >> 6 & kOthers;
  open = (open & kMask) | (Meaning(is_folder).denies_a_group(rules) ? 0 : both << 3) | both;
  settle(*this);
}

Permit::Written Permit::written() const {
  Written result{kOwner | (open & kMask) >> 3 | (open & kOthers), rules};
  if (rules.empty()) return result;
  std::uint32_t own = (open & kGroup) >> 3;
  // Linux skips a list whose mask is empty, and so treats those whom it names as others.
  if ((open & kMask) == 0 && (open & kOthers) != 0) {
    std::erase_if(result.list, [&](const AccessRule& rule) { return Meaning(is_folder).grants(rule); });
    if (result.list.empty()) return result;
    result.mode |= kGroup;
    own = 0;
  }
  put(result.list, {AccessRule::Kind::own_group, UINT32_MAX, own});
  return result;
}

bool same_lists(const AccessList& one, const AccessList& other, std::uint32_t mode) {
  return std::ranges::equal(one, other, [&](const AccessRule& first, const AccessRule& second) {
    return whom(first) == whom(second) && ((first.bits ^ second.bits) & mode >> 6 & kReadAndSearch) == 0;
  });
}

bool has_grant(const AccessList& rules) {
  return std::ranges::any_of(rules, [](const AccessRule& rule) { return Meaning(false).grants(rule); });
}

Wish learn(Wish wish, const Permit& shown, Author author, const Heritage& then, const Heritage& now) {
  Learner learner(wish, shown, author, then);
  const bool did_shut_out = learner.shuts_out();
  learner.learn_group();
  learner.learn_rules();
  learner.learn_bits();
  learner.keep_closed(now);
  learner.fix_readers(did_shut_out);
  return wish;
}

}  // namespace kestrel::store
