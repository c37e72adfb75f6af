#include "store/parting.hpp"

#include "bundle/names.hpp"
#include "store/in_use.hpp"
#include "store/paths.hpp"
#include "store/sharing.hpp"

namespace kestrel::store {
namespace {

// The staged ones come first, so that a walk in this order misses none that is installed meanwhile.
std::vector<std::string> trees_in_use(const Context& context, const std::string& bundle_name) {
  const auto list = [&](const std::string& folder) {
    return context.disk.list(folder).value_or(std::vector<disk::Entry>{});
  };
  std::vector<std::string> tops;
  const std::string workshop = paths::workshop(context.config.out), versions = paths::versions(context.config.state);
  for (const disk::Entry& entry : list(workshop)) {
    if (paths::is_staged_name(entry.name)) tops.push_back(disk::join(workshop, entry.name));
  }
  std::set<std::string> names{bundle_name};
  for (const disk::Entry& version : list(versions)) {
    for (const disk::Entry& label : list(disk::join(versions, version.name))) {
      const std::size_t mark = label.name.find(paths::kLabelMark);
      if (mark != std::string::npos) names.insert(label.name.substr(0, mark));
    }
  }
  for (const std::string& name : names) tops.push_back(disk::join(context.config.out, name));
  return tops;
}

}  // namespace

Status replace_with_copy(disk::FileSystem& disk, const std::string& top, const std::string& path) {
  const std::string spare = top + std::string(paths::kPartSuffix);
  const auto replace = [&]() -> Status {
    KESTREL_TRY(disk::remove_tree(disk, spare));
    const disk::Stat before = KESTREL_TRY(disk.stat(path));
    KESTREL_TRY(copy_file(disk, path, spare));
    std::ignore = KESTREL_TRY(disk.open(spare, disk::Access::read))->set_mode(before.mode & 0700);
    if (KESTREL_TRY(disk.stat(path)) != before) {
      return failure(Error::Kind::busy, "{} changed while it was being copied", bundle::shown(path));
    }
    return disk.rename(spare, path);
  };
  Status replaced = replace();
  if (!replaced) std::ignore = disk.remove(spare);
  return replaced ? disk.sync_folder(disk::parent_of(path)) : replaced;
}

void Parting::find_linked() {
  decltype(trees_) trees;
  for (const std::string& top : trees_in_use(context_, bundle_name_)) {
    trees.emplace_back(top, context_.disk.stat(top).value_or(disk::Stat{}).inode);
  }
  if (std::exchange(trees_, std::move(trees)) == trees_) return;
  linked_.clear();
  staged_.clear();
  for (const auto& [top, inode] : trees_) {
    // One staged tree must not wait for another, which may go only once the first is installed.
    const bool staged = paths::is_staged_name(disk::name_of(top)) && !paths::is_staged_name(disk::name_of(top_));
    any_file(context_.disk, top, [&](const std::string& /*path*/, const disk::Stat& stat) {
      if (stat.names > 1) linked_.emplace(stat.device, stat.inode);
      if (stat.names > 1 && staged) staged_.emplace(stat.device, stat.inode);
      return false;
    });
  }
}

Status Parting::part(const std::string& path) {
  Status parted;
  bool looked = false;
  any_file(context_.disk, path, [&](const std::string& file, const disk::Stat& stat) {
    if (stat.names <= 1) return false;
    if (!std::exchange(looked, true)) find_linked();
    if (staged_.contains({stat.device, stat.inode}) && hides_writers(context_.disk, file)) {
      parted = failure(Error::Kind::busy,
                       "the peer cannot tell whether a program still has {} open, so it moves to _aside once no "
                       "unfinished version shares it",
                       bundle::shown(file));
    } else if (linked_.contains({stat.device, stat.inode})) {
      parted = replace_with_copy(context_.disk, top_, file);
    }
    return !parted;
  });
  return parted;
}

}  // namespace kestrel::store
