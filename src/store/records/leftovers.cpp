#include "store/records/leftovers.hpp"

#include <charconv>
#include <map>

#include "bundle/names.hpp"
#include "store/inspect/companions.hpp"
#include "store/records/paths.hpp"
#include "store/records/records.hpp"

namespace kestrel::records {
namespace {

constexpr std::size_t kKeptMax = 1000, kNamedMax = 8;

// Adds the first few paths beneath `top` that are no folders, or cannot be looked into.
Status add_files(disk::FileSystem& disk, const std::string& top, std::vector<std::string>& found) {
  for (std::vector todo{top}; !todo.empty() && found.size() <= kNamedMax;) {
    const std::string folder = std::move(todo.back());
    todo.pop_back();
    const auto entries = disk.list(folder);
    if (!entries && entries.error().kind == Error::Kind::io) return tl::unexpected(entries.error());
    if (!entries && entries.error().kind != Error::Kind::not_found) found.push_back(folder);
    for (const disk::Entry& entry : entries.value_or(std::vector<disk::Entry>{}))
      (entry.kind == disk::Kind::folder ? todo : found).push_back(disk::join(folder, entry.name));
  }
  return {};
}

std::string note_path(const std::string& state, const bundle::VersionId& version) {
  return disk::join(paths::version(state, version), "leftovers");
}

}  // namespace

std::vector<std::string> read_kept(disk::FileSystem& disk, const Home& home) {
  const Bytes body = Records(Records::Kind::kept)
                         .read_last(disk, home.memo(paths::kKeptMemoSuffix), Unreadable::skip)
                         .value_or(Bytes{});
  std::vector<std::string> kept;
  for (Reader in(body); in.ok() && in.left() > 0;) kept.push_back(disk::join(home.folder, as_text(in.sized())));
  return kept;
}

Status save_kept(disk::FileSystem& disk, const Home& home, std::vector<std::string> kept) {
  const std::string memo = home.memo(paths::kKeptMemoSuffix);
  if (kept.empty()) return disk::remove_tree(disk, memo);
  if (kept.size() > kKeptMax) {
    kept.resize(kKeptMax);
    kept.push_back(home.folder + '/');
  }
  Bytes body, framed;
  for (const std::string& path : kept) Writer(body).sized(as_bytes(path.substr(home.folder.size() + 1)));
  Records(Records::Kind::kept).append(framed, body);
  return disk::replace_file(disk, memo, framed);
}

std::vector<std::string> list_kept(disk::FileSystem& disk, const std::string& out, const std::string& bundle_name) {
  std::vector<std::string> kept;
  const std::string shown = shown_top(disk, disk::join(out, bundle_name));
  for (const Home& home : list_homes(disk, out, bundle_name).value_or(std::vector<Home>{})) {
    if (home.top == shown) continue;
    std::ranges::copy_if(read_kept(disk, home), std::back_inserter(kept),
                         [&](const std::string& path) { return exists(disk, path).value_or(true); });
  }
  return kept;
}

std::vector<std::string> list_aside(disk::FileSystem& disk, const std::string& out, const std::string& bundle_name) {
  std::map<std::uint64_t, std::string> numbered;
  for (const disk::Entry& entry : disk.list(paths::aside(out)).value_or(std::vector<disk::Entry>{})) {
    if (!entry.name.starts_with(bundle_name + '-')) continue;
    const std::string_view digits = std::string_view(entry.name).substr(bundle_name.size() + 1);
    std::uint64_t number = 0;
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number);
    if (error == std::errc{} && end == digits.end()) numbered[number] = disk::join(paths::aside(out), entry.name);
  }
  std::vector<std::string> folders;
  folders.reserve(numbered.size());
  for (auto& [number, folder] : numbered) folders.push_back(std::move(folder));
  return folders;
}

Result<bool> is_listed(disk::FileSystem& disk, const std::string& path) {
  if (!KESTREL_TRY(exists(disk, path))) return false;
  const std::vector<disk::Entry> entries = KESTREL_TRY(disk.list(disk::parent_of(path)));
  return std::ranges::count(entries, disk::name_of(path), &disk::Entry::name) > 0;
}

Result<bool> has_files(disk::FileSystem& disk, const Home& home) {
  std::vector<std::string> found;
  KESTREL_TRY(add_files(disk, home.folder, found));
  return !found.empty();
}

Status check_nothing_left(disk::FileSystem& disk, std::span<const std::string> places) {
  std::vector<std::string> left;
  for (const std::string& place : places) {
    const std::string out = disk::parent_of(place), name = disk::name_of(place);
    if (KESTREL_TRY(is_listed(disk, place))) left.push_back(place);
    if (auto log = KESTREL_TRY(inspect::own_log(disk, place))) left.push_back(std::move(*log));
    if (KESTREL_TRY(is_listed(disk, paths::door(out, name))))
      KESTREL_TRY(add_files(disk, paths::door(out, name), left));
    for (const std::string& folder : list_aside(disk, out, name)) KESTREL_TRY(add_files(disk, folder, left));
  }
  if (left.empty()) return {};
  std::ranges::sort(left);
  std::string named;
  for (const std::string& path : std::span(left).first(std::min(left.size(), kNamedMax)))
    named += (named.empty() ? "" : ", ") + bundle::shown(path);
  return failure(Error::Kind::exists,
                 "{} has been withdrawn, but the peer leaves what is in use, and what it cannot prove to be its own "
                 "untouched files: {}{}. Delete them, or move them away",
                 disk::name_of(places.front()), named, left.size() > kNamedMax ? " and more" : "");
}

std::string read_leftovers(disk::FileSystem& disk, const std::string& state, const bundle::VersionId& version) {
  const Records records(Records::Kind::leftovers, version);
  return std::string(as_text(records.read_last(disk, note_path(state, version), Unreadable::skip).value_or(Bytes{})));
}

void note_leftovers(disk::FileSystem& disk, const std::string& state, const bundle::VersionId& version,
                    const std::string& why) {
  const std::string path = note_path(state, version);
  Bytes framed;
  if (!why.empty()) Records(Records::Kind::leftovers, version).append(framed, as_bytes(why));
  std::ignore = why.empty() ? disk::remove_tree(disk, path) : disk::replace_file(disk, path, framed);
}

}  // namespace kestrel::records
