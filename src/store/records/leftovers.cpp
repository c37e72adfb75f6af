#include "store/records/leftovers.hpp"

#include <charconv>
#include <map>

#include "store/records/paths.hpp"
#include "store/records/records.hpp"

namespace kestrel::records {
namespace {

constexpr std::size_t kKeptMax = 1000;

}  // namespace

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

}  // namespace kestrel::records
