#include "store/publish/way_back.hpp"

#include "bundle/pages.hpp"
#include "bundle/rivalry.hpp"
#include "bundle/stream.hpp"
#include "core/disk/files.hpp"
#include "net/trust/records.hpp"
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

// What all machines had before that version's last change, if this machine has noted it.
std::optional<Earlier> find_noted(disk::FileSystem& disk, const PublishRequest& request,
                                  const bundle::SignedHead& head) {
  const auto noted = records::Past(disk, request.state, request.name).before(head, request.fleet());
  return noted ? earlier_of(*noted) : std::nullopt;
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
  if (!earlier || earlier->version.head.id() != general->id()) {
    // The rest may have a later one, of which this machine has not heard.
    const bool has_gap = (*general)->number + newest->trials + 1 < newest->number;
    if (has_gap || records::has_unseen_between(**general, *newest)) return std::nullopt;
    std::optional<Indexed> indexed = read_indexed(disk, request.state, *general);
    earlier = indexed ? std::optional(Earlier{std::move(*indexed)}) : std::nullopt;
  }
  if (earlier) earlier->audience = machines_on_trial(lineage);
  return earlier;
}

// Otherwise a colleague or a thief may have made the last change, and this machine has not seen what that replaced.
bool has_one_history(const PublishRequest& request, const Lineage& lineage) {
  const bundle::SignedHead& newest = lineage.newest().value();
  const bool may_hide_a_thief = request.trust && newest->basis.replacements < request.trust->basis().replacements &&
                                !request.trust->retired().contains(newest.signer());
  const bundle::SignedHead* general = lineage.general();
  if (may_hide_a_thief || general == nullptr) return false;
  return newest->audience.empty() ? !lineage.has_overruled_a_version() : !bundle::was_signed_without(newest, *general);
}

}  // namespace

std::vector<Earlier> find_stored(disk::FileSystem& disk, const PublishRequest& request) {
  std::vector<Earlier> stored;
  for (const records::Replaced& noted : records::Past(disk, request.state, request.name).all(request.fleet())) {
    if (std::optional<Earlier> earlier = earlier_of(noted)) stored.push_back(std::move(*earlier));
  }
  const auto versions = records::read_versions_named(disk, request.state, request.name, request.fleet());
  for (const records::Ledger& ledger : versions.value_or(records::Versions{}).ledgers) {
    const bool is_partial = ledger.place == records::Place::staged && !ledger.complete && !ledger.was_published_here();
    if (ledger.head->name != request.name || ledger.head->withdrawn || is_partial) continue;
    if (std::optional<Indexed> indexed = read_indexed(disk, request.state, ledger.head))
      stored.push_back({std::move(*indexed), ledger.head->audience});
  }
  std::ranges::stable_sort(stored, {}, [](const Earlier& it) { return it.version.head->number; });
  return stored;
}

std::optional<Earlier> find_previous(disk::FileSystem& disk, const PublishRequest& request, const Lineage& lineage) {
  const bundle::SignedHead& newest = lineage.newest().value();
  if (!has_one_history(request, lineage)) return std::nullopt;
  const bundle::SignedHead* general = lineage.general();
  const auto is_tried = [&](const bundle::SignedHead& it) { return it->root != (*general)->root; };
  if (!newest->audience.empty() && (newest->restores == 0 || std::ranges::any_of(lineage.standing(), is_tried)))
    return find_what_the_rest_has(disk, request, lineage);
  const auto ended = records::Past(disk, request.state, request.name).ended_by(newest, request.fleet());
  if (newest->audience.empty() && (newest->restores == 0 || ended.empty())) return find_before(disk, request, newest);
  // The last change was a rollback that ended trials, and one version can bring back only one.
  return ended.size() == 1 && !newest->audience.empty() ? earlier_of(ended.front()) : std::nullopt;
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
  keep_ended_trials(lineage, top);
  const bundle::SignedHead* general = lineage.general();
  if (general == nullptr || (*general)->withdrawn) return {};
  const bundle::SignedHead& newest = lineage.standing().front();
  std::optional<Earlier> noted = newest->audience.empty() ? std::nullopt : find_noted(disk_, request_, newest);
  if (noted && noted->version.head.id() != general->id()) noted.reset();
  may_skip_one_ = records::has_unseen_between(**general, *head_);
  std::optional<Indexed> old = noted ? std::move(noted->version) : read_indexed(disk_, request_.state, *general);
  const bool is_same = old && KESTREL_TRY(changes_nothing(disk_, request_, *old, *head_, index_, top));
  // What came before the version for all stays until that is changed, and trials may come to nothing.
  if (is_same || !head_->audience.empty()) {
    std::vector<records::Replaced> kept = past_.all(request_.fleet());
    std::erase_if(kept,
                  [&](const auto& it) { return !it.head->audience.empty() || it.head->number >= (*general)->number; });
    if (!kept.empty()) needed_.insert(kept.back().head->number);
  }
  if (!is_same) return old ? keep_replaced(std::move(*old), noted ? &newest : nullptr) : Status{};
  std::optional<records::Replaced> earlier = past_.before(*general, request_.fleet());
  return earlier && !lineage.has_overruled_a_version() ? note(std::move(*earlier), general) : Status{};
}

// Nobody needs a trial back to be safe, so one that cannot be kept is no failure.
void WayBack::keep_ended_trials(const Lineage& lineage, const std::string& top) {
  // Those that one rollback ended come back one at a time.
  if (request_.restores != 0 && !head_->audience.empty()) {
    for (const records::Replaced& it : past_.all(request_.fleet())) {
      if (!it.head->audience.empty() && !bundle::includes(head_->audience, it.head->audience))
        needed_.insert(it.head->number);
    }
  }
  for (const bundle::SignedHead& head : lineage.standing()) {
    if (head->audience.empty() || !bundle::includes(head_->audience, head->audience)) continue;
    std::optional<Indexed> trial = read_indexed(disk_, request_.state, head);
    if (trial && !changes_nothing(disk_, request_, *trial, *head_, index_, top).value_or(false))
      std::ignore = keep_replaced(std::move(*trial), nullptr);
  }
}

Status WayBack::note(records::Replaced replaced, const bundle::SignedHead* former) {
  needed_.insert(replaced.head->number);
  replaced.successors.clear();
  if (!may_skip_one_) replaced.successors.push_back({head_.id(), head_->root.hash});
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
      const SharedBytes segment = KESTREL_TRY(sources.read(plain));
      KESTREL_TRY(file.write(offset, *segment));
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
