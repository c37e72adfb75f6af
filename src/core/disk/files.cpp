#include "core/disk/files.hpp"

namespace kestrel::disk {
namespace {

constexpr int kReadAttempts = 4;

// `read` is the outcome of the first attempt.
template <class Value, class Again>
Result<Value> persist(File& file, Result<Value> read, Again again) {
  for (int attempt = 1; !read; ++attempt, read = again()) {
    KESTREL_TRY(file.stat());
    if (attempt == kReadAttempts) return failure(Error::Kind::damaged, "{}", read.error().message);
  }
  return read;
}

}  // namespace

std::string join(std::string_view folder, std::string_view name) {
  std::string path;
  path.reserve(folder.size() + 1 + name.size());
  path = folder;
  if (!name.empty() && !path.empty() && path.back() != '/') path += '/';
  path += name;
  return path;
}

std::string parent_of(std::string_view path) {
  while (path.size() > 1 && path.back() == '/') path.remove_suffix(1);
  const std::size_t slash = path.rfind('/');
  if (slash == std::string_view::npos) return ".";
  return std::string(path.substr(0, std::max<std::size_t>(slash, 1)));
}

std::string name_of(std::string_view path) { return std::string(path.substr(path.rfind('/') + 1)); }

Result<bool> exists(FileSystem& disk, const std::string& path) {
  const auto found = disk.stat(path);
  if (found || means_absent(found.error())) return found.has_value();
  return tl::unexpected(found.error());
}

bool Walk::next() {
  while (!todo_.empty()) {
    path_ = std::move(todo_.back());
    todo_.pop_back();
    const Result<Stat> found = disk_.stat(path_);
    if (!found) continue;
    stat_ = *found;
    if (stat_.kind != Kind::folder) return true;
    for (const Entry& entry : disk_.list(path_).value_or(std::vector<Entry>{}))
      todo_.push_back(join(path_, entry.name));
    return true;
  }
  return false;
}

bool is_worth_syncing_all(FileSystem& disk, std::uint64_t syncs) {
  constexpr std::uint64_t kBytesPerSync = 256 << 10;  // what a disk writes in the time of one flush
  return syncs * kBytesPerSync >= disk.unsynced_bytes();
}

Status read_exactly(File& file, std::uint64_t offset, ByteSpan out) {
  if (KESTREL_TRY(file.read(offset, out)) == out.size()) return {};
  return failure(Error::Kind::damaged, "the file is shorter than it should be");
}

std::vector<Result<ReadBack>> read_back(FileSystem& disk, std::span<const Range> ranges) {
  std::vector<Result<ReadBack>> reads = disk.read_medium(ranges);
  for (std::size_t i = 0; i < ranges.size(); ++i) {
    const auto alone = [&] { return disk.read_medium(ranges.subspan(i, 1)).front(); };
    reads[i] = persist(*ranges[i].file, std::move(reads[i]), alone);
  }
  return reads;
}

Result<ReadBack> read_back(FileSystem& disk, File& file, std::uint64_t offset, ByteSpan out) {
  return read_back(disk, std::array{Range{&file, offset, out}}).front();
}

Result<std::size_t> read_patiently(File& file, std::uint64_t offset, ByteSpan out) {
  const auto read = [&] { return file.read(offset, out); };
  return persist(file, read(), read);
}

Result<Bytes> read_file(FileSystem& disk, const std::string& path, std::uint64_t bytes_max) {
  const auto file = KESTREL_TRY(disk.open(path, Access::read));
  const std::uint64_t size = KESTREL_TRY(file->stat()).size;
  if (size > bytes_max) return failure(Error::Kind::damaged, "{} is larger than such a file can be", path);
  Bytes bytes(size);
  bytes.resize(KESTREL_TRY(file->read(0, bytes)));
  return bytes;
}

Status replace_file(FileSystem& disk, const std::string& path, ByteView bytes, Access access) {
  return replace_file(
      disk, path, [&](File& file) { return file.write(0, bytes); }, access);
}

Status replace_file(FileSystem& disk, const std::string& path, const std::function<Status(File&)>& fill,
                    Access access) {
  const std::string temporary = draft_of(path);
  KESTREL_TRY(remove_tree(disk, temporary));
  const auto file = KESTREL_TRY(disk.open(temporary, access));
  if (Status filled = fill(*file); !filled) {
    std::ignore = disk.remove(temporary);  // a full disk needs the space back
    return filled;
  }
  KESTREL_TRY(file->sync());
  KESTREL_TRY(disk.rename(temporary, path));
  return disk.sync_folder(parent_of(path));
}

Status make_folders(FileSystem& disk, const std::string& path) {
  const auto found = disk.stat(path);
  if (found && (found->kind == Kind::folder || found->kind == Kind::link)) return {};
  if (found) return failure(Error::Kind::bad_input, "{} is not a folder", path);
  const std::string parent = parent_of(path);
  if (parent != path) KESTREL_TRY(make_folders(disk, parent));
  if (auto made = disk.make_folder(path); !made && made.error().kind != Error::Kind::exists) return made;
  return disk.sync_folder(parent);
}

Status make_own_folder(FileSystem& disk, const std::string& parent, const std::string& path, bool closed) {
  KESTREL_TRY(make_folders(disk, parent));
  Status made = closed ? disk.make_private_folder(path) : disk.make_folder(path);
  if (!made && made.error().kind != Error::Kind::exists) return made;
  if (KESTREL_TRY(disk.stat(path)).kind != Kind::folder) {
    return failure(Error::Kind::bad_input, "{} is not a folder: move it away", path);
  }
  std::ignore = disk.sync_folder(parent_of(parent));  // which this user may not be allowed to read
  Status synced = disk.sync_folder(parent);
  if (made && !synced) std::ignore = disk.remove(path);
  return synced;
}

Status make_private_folder(FileSystem& disk, const std::string& path) {
  KESTREL_TRY(make_folders(disk, parent_of(path)));
  Status made = disk.make_private_folder(path);
  if (!made && made.error().kind != Error::Kind::exists) return made;
  return disk.sync_folder(parent_of(path));
}

Status check_not_mounted(FileSystem& disk, const std::string& folder) {
  if (!disk.is_mount_point(folder)) return {};
  return failure(Error::Kind::denied, "something is mounted on {}, and is left alone: unmount it", folder);
}

Status remove_tree(FileSystem& disk, const std::string& path) {
  const auto found = disk.stat(path);
  if (!found) return found.error().kind == Error::Kind::not_found ? Status{} : tl::unexpected(found.error());
  if (found->kind == Kind::folder) {
    KESTREL_TRY(check_not_mounted(disk, path));
    for (const Entry& entry : KESTREL_TRY(disk.list(path))) {
      const std::string child = join(path, entry.name);
      KESTREL_TRY(entry.kind == Kind::folder ? remove_tree(disk, child) : disk.remove(child));
    }
  }
  return disk.remove(path);
}

// A hole is punched and not merely skipped, since a repair writes over wrong bytes.
Status write_with_holes(File& file, std::uint64_t offset, ByteView bytes) {
  static constexpr std::array<std::uint8_t, 4096> kBlock{};
  constexpr std::size_t kHoleBytesMin = 16 << 10;  // or a database with empty pages would lie in thousands of pieces
  const auto block_at = [&](std::size_t at) {
    return bytes.subspan(at, std::min(bytes.size() - at, kBlock.size() - (offset + at) % kBlock.size()));
  };
  const auto is_zeros = [](ByteView part) { return std::equal(part.begin(), part.end(), kBlock.begin()); };
  std::size_t written = 0;
  for (std::size_t start = 0, end = 0; start < bytes.size(); start = end += block_at(end).size()) {
    while (end < bytes.size() && is_zeros(block_at(end))) end += block_at(end).size();
    if (end - start < kHoleBytesMin) continue;
    if (!file.punch_hole(offset + start, end - start)) break;
    if (start > written) KESTREL_TRY(file.write(offset + written, bytes.subspan(written, start - written)));
    written = end;
  }
  if (written < bytes.size()) return file.write(offset + written, bytes.subspan(written));
  return bytes.empty() || KESTREL_TRY(file.stat()).size >= offset + written ? Status{} : file.resize(offset + written);
}

}  // namespace kestrel::disk
