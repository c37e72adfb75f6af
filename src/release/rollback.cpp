#include "release/rollback.hpp"

#include <fmt/format.h>

#include "bundle/stream.hpp"
#include "release/lineage.hpp"
#include "release/past.hpp"
#include "release/patching.hpp"
#include "store/patch_paths.hpp"

namespace kestrel::release {
namespace {

bool has_same_content(const bundle::Head& a, const bundle::Head& b) {
  return a.root == b.root && a.is_private == b.is_private && a.withdrawn == b.withdrawn;
}

// A head that lost to another of its number was never the fleet's. Heads of 0.1.0 name no ancestors.
bool comes_before(const bundle::SignedHead& earlier, const bundle::Head& later) {
  const auto& marks = later.ancestry.marks;
  return marks.empty() ? earlier->number + 1 == later.number : marks.front() == bundle::Ancestry::mark_of(earlier.id());
}

Result<Past::Version> choose(const std::vector<Past::Version>& versions, const bundle::SignedHead& newest,
                             std::optional<std::uint64_t> number) {
  std::vector<std::uint64_t> known;
  const bundle::Head* later = &*newest;
  for (const Past::Version& version : versions) {
    const bundle::Head& head = *version.head;
    const bool usable = !head.withdrawn && !has_same_content(head, *newest);
    const bool in_line = comes_before(version.head, *later);
    if (usable && (number ? head.number == *number : in_line)) return version;
    if (in_line) later = &head;
    if (usable) known.push_back(head.number);
  }
  const std::string wanted =
      number ? fmt::format("version {} of {} with other content than it has now", *number, newest->name)
             : fmt::format("what {} had before version {}", newest->name, later->number);
  return failure(Error::Kind::not_found, "this machine has no record of {}. {}", wanted,
                 known.empty()
                     ? "Publish the earlier files again"
                     : fmt::format("It can go back with --content-of, to version {}", fmt::join(known, " or ")));
}

bool has_every_byte(disk::FileSystem& disk, const std::string& top, const bundle::Index& index,
                    const bundle::BuildOptions& options) {
  if (top.empty() || !disk.stat(top)) return false;
  return bundle::for_each(options.parallel, index.segments.size(),
                          [&](std::size_t segment) -> Status {
                            KESTREL_TRY(bundle::read_segment(disk, top, index, static_cast<std::uint32_t>(segment)));
                            return {};
                          })
      .has_value();
}

}  // namespace

Result<RolledBack> roll_back(disk::FileSystem& disk, const PublishRequest& request, const RollbackRequest& rollback) {
  Lineage lineage = KESTREL_TRY(Lineage::open(disk, request));
  if (!lineage.newest()) return lineage.unknown();
  const bundle::SignedHead newest = *lineage.newest();
  const Past past(disk, request);
  const Past::Version earlier = KESTREL_TRY(choose(past.versions(), newest, rollback.content_of));
  const bundle::Index index = KESTREL_TRY(past.index_of(earlier.head));

  const std::string snapshot = store::paths::snapshot(request.state, earlier.head);
  const std::array tops{earlier.origin, snapshot};
  const auto* const whole =
      std::ranges::find_if(tops, [&](const auto& top) { return has_every_byte(disk, top, index, request.build); });
  if (whole == tops.end() && !rollback.from_fleet) {
    return failure(Error::Kind::not_found,
                   "this machine no longer has the files of version {} of {}, and no other may have them. Publish "
                   "them again from a copy. A laptop keeps the version before its last update while it has room: to "
                   "rely on that, add --from-fleet",
                   earlier.head->number, request.name);
  }

  RolledBack result{.content_of = earlier.head->number};
  Published& published = result.published;
  const std::optional<Lineage::Indexed> left = lineage.newest_indexed();
  if (whole != tops.end() && left) {
    published.changes = KESTREL_TRY(find_changes(disk, *whole, index, left->index, request.build.parallel));
    published.compared_number = left->head->number;
  }
  KESTREL_TRY(lineage.refresh());
  if (lineage.newest()->id() != newest.id()) {
    return failure(Error::Kind::busy, "another version of {} has just been published: see kestrel status",
                   request.name);
  }
  published.previous_number = newest->number;
  published.head = KESTREL_TRY(lineage.as_next(*earlier.head));
  published.head.floor = published.head.number;
  if (request.dry_run) return result;

  published.signed_head = KESTREL_TRY(bundle::SignedHead::sign(published.head, request.key));
  // The peer serves from the snapshot whatever the published folder has lost since.
  const std::string renamed = store::paths::snapshot(request.state, *published.signed_head);
  const bool moved = disk.rename(snapshot, renamed).has_value();
  const Status recorded =
      lineage.record(*published.signed_head, index, earlier.origin.empty() ? renamed : earlier.origin);
  if (!recorded && moved) std::ignore = disk.rename(renamed, snapshot);
  KESTREL_TRY(Status(recorded));
  remove_outdated_patches(disk, request, published.head);
  return result;
}

}  // namespace kestrel::release
