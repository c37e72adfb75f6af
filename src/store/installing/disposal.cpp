#include "store/installing/disposal.hpp"

#include <algorithm>
#include <set>

#include "core/crypto/hash.hpp"
#include "core/disk/database_log.hpp"
#include "store/inspect/proof.hpp"
#include "store/records/paths.hpp"

namespace kestrel::store {
namespace {

// An open that has found a file shows only when it reaches the barrier, and its thread may be held up between.
constexpr Duration kGrace = 20ms;

// A new name moves only the time of change.
bool only_renamed(const disk::Stat& before, disk::Stat after) {
  after.changed_ns = before.changed_ns;
  return inspect::Proof::digest(before) == inspect::Proof::digest(after);
}

// A barrier at those items that nobody may write.
class Watch {
 public:
  Watch(disk::FileSystem& disk, const std::string& top, std::span<const Disposal::Item> items) {
    std::vector<disk::File*> files;
    for (const Disposal::Item& item : items) {
      if (item.shared || item.checked.kind != disk::Kind::file) continue;
      auto file = disk.open(disk::join(top, item.relative), disk::Access::read);
      if (!file) continue;
      files.push_back(files_.emplace_back(std::move(*file)).get());
      watched_.push_back(&item);
    }
    if (files.empty()) return;
    barrier_ = files.front()->bar(files, disk::Bars::writers);
    for (std::size_t at = 0; at < files.size(); ++at) broken_ = broken_ || barrier_->found(at) == disk::Writers::some;
  }

  [[nodiscard]] bool wanted(const Disposal::Item& item) const {
    const auto found = std::ranges::find(watched_, &item);
    return found != watched_.end() && (broken_ || barrier_->challenged(found - watched_.begin()));
  }
  void linger() const {
    if (barrier_) barrier_->keep_up(kGrace);
  }

 private:
  std::vector<const Disposal::Item*> watched_;
  std::vector<std::unique_ptr<disk::File>> files_;
  std::unique_ptr<disk::Barrier> barrier_;
  bool broken_ = false;  // a barrier that meets a writer need not stand at the other files
};

}  // namespace

// The file's own name is for whoever finds it after a crash.
std::string Disposal::going(const std::string& relative) const {
  constexpr std::size_t kHashBytes = 8, kNameBytesMax = 64;
  const crypto::Hash hash = crypto::sha256(as_bytes(relative));
  const std::string name = disk::name_of(relative);
  return fmt::format("{}{}{}{}", top_, records::paths::kGoingMark, to_hex(ByteView(hash).first(kHashBytes)),
                     name.empty() || name.size() > kNameBytesMax ? "" : '-' + name);
}

Disposal::Outcome Disposal::remove(std::span<const Item> items) {
  Outcome outcome = take_names(items, true);
  for (const Item* item : outcome.taken) {
    if (Status removed = disk_.remove(going(item->relative)); outcome.trouble) outcome.trouble = std::move(removed);
  }
  return outcome;
}

Disposal::Outcome Disposal::take_names(std::span<const Item> items, bool for_good) {
  Outcome outcome;
  const auto note = [&](const Status& status) {
    if (outcome.trouble) outcome.trouble = status;
  };
  std::vector<const Item*>& taken = outcome.taken;
  {
    const Watch watch(disk_, top_, items);
    const auto as_checked = [&](const Item& item, const std::string& path, bool renamed) {
      const disk::Stat now = disk_.stat(path).value_or(disk::Stat{});
      // A program may have written its log, and died.
      const std::string name = disk::join(top_, item.relative);
      if (renamed && disk::unfolded_log(disk_, name).value_or(name)) return false;
      if (item.shared) return now.inode == item.checked.inode && now.names > 1;
      const bool same = renamed ? only_renamed(item.checked, now)
                                : inspect::Proof::digest(now) == inspect::Proof::digest(item.checked);
      return same && !watch.wanted(item);
    };
    for (const Item& item : items) {
      const std::string path = disk::join(top_, item.relative);
      if (!as_checked(item, path, false)) {
        outcome.kept.push_back(path);
      } else if (const Status moved = disk_.rename(path, going(item.relative))) {
        taken.push_back(&item);
      } else if (for_good) {
        // Where there is no room even for a name, nothing else could make some.
        note(moved.error().kind == Error::Kind::no_space && as_checked(item, path, true) ? disk_.remove(path) : moved);
      }
    }
    watch.linger();
    std::erase_if(taken, [&](const Item* item) {
      if (as_checked(*item, going(item->relative), true)) return false;
      const Status back = put_back(item->relative);
      outcome.kept.push_back(back ? disk::join(top_, item->relative) : going(item->relative));
      return true;
    });
  }
  return outcome;
}

Status Disposal::put_back(const std::string& relative) {
  const std::string path = disk::join(top_, relative);
  KESTREL_TRY(disk::make_folders(disk_, disk::parent_of(path)));
  KESTREL_TRY(disk_.rename_to_free(going(relative), path));
  return disk_.sync_folder(disk::parent_of(path));
}

Result<std::vector<std::string>> Disposal::recover(const bundle::Tree& tree,
                                                   const std::function<bool(std::uint32_t)>& may_stay) {
  const std::string home = disk::parent_of(top_), prefix = top_ + std::string(records::paths::kGoingMark);
  std::set<std::string> left;
  for (const disk::Entry& entry : KESTREL_TRY(disk_.list(home))) {
    if (std::string path = disk::join(home, entry.name); path.starts_with(prefix)) left.insert(std::move(path));
  }
  for (std::uint32_t entry = 0; !left.empty() && entry < tree.entries().size(); ++entry) {
    const auto found = left.find(going(tree.path(entry)));
    if (found == left.end()) continue;
    const Status back = may_stay(entry) ? Status{} : put_back(tree.path(entry));
    if (!back && back.error().kind == Error::Kind::io) return tl::unexpected(back.error());
    if (back) left.erase(found);
  }
  return std::vector(left.begin(), left.end());
}

}  // namespace kestrel::store
