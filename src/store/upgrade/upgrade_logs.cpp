// Brings a database and its log together, where an earlier release was killed between moving the two.
#include "core/disk/database_log.hpp"
#include "core/disk/in_use.hpp"
#include "store/inspect/survey.hpp"
#include "store/staging/sharing.hpp"
#include "store/upgrade/upgrade_parts.hpp"

namespace kestrel::store::upgrade {
namespace {

constexpr std::array kLogs{"-wal", "-journal"};
// Between a tree's name and one of those: a copy of the log, which has the date of its file, and the log itself.
constexpr const char *kSaved = ".saved", *kKept = ".kept";

class Gathering {
 public:
  Gathering(const Context& context, const std::string& shown, const Leftover& tree)
      : context_(context), disk_(context.disk), shown_(shown), tree_(tree) {}

  // The file that had OUT/NAME before the move that `tree_` is named after. Empty if that cannot be told.
  std::string find_owner(std::span<const Ledger* const> ledgers) {
    if (tree_.is_replaced() && is_file(disk_, tree_.top)) return tree_.top;
    if (is_file(disk_, tree_.staged + records::kLeaving)) return tree_.staged + records::kLeaving;
    if (fits_copy(shown_) != fits_copy(tree_.staged)) return fits_copy(shown_) ? shown_ : tree_.staged;
    if (tree_.ledger == nullptr) return "";
    const bool has_moved = std::ranges::any_of(ledgers, [&](const Ledger* ledger) {
      return ledger->place == Place::installed && !tree_.ledger->head.supersedes(ledger->head);
    });
    const std::string& owner = has_moved ? tree_.staged : shown_;
    return is_file(disk_, owner) ? owner : "";
  }

  // Each of these is the same log, so a later one replaces an earlier one. The original comes last.
  Status give_to_leaver(const std::string& owner, bool has_just_left) {
    for (const std::string log : kLogs) KESTREL_TRY(move(tree_.top + kSaved + log, owner + log));
    for (const std::string_view suffix : disk::kCompanionSuffixes) {
      const std::string ending(suffix);
      if (has_gone_ahead()) KESTREL_TRY(move(tree_.top + ending, owner + ending));
      if (has_just_left && was_left_by(owner, shown_ + ending)) KESTREL_TRY(move(shown_ + ending, owner + ending));
    }
    for (const std::string log : kLogs) KESTREL_TRY(move(tree_.top + kKept + log, owner + log));
    return {};
  }

  Status give_back(bool is_of_shown) {
    if (has_gone_ahead() && is_of_shown) KESTREL_TRY(disk::remove_tree(disk_, tree_.top + "-shm"));  // only an index
    for (const std::string log : kLogs) {
      KESTREL_TRY(give_back(tree_.top + kKept + log, log, is_of_shown));
      if (has_gone_ahead()) KESTREL_TRY(give_back(tree_.top + log, log, is_of_shown));
    }
    return {};
  }

  // Those releases moved a changed database to OUT/_aside, and then its logs.
  Status send_aside() {
    constexpr std::uint64_t kMemoBytesMax = 1 << 10;
    if (!tree_.endings.contains(kAside)) return {};
    const Bytes noted = KESTREL_TRY(disk::read_file(disk_, tree_.top + kAside, kMemoBytesMax));
    const std::string batch = disk::join(paths::aside(context_.config.out), disk::name_of(as_text(noted)));
    std::vector<std::string> logs{tree_.top + kLogs[0], tree_.top + kLogs[1]};
    disk::any_file(disk_, tree_.top, [&](const std::string& path, const disk::Stat& /*stat*/) {
      if (disk::logged_file(disk::name_of(path))) logs.push_back(path);
      return false;
    });
    for (const std::string& log : logs) {
      const std::string rest = log.substr(tree_.top.size());
      const std::string to = rest.starts_with('/') ? batch + rest : disk::join(batch, disk::name_of(shown_) + rest);
      if (!is_file(disk_, std::string(disk::principal_of(to))) || KESTREL_TRY(disk::exists(disk_, to))) continue;
      if (!KESTREL_TRY(disk::exists(disk_, std::string(disk::principal_of(log))))) KESTREL_TRY(move(log, to));
    }
    return {};
  }

 private:
  // Whether logs have the name that their file was about to get. With that memo, it has gone on to _aside.
  [[nodiscard]] bool has_gone_ahead() const {
    return tree_.is_replaced() && std::ranges::none_of(tree_.endings, [](const std::string& ending) {
             return ending.empty() || ending == kAside || ending.starts_with(kGoing);
           });
  }

  bool has_copy() {
    return std::ranges::any_of(kLogs, [&](const char* log) { return is_file(disk_, tree_.top + kSaved + log); });
  }

  bool fits_copy(const std::string& path) {
    const auto file = disk_.stat(path);
    return is_file(disk_, path) && std::ranges::any_of(kLogs, [&](const char* log) {
             const auto copy = disk_.stat(tree_.top + kSaved + log);
             return file && copy && copy->modified_ns == file->modified_ns;
           });
  }

  // The move gave the old file its time of change. What was written later is of the new one, unless a program still
  // writes the old. A text or another bundle may have such a name too.
  bool was_left_by(const std::string& owner, const std::string& companion) {
    const auto found = disk_.stat(companion), file = disk_.stat(owner);
    if (!found || !file || found->kind != disk::Kind::file || disk::has_writer(disk_, shown_)) return false;
    if (disk::has_writer(disk_, owner) && disk::has_writer(disk_, companion)) return true;
    const auto is_sqlites = companion.ends_with("-shm") ? disk::has_index_header : disk::has_log_header;
    return found->modified_ns <= file->changed_ns && is_sqlites(disk_, companion).value_or(false);
  }

  // Only a stopper proves that OUT/NAME has not been written without it. If programs have begun another log there,
  // this one gets a copy of its file.
  Status give_back(const std::string& from, const std::string& log, bool is_of_shown) {
    if (!is_file(disk_, from)) return {};
    const std::string to = shown_ + log;
    if (inspect::same_file(disk_, KESTREL_TRY(disk_.stat(from)), to)) return disk_.remove(from);
    const bool stopped = is_stopper(disk_, to), fits = is_of_shown && (stopped || !has_copy() || fits_copy(shown_));
    if (fits && stopped && KESTREL_TRY(disk_.stat(to)).kind == disk::Kind::folder)
      KESTREL_TRY(remove_stopper(disk_, to));
    if (fits && !is_file(disk_, to)) return move(from, to);

    const Home home = KESTREL_TRY(make_joined_home(context_, disk::name_of(shown_), nullptr));
    std::ignore = disk_.set_folder_mode(home.folder, 0700);
    if (fits) KESTREL_TRY(copy_file(disk_, shown_, home.top));
    KESTREL_TRY(disk_.sync_folder(home.folder));
    return move(from, home.top + log);
  }

  Status move(const std::string& from, const std::string& to) {
    if (!KESTREL_TRY(disk::exists(disk_, from)) || is_stopper(disk_, from)) return {};
    const bool is_there = inspect::same_file(disk_, KESTREL_TRY(disk_.stat(from)), to);
    KESTREL_TRY(is_there ? disk_.remove(from) : disk_.rename(from, to));
    return disk_.sync_folder(disk::parent_of(from));
  }

  const Context& context_;
  disk::FileSystem& disk_;
  const std::string& shown_;
  const Leftover& tree_;
};

}  // namespace

Result<Home> make_joined_home(const Context& context, const std::string& bundle_name, const bundle::SignedHead* head) {
  Home home = KESTREL_TRY(make_adoptive_home(context, bundle_name, head));
  KESTREL_TRY(context.disk.open(home.memo(paths::kJoinedMemoSuffix), disk::Access::create));
  KESTREL_TRY(context.disk.sync_folder(paths::workshop(context.config.out)));
  return home;
}

Status gather_logs(const Context& context, const std::string& shown, std::span<const Leftover> leftovers,
                   std::span<const Ledger* const> ledgers) {
  const bool name_is_free = !KESTREL_TRY(disk::exists(context.disk, shown));
  const auto replaced = std::ranges::find_if(leftovers.rbegin(), leftovers.rend(), [](const Leftover& tree) {
    return tree.is_replaced() && tree.endings.contains("");
  });
  for (const Leftover& tree : leftovers) {
    Gathering gathering(context, shown, tree);
    KESTREL_TRY(gathering.send_aside());
    const std::string owner = gathering.find_owner(ledgers);
    const bool has_just_left = owner != tree.top || !tree.is_replaced() ||
                               (name_is_free && replaced != leftovers.rend() && &tree == &*replaced);
    KESTREL_TRY(owner.empty() || owner == shown ? gathering.give_back(owner == shown)
                                                : gathering.give_to_leaver(owner, has_just_left));
  }
  return {};
}

}  // namespace kestrel::store::upgrade
