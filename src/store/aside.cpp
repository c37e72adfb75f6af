#include "store/aside.hpp"

#include <charconv>
#include <map>

#include "bundle/names.hpp"
#include "store/in_use.hpp"
#include "store/installer.hpp"
#include "store/sharing.hpp"

namespace kestrel::store {
namespace {

constexpr std::uint64_t kNamedMax = 1000;
constexpr int kCopiesMax = 10;                         // of a file that keeps changing
constexpr std::uint64_t kFreeBytesPerCopiedByte = 10;  // the original is safe, so a copy must not crowd out an update
constexpr std::uint64_t kMemoBytesMax = 1 << 10, kCopiesMemoBytesMax = 1 << 20;

std::string line_for(const std::string& batch) { return '\n' + disk::name_of(batch) + '\n'; }

std::map<std::uint64_t, std::string> by_number(disk::FileSystem& disk, const std::string& out,
                                               const std::string& bundle_name) {
  std::map<std::uint64_t, std::string> numbered;
  for (const disk::Entry& entry : disk.list(paths::aside(out)).value_or(std::vector<disk::Entry>{})) {
    if (!entry.name.starts_with(bundle_name + '-')) continue;
    const std::string_view digits = std::string_view(entry.name).substr(bundle_name.size() + 1);
    std::uint64_t number = 0;
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number);
    if (error == std::errc{} && end == digits.end()) numbered[number] = disk::join(paths::aside(out), entry.name);
  }
  return numbered;
}

// NOLINTNEXTLINE(misc-no-recursion): bounded by the longest path
Status copy_tree(disk::FileSystem& disk, const std::string& from, const std::string& to) {
  const disk::Kind kind = KESTREL_TRY(disk.stat(from)).kind;
  if (kind == disk::Kind::file) return copy_file(disk, from, to);
  if (kind == disk::Kind::link) return disk.make_link(to, KESTREL_TRY(disk.read_link(from)));
  if (kind != disk::Kind::folder) return {};
  KESTREL_TRY(disk::check_not_mounted(disk, from));
  KESTREL_TRY(disk.make_private_folder(to));
  for (const disk::Entry& entry : KESTREL_TRY(disk.list(from))) {
    KESTREL_TRY(copy_tree(disk, disk::join(from, entry.name), disk::join(to, entry.name)));
  }
  return disk.sync_folder(to);
}

// An overlay copies a file of its lower layer when that is renamed, which takes time and room. So it does when the file
// gets a second name, and that takes nothing out of the folder.
Status copy_up(disk::FileSystem& disk, const std::string& folder, const std::string& spare) {
  Status copied = disk::remove_tree(disk, spare);
  any_file(disk, folder, [&](const std::string& path, const disk::Stat& /*stat*/) {
    const Status linked = copied ? disk.make_hard_link(spare, path) : copied;
    if (linked) copied = disk.remove(spare);
    if (!linked && (linked.error().kind == Error::Kind::no_space || linked.error().kind == Error::Kind::io))
      copied = linked;
    return !copied;
  });
  return copied;
}

// A folder that cannot be listed was moved whole.
// NOLINTNEXTLINE(misc-no-recursion): bounded by the longest path
Status sync_folders(disk::FileSystem& disk, const std::string& folder) {
  const auto entries = disk.list(folder);
  if (!entries) return entries.error().kind == Error::Kind::io ? tl::unexpected(entries.error()) : Status{};
  for (const disk::Entry& entry : *entries) {
    if (entry.kind == disk::Kind::folder) KESTREL_TRY(sync_folders(disk, disk::join(folder, entry.name)));
  }
  return disk.sync_folder(folder);
}

// NOLINTNEXTLINE(misc-no-recursion): bounded by the longest path
Status move_pieces(disk::FileSystem& disk, const std::string& from, const std::string& to, bool is_top) {
  const disk::Stat moved = KESTREL_TRY(disk.stat(from));
  if (moved.kind == disk::Kind::folder) KESTREL_TRY(disk::check_not_mounted(disk, from));
  if (KESTREL_TRY(exists(disk, to))) {
    if (moved.kind != disk::Kind::folder || KESTREL_TRY(disk.stat(to)).kind != disk::Kind::folder) {
      return failure(Error::Kind::exists, "{} already exists", bundle::shown(to));
    }
  } else {
    // A folder cannot replace anything that holds data.
    Status renamed = moved.kind == disk::Kind::folder ? disk.rename(from, to) : disk.rename_to_free(from, to);
    if (renamed || renamed.error().kind != Error::Kind::bad_input || moved.kind != disk::Kind::folder ||
        moved.device != KESTREL_TRY(disk.stat(disk::parent_of(to))).device) {
      return renamed;
    }
    if (is_top) KESTREL_TRY(copy_up(disk, from, to + std::string(paths::kPartSuffix)));
    KESTREL_TRY(disk.make_private_folder(to));
    std::ignore = disk.set_group(to, moved.group);
    std::ignore = disk.set_folder_mode(to, moved.mode | 0700);
    KESTREL_TRY(disk.sync_folder(disk::parent_of(to)));
  }
  for (const disk::Entry& entry : KESTREL_TRY(disk.list(from))) {
    Status piece = move_pieces(disk, disk::join(from, entry.name), disk::join(to, entry.name), false);
    if (piece) continue;
    std::ignore = disk.remove(to);  // if it is empty, or each attempt would find the name taken
    return piece;
  }
  KESTREL_TRY(disk.sync_folder(to));
  return disk.remove(from);
}

}  // namespace

std::vector<std::string> list_aside(disk::FileSystem& disk, const std::string& out, const std::string& bundle_name) {
  auto numbered = by_number(disk, out, bundle_name);
  std::vector<std::string> folders;
  folders.reserve(numbered.size());
  for (auto& [number, folder] : numbered) folders.push_back(std::move(folder));
  return folders;
}

Status move_tree(disk::FileSystem& disk, const std::string& from, const std::string& to) {
  return move_pieces(disk, from, to, true);
}

Aside::Aside(const Context& context, std::string bundle_name, std::string top)
    : context_(context),
      bundle_name_(std::move(bundle_name)),
      top_(std::move(top)),
      parting_(context, bundle_name_, top_) {}

std::string Aside::name_for(const std::string& path) const {
  const std::string rest = path.substr(top_.size());
  return rest.starts_with('/') ? rest.substr(1) : bundle_name_ + rest;
}

Status Aside::resume_batch() {
  if (!batch_.empty()) return {};
  disk::FileSystem& disk = context_.disk;
  const Result<Bytes> noted = disk::read_file(disk, memo(), kMemoBytesMax);
  if (!noted) return noted.error().kind == Error::Kind::io ? tl::unexpected(noted.error()) : Status{};
  for (const std::string& batch : list_aside(disk, context_.config.out, bundle_name_)) {
    if (disk::name_of(batch) != as_text(*noted)) continue;
    // Whoever wrote the memo, or moved the last file, may have been killed before its sync.
    KESTREL_TRY(disk.sync_folder(disk::parent_of(top_)));
    KESTREL_TRY(sync_folders(disk, batch));
    batch_ = batch;
  }
  return {};
}

Status Aside::prepare(std::vector<std::string>& paths) {
  disk::FileSystem& disk = context_.disk;
  std::erase_if(paths, [&](const std::string& path) { return !exists(disk, path).value_or(true); });
  KESTREL_TRY(resume_batch());
  if (batch_.empty() || !KESTREL_TRY(make_way(paths))) {
    KESTREL_TRY(start_batch());
    KESTREL_TRY(make_way(paths));
  }
  return {};
}

Status Aside::move(std::vector<std::string> paths) {
  disk::FileSystem& disk = context_.disk;
  for (const std::string& path : paths) KESTREL_TRY(parting_.part(path));
  KESTREL_TRY(prepare(paths));
  for (const std::string& path : paths) {
    const std::string place = disk::join(batch_, name_for(path));
    KESTREL_TRY(move_tree(disk, path, place));
    if (Status synced = disk.sync_folder(disk::parent_of(place)); !synced) {
      std::ignore = move_tree(disk, place, path);  // only moving it again can make that durable now
      return synced;
    }
    announce(path, place);
  }
  return {};
}

std::string Aside::batches_with_copies() const {
  return std::string(as_text(disk::read_file(context_.disk, copies_memo(), kCopiesMemoBytesMax).value_or(Bytes{})));
}

bool Aside::needs_copies(const std::vector<std::string>& paths) const {
  disk::FileSystem& disk = context_.disk;
  const std::string own = batches_with_copies();
  int copies = 0;
  for (const std::string& batch : list_aside(disk, context_.config.out, bundle_name_)) {
    const auto differs = [&](const std::string& path, const disk::Stat& stat) {
      const auto copy = disk.stat(disk::join(batch, name_for(path)));
      return !copy || copy->size != stat.size || copy->modified_ns != stat.modified_ns;
    };
    if (std::ranges::none_of(paths, [&](const std::string& path) { return any_file(disk, path, differs); }))
      return false;
    const auto is_there = [&](const std::string& path) {
      return disk.stat(disk::join(batch, name_for(path))).has_value();
    };
    if (own.find(line_for(batch)) != std::string::npos && std::ranges::any_of(paths, is_there)) ++copies;
  }
  return copies < kCopiesMax;
}

Status Aside::copy(std::vector<std::string> paths) {
  disk::FileSystem& disk = context_.disk;
  if (!needs_copies(paths)) return {};
  std::erase_if(paths, [&](const std::string& path) { return !exists(disk, path).value_or(true); });
  std::uint64_t room = KESTREL_TRY(disk.free_bytes(disk::parent_of(top_))) / kFreeBytesPerCopiedByte;
  const auto overflows = [&](const std::string& /*path*/, const disk::Stat& stat) {
    return stat.size > std::exchange(room, room - std::min(room, stat.size));
  };
  if (std::ranges::any_of(paths, [&](const std::string& path) { return any_file(disk, path, overflows); }))
    return failure(Error::Kind::no_space, "it would take over a tenth of the free room");
  // All are copied first, so that a failure begins no batch.
  const std::string spare = top_ + std::string(paths::kCopySuffix);
  const auto spare_for = [&](const std::string& path) { return disk::join(spare, disk::name_of(path)); };
  const auto copy_all = [&]() -> Status {
    KESTREL_TRY(disk::remove_tree(disk, spare));
    KESTREL_TRY(disk.make_private_folder(spare));
    for (const std::string& path : paths) KESTREL_TRY(copy_tree(disk, path, spare_for(path)));
    KESTREL_TRY(prepare(paths));
    if (const std::string own = batches_with_copies(); own.find(line_for(batch_)) == std::string::npos) {
      KESTREL_TRY(disk::replace_file(disk, copies_memo(), as_bytes(own + line_for(batch_))));
    }
    for (const std::string& path : paths) {
      const std::string place = disk::join(batch_, name_for(path));
      KESTREL_TRY(move_tree(disk, spare_for(path), place));
      KESTREL_TRY(disk.sync_folder(disk::parent_of(place)));
      announce(path, place);
    }
    return {};
  };
  Status copied = copy_all();
  std::ignore = disk::remove_tree(disk, spare);
  return copied;
}

Status Aside::finish() {
  KESTREL_TRY(resume_batch());
  batch_.clear();
  return disk::remove_tree(context_.disk, memo());
}

Status Aside::start_batch() {
  disk::FileSystem& disk = context_.disk;
  const std::string folder = paths::aside(context_.config.out);
  KESTREL_TRY(disk::make_folders(disk, folder));
  KESTREL_TRY(disk.sync_folder(context_.config.out));  // whoever made it may have been killed before its sync
  const auto earlier = by_number(disk, context_.config.out, bundle_name_);
  for (std::uint64_t number = earlier.empty() ? 1 : earlier.rbegin()->first + 1;; ++number) {
    const std::string name = fmt::format("{}-{}", bundle_name_, number), batch = disk::join(folder, name);
    Status made = disk.make_private_folder(batch);  // as the folder that the files leave may have been
    if (!made && made.error().kind == Error::Kind::exists) continue;
    if (made) made = disk.sync_folder(folder);
    if (made) made = disk::replace_file(disk, memo(), as_bytes(name));
    if (!made) std::ignore = disk.remove(batch);
    if (made) batch_ = batch;
    return made;
  }
}

Result<bool> Aside::make_way(const std::vector<std::string>& paths) {
  for (const std::string& path : paths) {
    if (!KESTREL_TRY(make_way(disk::join(batch_, name_for(path))))) return false;
  }
  return true;
}

Result<bool> Aside::make_way(const std::string& place) {
  for (auto slash = batch_.size(); slash != std::string::npos; slash = place.find('/', slash + 1)) {
    const std::string folder = place.substr(0, slash);
    const auto found = context_.disk.stat(folder);
    if (found && found->kind != disk::Kind::folder) return false;
    // One that is there may be the work of a process that was killed before its sync.
    KESTREL_TRY(found ? context_.disk.sync_folder(disk::parent_of(folder)) : disk::make_folders(context_.disk, folder));
  }
  return !KESTREL_TRY(exists(context_.disk, place));
}

void Aside::announce(const std::string& path, const std::string& place) {
  if (++kept_ <= kNamedMax) {
    context_.outputs.notify(
        Remark{fmt::format("{} was added or changed on this machine, and is now kept as {}",
                           bundle::shown(bundle_name_ + path.substr(top_.size())), bundle::shown(place))});
  } else if (kept_ == kNamedMax + 1) {
    context_.outputs.notify(Remark{fmt::format("more such files are kept in {}", bundle::shown(batch_))});
  }
}

}  // namespace kestrel::store
