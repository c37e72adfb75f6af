#include "store/installing/unrecorded.hpp"

#include "records/leftovers.hpp"
#include "records/paths.hpp"

namespace kestrel::store {

Result<bool> Unrecorded::has_later_version(const Ledger& target) {
  if (target.head->withdrawn) return false;
  // Files that are served in place are here at once, so they count only after the records of the withdrawn have gone.
  const auto is_later = [&](const Ledger* it) {
    return !history_.withdrawn(*it, target) &&
           (it->in_out() || (it->served_in_place() && !history_.has_withdrawn(target)));
  };
  if (std::ranges::any_of(history_.all_ledgers(target), is_later)) return true;
  const auto homes = KESTREL_TRY(records::list_homes(context_.disk, context_.config.out, target.head->name));
  return std::ranges::any_of(homes, [&](const Home& it) { return !it.adopted && !is_withdrawn(history_, it, target); });
}

Result<std::vector<std::string>> Unrecorded::list(std::span<const std::string> places, const Ledger& target) {
  disk::FileSystem& disk = context_.disk;
  std::vector<std::string> found;
  for (const std::string& place : places) {
    const std::string out = disk::parent_of(place);
    std::vector<std::string> folders = records::list_aside(disk, out, target.head->name);
    for (const Home& home : KESTREL_TRY(records::list_homes(disk, out, target.head->name))) {
      if (home.adopted && history_.record_of(home, target) == nullptr) folders.push_back(home.folder);
    }
    for (std::string& folder : folders) {
      if (KESTREL_TRY(records::has_files(disk, {.folder = folder}))) found.push_back(std::move(folder));
    }
  }
  const std::string path = paths::installed(context_.config.out, target.head);
  if (KESTREL_TRY(records::is_listed(disk, path)) && records::shown_top(disk, path) == path &&
      history_.recorded_at_name(target) == nullptr && !context_.originals.in_the_way(path, false))
    found.push_back(path);
  return found;
}

Result<std::vector<std::string>> Unrecorded::find_doubtful(std::span<const std::string> places, const Ledger& target) {
  disk::FileSystem& disk = context_.disk;
  const std::string mark = disk::join(paths::workshop(context_.config.out),
                                      fmt::format("_doubt.{}{}", target.head->name, paths::kLabelMark));
  const bool is_marked = KESTREL_TRY(exists(disk, mark));
  if (!is_marked && !in_doubt_ && KESTREL_TRY(has_later_version(target))) return std::vector<std::string>{};
  std::vector<std::string> found = KESTREL_TRY(list(places, target));
  in_doubt_ = !found.empty();
  if (in_doubt_ != is_marked) std::ignore = in_doubt_ ? disk::replace_file(disk, mark, ByteView{}) : disk.remove(mark);
  return found;
}

}  // namespace kestrel::store
