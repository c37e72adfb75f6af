#include "store/publish/promote.hpp"

#include "store/publish/patching.hpp"
#include "store/publish/way_back.hpp"
#include "store/records/paths.hpp"
#include "store/records/publications.hpp"
#include "store/records/snapshot.hpp"

namespace kestrel::publish {
namespace {

// Before the new version is on record, since a peer then removes the old one's folder.
Result<bool> hand_on_snapshot(disk::FileSystem& disk, const std::string& state, const bundle::SignedHead& trial,
                              const bundle::SignedHead& promoted) {
  const std::string from = records::find_snapshot(disk, state, trial);
  if (from.empty()) return false;
  const std::string to = records::snapshot_path(state, promoted.id());
  KESTREL_TRY(disk::make_private_folder(disk, disk::parent_of(to)));
  const Status linked = records::link_snapshot(disk, from, to);
  KESTREL_TRY(linked || disk.stat(records::base_of(from)) ? linked : disk.rename(from, to));  // FAT has no links
  return true;
}

}  // namespace

Result<Published> promote(disk::FileSystem& disk, const PublishRequest& request) {
  Lineage lineage = KESTREL_TRY(Lineage::open(disk, request));
  if (!lineage.newest()) return lineage.unknown();
  const bundle::SignedHead trial = *lineage.newest();
  if (request.number.value_or(trial->number) != trial->number) {
    return failure(Error::Kind::bad_input, "only the newest version of {} can be promoted, and that is v{}",
                   request.name, trial->number);
  }
  if (trial->withdrawn) return failure(Error::Kind::bad_input, "{} has been withdrawn: publish it again", request.name);
  if (trial->audience.empty()) {
    const auto last = records::read_publication(disk, request.state, request.name);
    if (last && last->publisher == request.fleet() && last->ignored_for(trial)) {
      return failure(Error::Kind::bad_input,
                     "{}, and has another {} v{} for all. To send your files, publish them again", last->complaint(),
                     request.name, trial->number);
    }
    // Another machine's version may have undone something, and this command names no files to vouch for.
    if (last && last->id == trial.id()) KESTREL_TRY(lineage.reaffirm());
    return Published{.head = *trial, .signed_head = trial, .unchanged = true};
  }
  const records::VersionStatus* record = lineage.record();
  if (record == nullptr || !record->was_published_here()) {
    return failure(Error::Kind::not_found,
                   "this machine has no record of publishing {} v{}. Promote it where it was published, or publish its "
                   "files here without --to",
                   request.name, trial->number);
  }
  const std::string top = record->place == records::VersionStatus::Place::published ? record->path : record->origin;
  const bundle::Index index = KESTREL_TRY(records::read_index(disk, request.state, trial));

  Published published{.head = KESTREL_TRY(lineage.as_promoted()), .promoted = true};
  if (request.dry_run) return published;
  const bundle::SignedHead head = KESTREL_TRY(request.sign(published.head));
  published.signed_head = head;
  WayBack way_back(disk, request, head, index);  // the rest may have got another version since the trial was signed
  if (const Status kept = way_back.keep(lineage, top); !kept) published.no_way_back = kept.error().message;
  published.has_snapshot = KESTREL_TRY(hand_on_snapshot(disk, request.state, trial, head));
  if (const Status handed = hand_on_patch(disk, request, lineage, head); !handed)
    published.patch.problem = handed.error().message;
  if (const Status recorded = lineage.record(head, index, top); !recorded) {
    if (published.has_snapshot && records::find_snapshot(disk, request.state, trial).empty()) {
      std::ignore = disk.rename(records::snapshot_path(request.state, head.id()),
                                records::snapshot_path(request.state, trial.id()));
    }
    return tl::unexpected(recorded.error());
  }
  if (lineage.peer() == nullptr) records::drop_snapshots(disk, request.state, request.name, std::span(&head, 1));
  way_back.trim();
  return published;
}

}  // namespace kestrel::publish
