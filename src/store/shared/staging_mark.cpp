#include "store/shared/staging_mark.hpp"

#include <charconv>

#include "store/records/paths.hpp"

namespace kestrel::store {
namespace {

std::string prefix_for(const std::string& bundle_name) { return fmt::format("_staging.{}.", bundle_name); }

struct Mark {
  std::string path;
  MarkedTree tree;
};

std::vector<Mark> list_marks(const Context& context, const std::string& bundle_name) {
  const std::string workshop = paths::workshop(context.config.out), prefix = prefix_for(bundle_name);
  std::vector<Mark> marks;
  for (const disk::Entry& entry : context.disk.list(workshop).value_or(std::vector<disk::Entry>{})) {
    const std::size_t dot = entry.name.find('.', prefix.size());
    // Another bundle's name may begin with this one's and a dot.
    if (!entry.name.starts_with(prefix) || dot != entry.name.rfind('.')) continue;
    const std::string id = entry.name.substr(prefix.size(), dot - prefix.size());
    Mark mark{disk::join(workshop, entry.name), {disk::join(workshop, fmt::format("{}@{}", bundle_name, id))}};
    std::from_chars(&entry.name[dot + 1], std::to_address(entry.name.end()), mark.tree.number);
    marks.push_back(std::move(mark));
  }
  return marks;
}

}  // namespace

Status mark_staging(const Context& context, const bundle::SignedHead& head) {
  const std::string workshop = paths::workshop(context.config.out), staged = paths::staged(context.config.out, head);
  const std::string mark = disk::join(
      workshop, fmt::format("{}{}.{}", prefix_for(head->name), staged.substr(staged.rfind('@') + 1), head->number));
  const bool is_new = !KESTREL_TRY(exists(context.disk, mark));
  if (is_new) KESTREL_TRY(context.disk.open(mark, disk::Access::create_new));
  Status synced = context.disk.sync_folder(workshop);
  if (is_new && !synced) std::ignore = context.disk.remove(mark);  // only making it again can make it durable now
  return synced;
}

std::vector<MarkedTree> list_never_installed(const Context& context, const std::string& bundle_name) {
  std::vector<MarkedTree> trees;
  for (auto& [path, tree] : list_marks(context, bundle_name)) {
    // An earlier release has then exchanged it with OUT/NAME, or was about to.
    const bool switching = exists(context.disk, tree.top + ".switching").value_or(true);
    if (!switching && context.disk.stat(tree.top)) trees.push_back(std::move(tree));
  }
  return trees;
}

Status remove_idle_marks(const Context& context, const std::string& bundle_name) {
  for (const auto& [path, tree] : list_marks(context, bundle_name)) {
    if (KESTREL_TRY(exists(context.disk, tree.top))) continue;
    // A tree that a power cut brought back without its mark would be taken for somebody's work.
    KESTREL_TRY(context.disk.sync_folder(disk::parent_of(path)));
    KESTREL_TRY(context.disk.remove(path));
  }
  return {};
}

}  // namespace kestrel::store
