#include "store/staged_mark.hpp"

#include "store/paths.hpp"
#include "store/replaced.hpp"

namespace kestrel::store {
namespace {

// Whether it has content, and none that was written for the version with this stamp.
Result<bool> is_foreign(disk::FileSystem& disk, const std::string& top, std::int64_t stamp_ns) {
  bool has_content = false;
  const auto is_stamped = [&](const std::string& /*path*/, const disk::Stat& found) {
    if (found.kind != disk::Kind::file || found.size == 0) return false;
    has_content = true;
    return stamp_ns != 0 && found.modified_ns == stamp_ns;
  };
  return !KESTREL_TRY(disk::find_beneath(disk, top, is_stamped)) && has_content;
}

}  // namespace

bool is_marked_staged(disk::FileSystem& disk, const std::string& top) {
  return disk.stat(paths::staged_mark(top)) &&
         !disk::exists(disk, top + std::string(paths::kSwitchingSuffix)).value_or(true);
}

Status mark_staged(const Context& context, const Ledger& ledger) {
  disk::FileSystem& disk = context.disk;
  const std::string workshop = paths::workshop(context.config.out),
                    top = paths::staged(context.config.out, ledger.head);
  const std::string mark = paths::staged_mark(top);
  KESTREL_TRY(disk::make_folders(disk, workshop));
  if (!KESTREL_TRY(disk::exists(disk, mark))) {
    if (!ledger.in_out() && KESTREL_TRY(is_foreign(disk, top, ledger.stamp_ns))) {
      const std::string replaced = KESTREL_TRY(next_replaced_path(context, ledger.head, false));
      KESTREL_TRY(disk.rename(top, replaced));
      KESTREL_TRY(disk.sync_folder(workshop));
    }
    // A full disk is told later, with the room that the version needs.
    const auto made = disk.open(mark, disk::Access::create_new);
    if (!made && made.error().kind != Error::Kind::no_space) return tl::unexpected(made.error());
  }
  return disk.sync_folder(workshop);
}

}  // namespace kestrel::store
