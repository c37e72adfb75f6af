#include "store/serving/watcher.hpp"

#include <utility>

#include "bundle/stream.hpp"
#include "core/disk/files.hpp"
#include "store/homes/modes.hpp"
#include "store/inspect/companions.hpp"

namespace kestrel::store {

Watcher::Watcher(disk::FileSystem& disk, const bundle::Tree& tree, inspect::Proof& proof, std::string name,
                 std::function<bool()> shows_another)
    : disk_(disk),
      tree_(tree),
      proof_(proof),
      name_(std::move(name)),
      top_(name_),
      shows_another_(std::move(shows_another)),
      survey_(disk, tree, *this) {}

Result<bool> Watcher::step() {
  if (!survey_.under_way()) {
    modes_tried_ns_ = try_modes(disk_, disk::parent_of(name_), modes_tried_ns_);
    // A file system that has shut down still gives names and times from its cache, but opens no file.
    const auto lock = disk_.open(paths::lock(paths::workshop(disk::parent_of(name_))), disk::Access::read);
    if (!lock && lock.error().kind == Error::Kind::io) return tl::unexpected(lock.error());
    changed_ns_ = 0;
    KESTREL_TRY(look_for_earlier_tree());  // here, since nothing slow may follow a pass
    pointer_ = KESTREL_TRY(records::Pointer::in_use(disk_, name_));
    touches_ = 0;
    top_is_wrong_ = false;
  }
  if (!KESTREL_TRY(survey_.step(top_))) return false;
  const bool is_linked = is_shown_ && top_ != name_;
  const bool is_followed = is_linked && pointer_ && pointer_->home.top == top_ && pointer_->is_followed(disk_);
  const bool astray = is_linked && !is_followed && records::shown_top(disk_, name_) != top_;
  lacks_name_ = astray ? !KESTREL_TRY(records::has_name(disk_, name_))
                       : is_linked && pointer_ && !is_followed && !KESTREL_TRY(records::is_in_reach(disk_, name_));
  if (astray && !lacks_name_) found_.insert(0);
  faults_ = std::exchange(found_, {});
  return true;
}

void Watcher::rewind() {
  survey_.rewind();
  found_.clear();
}

Status Watcher::run() {
  rewind();
  while (!KESTREL_TRY(step())) continue;
  return {};
}

bool Watcher::proves_sound() {
  const auto is_sound = [&] {
    return !proof_.has_suspects() && proof_.proven().all() && faults_.empty() && !lacks_name_;
  };
  return is_sound() && run() && is_sound();
}

void Watcher::look_at(std::string top, bool is_shown) {
  is_shown_ = is_shown;
  lacks_name_ = lacks_name_ && is_shown && !records::is_in_reach(disk_, name_).value_or(false);
  if (std::exchange(top_, std::move(top)) != top_) forget();
}

void Watcher::forget() {
  survey_.rewind();
  closings_.clear();
  files_.clear();
  saved_over_.clear();
  faults_.clear();
  found_.clear();
}

Status Watcher::look_for_earlier_tree() {
  if (!is_shown_ || top_ != name_ || !shows_another_ || touches_ == own_touches_) return {};
  if (shows_another_()) return fault(0);
  own_touches_ = touches_;
  return {};
}

Status Watcher::fault(std::uint32_t entry) {
  faults_.insert(entry);
  found_.insert(entry);
  return {};
}

// Times do not show a write that is still under way, nor on tmpfs one through a mapping. But each needs a writer, who
// is either there still or has left.
Status Watcher::look_for_hidden_writes(std::uint32_t entry, const disk::Stat& stat, bool is_news) {
  if ((stat.device == dating_device_ && !proof_.may_have_writer(entry)) || stat.size == 0) return {};
  const auto file = bundle::open_entry(disk_, top_, tree_, entry, disk::Access::read);
  if (!file) return {};  // reading it fails too
  const bool undated = (*file)->hides_mapped_writes();
  if (!undated && closings_.empty()) dating_device_ = stat.device;
  if (!undated && !proof_.may_have_writer(entry)) return {};
  const bool open = (*file)->writers() == disk::Writers::some;
  if (undated) {
    dating_device_.reset();  // an overlay's layers may share a number
    const std::uint64_t closing = (*file)->last_closing();
    closings_.resize(tree_.entries().size());
    const std::uint64_t earlier = std::exchange(closings_[entry], closing);
    if (earlier != closing) earlier == 0 ? proof_.suspect_segments(entry) : proof_.suspect_file(entry);
  }
  if (open) return proof_.note_writer(entry) || undated ? fault(entry) : Status{};
  proof_.note_no_writer(entry, is_news);
  return {};
}

Watcher::Known Watcher::look_again(std::uint32_t entry, const disk::Stat& stat) {
  const auto looks = static_cast<std::uint32_t>(inspect::Proof::digest(stat) + stat.mode);
  if (files_[entry].looks == looks) return files_[entry];
  return {looks, static_cast<std::uint32_t>(disk_.identity(disk::join(top_, tree_.path(entry)), stat))};
}

Status Watcher::on_folder(std::uint32_t /*entry*/, const disk::Stat& stat) {
  touches_ += inspect::Proof::digest(stat) + stat.mode;
  return {};
}

Status Watcher::on_file(std::uint32_t entry, const disk::Stat& stat) {
  touches_ += inspect::Proof::digest(stat) + stat.mode;
  files_.resize(tree_.entries().size());
  const Known known = look_again(entry, stat);
  if (std::exchange(files_[entry], known).is_other_than(known)) saved_over_.insert(entry);
  const bool is_news = !proof_.as_last_seen(entry, stat);
  proof_.observe(entry, stat);
  KESTREL_TRY(look_for_hidden_writes(entry, stat, is_news));
  changed_ns_ = std::max(changed_ns_, stat.changed_ns);
  const bundle::Entry& wanted = tree_.entries()[entry];
  if (stat.size != wanted.size || !mode_passes(disk_, disk::parent_of(name_), wanted, stat)) return fault(entry);
  if (entry != 0) return {};
  return KESTREL_TRY(inspect::own_log(disk_, top_)) ? fault(entry) : Status{};
}

Status Watcher::on_missing(std::uint32_t entry) {
  // Reads follow a link in the top's place, so there they would see a change at every pass.
  if (!top_is_wrong_) proof_.observe(entry, {});
  return fault(entry);
}

Status Watcher::on_wrong(std::uint32_t entry) {
  KESTREL_TRY(on_missing(entry));
  top_is_wrong_ = top_is_wrong_ || entry == 0;
  return {};
}

Status Watcher::on_stranger(const std::string& relative) {
  const std::optional<std::uint32_t> entry = KESTREL_TRY(inspect::file_changed_by(disk_, top_, tree_, relative));
  return entry ? fault(*entry) : Status{};
}

}  // namespace kestrel::store
