#include "store/records/links_folders.hpp"

#include <mutex>

#include "core/crypto/hash.hpp"
#include "store/records/leftovers.hpp"
#include "store/records/paths.hpp"
#include "store/records/pointer.hpp"

namespace kestrel::records {
namespace {

constexpr std::uint64_t kPathBytesMax = 4096;

std::string last_note(const std::string& state) { return disk::join(state, "last-links"); }

// Each note is named after the hash of the path that it holds.
std::string notes_folder(const std::string& state) { return disk::join(state, "links-folders"); }

// The default one needs no note.
Result<std::vector<std::string>> read_links_folders(disk::FileSystem& disk, const std::string& state) {
  std::vector<std::string> folders{default_links(state)};
  if (!KESTREL_TRY(exists(disk, notes_folder(state)))) return folders;
  for (const disk::Entry& note : KESTREL_TRY(disk.list(notes_folder(state)))) {
    if (note.name.ends_with(".new")) continue;
    const Bytes path = KESTREL_TRY(disk::read_file(disk, disk::join(notes_folder(state), note.name), kPathBytesMax));
    folders.emplace_back(as_text(path));
  }
  return folders;
}

}  // namespace

std::string default_links(const std::string& state) { return disk::join(state, "links"); }

bool is_closed_to_readers_of(disk::FileSystem& disk, const std::string& links, const std::string& out) {
  constexpr std::uint32_t kOthersMayPass = 0001;
  for (std::string at = links; at != disk::parent_of(at) && !paths::within(out, at); at = disk::parent_of(at)) {
    if (const auto folder = disk.stat(at); folder && (folder->mode & kOthersMayPass) == 0) return true;
  }
  return false;
}

Status note_links_folder(disk::FileSystem& disk, const std::string& state, const std::string& links) {
  static std::mutex mutex;  // all bundles share the note
  const std::scoped_lock lock(mutex);
  const std::string note = disk::join(notes_folder(state), to_hex(crypto::sha256(as_bytes(links))));
  if (links == default_links(state) || KESTREL_TRY(exists(disk, note))) return {};
  KESTREL_TRY(disk::make_own_folder(disk, state, notes_folder(state)));
  return disk::replace_file(disk, note, as_bytes(links));
}

std::string read_last_links(disk::FileSystem& disk, const std::string& state) {
  const Result<Bytes> path = disk::read_file(disk, last_note(state), kPathBytesMax);
  return path && as_text(*path).starts_with('/') ? std::string(as_text(*path)) : default_links(state);
}

Status note_last_links(disk::FileSystem& disk, const std::string& state, const std::string& links) {
  return links == read_last_links(disk, state) ? Status{} : disk::replace_file(disk, last_note(state), as_bytes(links));
}

Result<std::vector<std::string>> list_saved_over_links(disk::FileSystem& disk, const std::string& state,
                                                       const std::string& bundle_name) {
  std::vector<std::string> found;
  for (const std::string& links : KESTREL_TRY(read_links_folders(disk, state))) {
    std::string name = disk::join(links, bundle_name);
    if (KESTREL_TRY(is_listed(disk, name)) && !Pointer::is_fixed_link(disk.read_link(name).value_or(""), bundle_name))
      found.push_back(std::move(name));
  }
  return found;
}

}  // namespace kestrel::records
