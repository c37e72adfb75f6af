#include "store/publish/way_back.hpp"

#include "bundle/pages.hpp"
#include "bundle/stream.hpp"
#include "core/disk/files.hpp"
#include "store/publish/segment_sources.hpp"
#include "store/publish/snapshot_draft.hpp"
#include "store/records/snapshot.hpp"
#include "store/records/versions.hpp"

namespace kestrel::publish {
namespace {

using Indexed = Lineage::Indexed;

std::optional<Indexed> read_indexed(disk::FileSystem& disk, const std::string& state, const bundle::SignedHead& head) {
  auto index = records::read_index(disk, state, head);
  return index ? std::optional(Indexed{head, std::move(*index)}) : std::nullopt;
}

// The same files have another content hash if they were packed in another way. Those of `head` are at `top`.
Result<bool> changes_nothing(disk::FileSystem& disk, const PublishRequest& request, const Indexed& old,
                             const bundle::Head& head, const bundle::Index& index, const std::string& top) {
  if (old.head->is_private != head.is_private || old.index.tree != index.tree) return false;
  const auto plain = &bundle::Segment::plain;
  const auto end = &bundle::Segment::end;
  if (std::ranges::equal(old.index.segments, index.segments, {}, end, end))
    return std::ranges::equal(old.index.segments, index.segments, {}, plain, plain);
  if (top.empty()) return failure(Error::Kind::not_found, "the files are not at hand");
  const auto read = std::bind_front(bundle::read_stream, std::ref(disk), top, std::cref(index.tree));
  return KESTREL_TRY(find_changes(read, index, old.index, request.build.parallel)).none();
}

std::optional<Earlier> earlier_of(const records::Replaced& noted) {
  auto index = bundle::load_index(*noted.head, noted.pages);
  if (!index) return std::nullopt;
  return Earlier{{noted.head, std::move(*index)}, noted.head->audience, noted.top};
}

// A machine that did not sign a version may still have installed the one before it.
std::optional<Earlier> find_installed(disk::FileSystem& disk, const PublishRequest& request,
                                      const bundle::SignedHead& head) {
  const auto versions = records::read_versions_named(disk, request.state, request.name, request.fleet());
  if (!versions) return std::nullopt;
  const auto parent = std::ranges::find_if(versions->ledgers, [&](const records::Ledger& ledger) {
    return ledger.head->audience.empty() && records::directly_precedes(ledger.head, *head);
  });
  if (parent == versions->ledgers.end() || records::has_unseen_between(*parent->head, *head)) return std::nullopt;
  std::optional<Indexed> earlier = read_indexed(disk, request.state, parent->head);
  return earlier ? std::optional(Earlier{std::move(*earlier), {}, parent->in_out() ? parent->top() : ""})
                 : std::nullopt;
}

// It passes over what changed no file. Earlier releases noted such a version too.
std::optional<Earlier> find_before(disk::FileSystem& disk, const PublishRequest& request,
                                   const bundle::SignedHead& head) {
  std::optional<Earlier> earlier = find_noted(disk, request, head);
  const bool is_noted = earlier.has_value();
  if (!is_noted) earlier = find_installed(disk, request, head);
  if (!earlier || earlier->version.head->total_bytes != head->total_bytes) return earlier;
  const auto& [before, index] = earlier->version;
  if (const std::optional<Indexed> later = read_indexed(disk, request.state, head)) {
    const Result<bool> same = changes_nothing(disk, request, *later, *before, index,
                                              is_noted ? "" : earlier->top);  // a published folder may have been edited
    if (same) return *same ? find_before(disk, request, before) : earlier;
  }
  return is_noted ? earlier : std::nullopt;
}

// All who have had a version since the last one that was for every machine. The others need not be disturbed.
bundle::Audience machines_on_trial(const Lineage& lineage) {
  bundle::Audience all;
  for (const bundle::SignedHead& head : lineage.standing())
    all.insert(all.end(), head->audience.begin(), head->audience.end());
  return bundle::as_set(all, bundle::kAudienceBytesMax).value_or(bundle::Audience{});
}

std::optional<Earlier> find_what_the_rest_has(disk::FileSystem& disk, const PublishRequest& request,
                                              const Lineage& lineage) {
  const bundle::SignedHead& newest = lineage.newest().value();
  std::optional<Earlier> earlier = find_noted(disk, request, newest);
  const bundle::SignedHead* general = lineage.general();
  if (general != nullptr && (!earlier || earlier->version.head.id() != general->id())) {
    // The rest may have a later one, of which this machine has not heard.
    const bool has_gap = (*general)->number + newest->trials + 1 < newest->number;
    if (has_gap || records::has_unseen_between(**general, *newest)) return std::nullopt;
    std::optional<Indexed> indexed = read_indexed(disk, request.state, *general);
    earlier = indexed ? std::optional(Earlier{std::move(*indexed)}) : std::nullopt;
  }
  // All machines have that already, if the only trial is a rollback to it.
  if (!earlier || (lineage.standing().size() == 2 && newest->restores == earlier->version.head->number))
    return std::nullopt;
  earlier->audience = machines_on_trial(lineage);
  return earlier;
}

}  // namespace

std::optional<Earlier> find_noted(disk::FileSystem& disk, const PublishRequest& request,
                                  const bundle::SignedHead& head) {
  const auto noted = records::Past(disk, request.state, request.name).before(head, request.fleet());
  return noted ? earlier_of(*noted) : std::nullopt;
}

std::vector<Earlier> find_way_back(disk::FileSystem& disk, const PublishRequest& request, const Lineage& lineage) {
  const bundle::SignedHead& newest = lineage.newest().value();
  const records::Past past(disk, request.state, request.name);
  const bool is_unfinished = lineage.unfinished_rollback().has_value();
  std::vector<Earlier> steps;
  for (const records::Replaced& trial :
       is_unfinished ? past.due_after(newest->number, request.fleet()) : past.ended_by(newest, request.fleet())) {
    std::optional<Earlier> earlier = earlier_of(trial);
    if (!earlier) return {};
    steps.push_back(std::move(*earlier));
  }
  if (is_unfinished || !steps.empty()) return steps;
  std::optional<Earlier> earlier =
      newest->audience.empty() ? find_before(disk, request, newest) : find_what_the_rest_has(disk, request, lineage);
  if (earlier) steps.push_back(std::move(*earlier));
  return steps;
}

WayBack::WayBack(disk::FileSystem& disk, const PublishRequest& request, const bundle::SignedHead& head,
                 const bundle::Index& index)
    : disk_(disk),
      request_(request),
      head_(head),
      index_(index),
      past_(disk, request.state, request.name),
      needed_{head->number} {}

// A version that only some machines got is passed over, since the rest must not "go back" to it.
Status WayBack::keep(const Lineage& lineage, const std::string& top) {
  for (const bundle::SignedHead& head : lineage.standing_beside(*head_)) needed_.insert(head->number);
  for (const records::Replaced& trial : past_.due_after(head_->number, request_.fleet()))
    needed_.insert({trial.head->number, past_.unfinished(head_->number).value_or(0)});
  const bundle::SignedHead* general = lineage.general();
  if (general == nullptr || (*general)->withdrawn) return {};
  const bundle::SignedHead& newest = lineage.standing().front();
  std::optional<Earlier> noted = newest->audience.empty() ? std::nullopt : find_noted(disk_, request_, newest);
  if (noted && noted->version.head.id() != general->id()) noted.reset();
  if (records::has_unseen_between(**general, *head_))
    return failure(Error::Kind::not_found,
                   "numbers were skipped, and this machine cannot rule out that the fleet had a later version than v{}",
                   (*general)->number);
  std::optional<records::Replaced> earlier = past_.before(*general, request_.fleet());
  if (lineage.has_overruled_a_version()) earlier.reset();
  if (earlier && !head_->audience.empty()) needed_.insert(earlier->head->number);  // the trials may come to nothing
  std::optional<Indexed> old = noted ? std::move(noted->version) : read_indexed(disk_, request_.state, *general);
  if (!old) return {};
  if (!KESTREL_TRY(changes_nothing(disk_, request_, *old, *head_, index_, top)))
    return keep_replaced(std::move(*old), noted ? &newest : nullptr);
  if (earlier) KESTREL_TRY(note(std::move(*earlier), general));
  return keep_ended_trials(lineage, top);
}

// Only a version that ends them all, for just their machines, leads back to them. A rollback is for all machines if it
// has no room for so many names.
Status WayBack::keep_ended_trials(const Lineage& lineage, const std::string& top) {
  if (head_->audience.empty() ? request_.restores == 0 : lineage.standing_beside(*head_).size() > 1) return {};
  bool changes_any = false;  // from there on each counts, since it may take machines from an earlier one
  for (std::size_t at = lineage.standing().size() - 1; at-- > 0;) {
    std::optional<Indexed> trial = read_indexed(disk_, request_.state, lineage.standing()[at]);
    if (!trial) continue;
    changes_any = changes_any || !KESTREL_TRY(changes_nothing(disk_, request_, *trial, *head_, index_, top));
    if (changes_any) KESTREL_TRY(keep_replaced(std::move(*trial), nullptr));
  }
  return {};
}

Status WayBack::note(records::Replaced replaced, const bundle::SignedHead* former) {
  needed_.insert(replaced.head->number);
  replaced.successors = {{head_.id(), head_->root.hash}};
  if (former != nullptr) replaced.successors.push_back({former->id(), (*former)->root.hash});
  return past_.note(replaced);
}

Status WayBack::keep_replaced(Indexed version, const bundle::SignedHead* former) {
  Old old{std::move(version)};
  for (const bundle::Segment& segment : old.index.segments) old.dropped.emplace(segment.plain, segment.offset);
  for (const bundle::Segment& segment : index_.segments) old.dropped.erase(segment.plain);
  for (const auto& [plain, offset] : old.dropped) old.dropped_bytes += plain.bytes;
  const auto record = records::read_ledger(disk_, request_.state, to_hex(old.head.id()));
  const bool has_files = record && (record->served_in_place() || record->in_out());
  KESTREL_TRY(note(
      {old.head, old.index.pages, {}, has_files ? record->path : "", record && record->was_published_here()}, former));
  const std::string path = past_.bytes_path(old.head->number);
  const std::string snapshot = records::find_snapshot(disk_, request_.state, old.head);
  if (snapshot.empty()) return copy_dropped(old);  // what a trial has kept may be the only source
  KESTREL_TRY(records::remove_snapshot(disk_, path));
  if (!records::link_snapshot(disk_, snapshot, path)) return copy_dropped(old);
  linked_.push_back(std::move(old));
  return disk_.sync_folder(disk::parent_of(path));
}

Status WayBack::copy_dropped(const Old& old) {
  const std::string path = past_.bytes_path(old.head->number);
  // Of the disks that may lack modes, most lack holes too.
  const std::uint64_t bytes = disk_.may_lack_modes(request_.state) ? old.head->total_bytes : old.dropped_bytes;
  if (KESTREL_TRY(disk_.free_bytes(request_.state)) < SnapshotDraft::room_needed(bytes, bytes))
    return failure(Error::Kind::no_space, "the state folder's disk is too full");
  SegmentSources sources(disk_, request_.state);
  sources.add_stream(path, old.index);
  sources.add_recorded(old.head, old.index);
  const auto fill = [&](disk::File& file) -> Status {
    for (const auto& [plain, offset] : old.dropped) {
      const Bytes segment = KESTREL_TRY(sources.read(plain));
      KESTREL_TRY(file.write(offset, segment));
    }
    return {};
  };
  KESTREL_TRY(disk::replace_file(disk_, path, fill, disk::Access::create_private));
  return records::remove_base(disk_, path);
}

void WayBack::trim() {
  // A peer that serves a rollback's files would take their loss for damage. It removes them with the version's record.
  const auto is_served = [&](std::uint64_t it) {
    if (!disk_.stat(past_.files_path(it)) || !records::peer_is_running(disk_, request_.state)) return false;
    const auto versions = records::read_versions(disk_, request_.state, request_.fleet());
    return versions && std::ranges::any_of(versions->ledgers, [&](const records::Ledger& ledger) {
             return ledger.head->name == request_.name && ledger.head->number == it;
           });
  };
  std::ignore = past_.drop_if([&](std::uint64_t it) { return !needed_.contains(it) && !is_served(it); });
  for (const Old& old : linked_) {
    // A copy, since the peer may still serve the snapshot to those who are finishing that version.
    if (2 * old.dropped_bytes <= old.head->total_bytes) std::ignore = copy_dropped(old);
    if (!is_served(old.head->number)) std::ignore = disk::remove_tree(disk_, past_.files_path(old.head->number));
  }
}

}  // namespace kestrel::publish
