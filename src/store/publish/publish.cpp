#include "store/publish/publish.hpp"

#include <numeric>

#include "bundle/names.hpp"
#include "bundle/packing.hpp"
#include "bundle/patch/index_edits.hpp"
#include "bundle/stream.hpp"
#include "core/disk/files.hpp"
#include "net/link/hello.hpp"
#include "net/trust/records.hpp"
#include "store/publish/lineage.hpp"
#include "store/publish/novelty.hpp"
#include "store/publish/patching.hpp"
#include "store/publish/secrets.hpp"
#include "store/publish/snapshot_draft.hpp"
#include "store/publish/spare_room.hpp"
#include "store/publish/way_back.hpp"
#include "store/records/bookmark.hpp"
#include "store/records/patch_folder.hpp"
#include "store/records/paths.hpp"
#include "store/records/publications.hpp"
#include "store/records/snapshot.hpp"
#include "store/records/trust_files.hpp"
#include "store/records/versions.hpp"

namespace kestrel::publish {
namespace {

std::string memo_path(const Lineage& lineage, const std::string& name) { return lineage.own_file(name + ".chunks"); }

// The state folder holds this peer's own key, and files that the peer removes when it is done with them.
Status check_secrets(disk::FileSystem& disk, const PublishRequest& request, const Input& input) {
  KESTREL_TRY(check_nothing_secret(disk, input, request.secrets));
  KESTREL_TRY(check_nothing_secret(disk, input, std::span(&request.state, 1)));
  if (!place_in(disk, request.state, input.top)) return {};
  return failure(
      Error::Kind::bad_input,
      "{} lies in the state folder {}, whose files are the peer's own: copy it elsewhere, and publish the copy",
      bundle::shown(input.top), bundle::shown(request.state));
}

// The free room that a snapshot asks for.
std::uint64_t room_for_snapshot(disk::FileSystem& disk, const PublishRequest& request, const Lineage& lineage,
                                std::uint64_t bytes) {
  const std::optional<bundle::SignedHead>& newest = lineage.newest();
  const bool replaces_one = newest && !records::find_snapshot(disk, request.state, *newest).empty();
  return SnapshotDraft::room_needed(bytes, replaces_one ? (*newest)->total_bytes : 0);
}

std::set<crypto::PublicKey> known_keys(const PublishRequest& request) {
  std::set keys{request.fleet()};
  if (!request.trust) return keys;
  keys.insert(request.trust->publishers().begin(), request.trust->publishers().end());
  keys.insert(request.trust->recovery().value_or(request.fleet()));
  return keys;
}

// A later release may find a secret in more kinds of file.
crypto::Hash method_of(const PublishRequest& request) {
  Bytes facts = to_bytes(link::own_release());
  Writer(facts).varint(request.build.compress ? bundle::packer() : 0);
  Writer(facts).raw(request.fleet_secret.value_or(crypto::Secret{}));
  for (const crypto::PublicKey& key : known_keys(request)) Writer(facts).raw(key);
  return crypto::hmac(request.key, facts);
}

bundle::Ancestry::Mark files_mark(const bundle::Index& index) {
  crypto::Hasher hasher;
  Bytes facts;
  for (std::uint32_t at = 0; const bundle::Entry& entry : index.tree.entries()) {
    facts = {static_cast<std::uint8_t>(entry.kind), static_cast<std::uint8_t>(entry.executable)};
    Writer out(facts);
    out.varint(entry.parent);
    out.varint(entry.size);
    out.sized(as_bytes(entry.name));
    out.sized(as_bytes(index.tree.target(at++)));
    hasher.update(facts);
  }
  for (const bundle::Segment& segment : index.segments) hasher.update(segment.plain.hash);
  return bundle::Ancestry::mark_of(hasher.finish());
}

// Hashes the input, copies it to the draft if there is one, and searches those same bytes for secrets.
Result<bundle::Built> read_input(disk::FileSystem& disk, const PublishRequest& request, Input input,
                                 bundle::BuildOptions options, const Memo& memo, std::optional<SnapshotDraft>& draft) {
  SecretFinder finder;
  finder.add(request.key);
  for (const crypto::PublicKey& key : known_keys(request)) finder.add_key_file_of(key);
  if (request.fleet_secret) {
    finder.add(*request.fleet_secret);
    finder.add(key_file_mark(*request.fleet_secret));
  }
  options.exclusions = input.options.exclusions;
  options.inspect = std::bind_front(check_no_copy_of_a_secret, std::cref(finder), input.top);
  if (draft) options.copy = std::bind_front(&SnapshotDraft::write, &*draft);
  std::set<std::uint32_t> spared;
  options.untouched = [&](const bundle::Built& so_far, std::uint64_t offset) -> std::optional<bundle::Described> {
    std::optional<bundle::Described> known = memo.untouched(so_far, offset);
    if (!known || (draft && !draft->share(known->segment))) return std::nullopt;
    spared.insert(static_cast<std::uint32_t>(so_far.index.segments.size()));
    return known;
  };
  options.after_reading = [&](const bundle::Tree& tree) {
    return check_no_packed_secret(disk, finder, input.top, tree, draft ? draft->flat() : nullptr, memo,
                                  options.parallel);
  };
  bundle::Built built = KESTREL_TRY(bundle::build_version(disk, input.top, std::move(input.scan), options));
  KESTREL_TRY(check_still_as_read(disk, input.top, built.index, spared, options.parallel));
  built.head.is_private = !input.first_private.empty();
  if (request.leaves_notes) built.head.files_mark = files_mark(built.index);
  if (draft)
    draft->finish(std::bind_front(bundle::read_stream, std::ref(disk), input.top, std::cref(built.index.tree)));
  return built;
}

// Returns whether that version has a snapshot now.
bool keep_snapshot(disk::FileSystem& disk, const PublishRequest& request, const bundle::SignedHead& head,
                   std::optional<SnapshotDraft>& draft) {
  if (draft && draft->keep_as(records::snapshot_path(request.state, head.id()))) return true;
  return !records::find_snapshot(disk, request.state, head).empty();
}

Result<Published> describe(disk::FileSystem& disk, const PublishRequest& request, const std::string& top,
                           const bundle::Index& index, const std::optional<Lineage::Indexed>& old) {
  Published published;
  published.files = std::ranges::count(index.tree.entries(), bundle::Entry::Kind::file, &bundle::Entry::kind);
  for (const bundle::Segment& segment : index.segments) published.wire_bytes += segment.blob.bytes;
  for (const auto& [page, bytes] : index.pages) {
    published.wire_bytes += page.bytes;
    if (old && !old->index.pages.contains(page)) published.new_index_bytes += page.bytes;
  }
  const bundle::Index none;
  const auto read = std::bind_front(bundle::read_stream, std::ref(disk), top, std::cref(index.tree));
  published.changes = KESTREL_TRY(find_changes(read, index, old ? old->index : none, request.build.parallel));
  if (old) published.compared_number = old->head->number;
  return published;
}

tl::unexpected<Error> refuse_to_shrink(const bundle::Head& next, const std::string& what) {
  return failure(Error::Kind::bad_input,
                 "this would drop most of {}: {}. Check that it is the right folder, and that its drive is mounted. "
                 "If you mean it, add --allow-shrink. To end the bundle, use kestrel withdraw",
                 next.name, what);
}

// An unmounted drive or a wrong folder would empty every laptop. `moved_bytes` of `old` are still there somewhere.
Status check_keeps_most(const bundle::Head& next, const bundle::Head& old, const Changes& changes,
                        std::uint64_t moved_bytes) {
  const std::uint64_t kept_bytes = std::max(changes.kept_bytes, moved_bytes);
  const bool few_files = 2 * changes.removed.size() > changes.old_items + 2 * changes.added.size();
  if (!few_files && 2 * kept_bytes >= old.total_bytes) return {};
  return refuse_to_shrink(
      next, fmt::format("it removes {} of the {} files of version {}{}, and keeps {} of its {} bytes",
                        changes.removed.size(), changes.old_items, old.number,
                        changes.removed.empty() ? "" : ", such as " + bundle::shown(changes.removed.front()),
                        std::min(kept_bytes, old.total_bytes), old.total_bytes));
}

// Against each version that some machine would give up for it. Only the chunks of `old` have been compared.
Status check_not_shrunk(disk::FileSystem& disk, const PatchRequest& request, const std::string& top,
                        const Published& next, const Novelty& novelty) {
  const std::optional<Lineage::Indexed>& old = request.base;
  if (old) KESTREL_TRY(check_keeps_most(next.head, *old->head, next.changes, novelty.kept_bytes()));
  for (const bundle::SignedHead& head : request.lineage.standing()) {
    const bool is_replaced = &head == request.lineage.standing().data() || head->audience.empty() ||
                             bundle::includes(next.head.audience, head->audience);
    if (is_replaced && (!old || old->head.id() != head.id())) {
      if (2 * next.head.total_bytes < head->total_bytes) {
        return refuse_to_shrink(next.head, fmt::format("it has {} bytes, and version {} has {}", next.head.total_bytes,
                                                       head->number, head->total_bytes));
      }
      if (const auto index = records::read_index(disk, request.publication.state, head)) {
        const auto read = std::bind_front(bundle::read_stream, std::ref(disk), top, std::cref(request.index.tree));
        const Changes changes =
            KESTREL_TRY(find_changes(read, request.index, *index, request.publication.build.parallel));
        KESTREL_TRY(check_keeps_most(next.head, *head, changes, next.head.total_bytes));
      }
    }
    if (bundle::includes(head->audience, next.head.audience)) break;
  }
  return {};
}

// For a bundle of which this machine knows no version, though the fleet may.
Status check_not_empty(const Published& next, const std::string& top) {
  if (next.files > 0 || (next.head.number == 1 && next.head.basis.replacements == 0)) return {};
  return failure(Error::Kind::bad_input,
                 "{} holds no files, and would replace whatever the fleet has of {}. Check that it is the right "
                 "folder, and that its drive is mounted. If you mean it, add --allow-shrink",
                 bundle::shown(top), next.head.name);
}

bool has_same_terms(const bundle::Head& one, const bundle::Head& other) {
  const auto terms = [](const bundle::Head& it) { return std::tie(it.number, it.floor, it.basis, it.ancestry.marks); };
  return terms(one) == terms(other);
}

// Sees to it that this machine can serve the newest version, whose files are at `top`. False if it cannot.
Result<bool> hold_again(Lineage& lineage, const PublishRequest& request, const Lineage::Indexed& newest,
                        const std::string& top) {
  using Place = records::VersionStatus::Place;
  const records::VersionStatus* record = lineage.record();
  if (record == nullptr) return false;
  // A copy in the output folder is made and mended from where it was published.
  if ((record->place == Place::published ? record->path : record->origin) == top) return true;
  if (record->place == Place::installed && (!record->complete || records::paths::overlap(top, record->path)))
    return record->complete;
  if (request.dry_run) return true;
  return lineage.move(newest, top);
}

Published as_unchanged(Published published, const bundle::SignedHead& newest) {
  published.head = *newest;
  published.signed_head = newest;
  published.unchanged = true;
  published.new_bytes = 0;
  return published;
}

// Reading the files and making the patch can take long.
Status check_key_still_counts(disk::FileSystem& disk, const PublishRequest& request) {
  if (!request.trust) return {};
  if (!records::read_trust(disk, request.state, request.trust)->retired().contains(crypto::public_key(request.key)))
    return {};
  return failure(Error::Kind::bad_input, "the key has been replaced meanwhile: run this again with the new one");
}

// `known` are the heads that stood when the command began. Whoever ran it cannot have meant to undo a later one.
Status check_undoes_nothing(const Lineage& lineage, const PublishRequest& request, const bundle::Head& next,
                            std::span<const bundle::SignedHead> known) {
  for (const bundle::SignedHead& head : lineage.standing()) {
    if (!head.is_trusted() || (!head->withdrawn && head->restores == 0)) continue;
    const std::string_view undone = head->withdrawn ? "withdrawn" : "rolled back";
    if (request.unattended && head->takes_back(next)) {
      return failure(Error::Kind::bad_input,
                     "these very files were {} by {} v{}, so nothing is signed. Correct them first. If you do mean to "
                     "send them again, publish them without --push",
                     undone, head->name, head->number);
    }
    if (std::ranges::count(known, head.id(), &bundle::SignedHead::id) > 0) continue;
    return failure(Error::Kind::bad_input,
                   "{} has been {} meanwhile, as v{}, so nothing is signed. Find out why before you run this again",
                   head->name, undone, head->number);
  }
  return {};
}

// A peer may be serving a rollback's files, and removes them itself.
void drop_kept_bytes(disk::FileSystem& disk, const PublishRequest& request) {
  records::drop_snapshots(disk, request.state, request.name);
  records::Past past(disk, request.state, request.name);
  std::ignore = past.drop_if([&](std::uint64_t number) {
    return !disk.stat(past.files_path(number)) || !records::peer_is_running(disk, request.state);
  });
}

// Their indexes hold the files' names. A peer needs that of each copy that it must still remove.
void drop_idle_versions(disk::FileSystem& disk, const PublishRequest& request) {
  const auto versions = records::read_versions_named(disk, request.state, request.name, request.fleet());
  if (!versions) return;
  for (const records::Ledger& ledger : versions->ledgers) {
    const bool has_copy = ledger.place != records::Place::published || !ledger.left.empty() || !ledger.formers.empty();
    if (ledger.head->name != request.name || ledger.head->withdrawn || has_copy) continue;
    const std::string folder = records::paths::version(request.state, ledger.head.id());
    std::ignore = disk.remove(records::paths::label(folder, *ledger.head));  // alone, it would tell of damage
    std::ignore = disk.sync_folder(folder);
    const auto log = disk.open(records::paths::ledger(folder), disk::Access::write);
    if (disk::remove_tree(disk, folder) && disk.sync_folder(disk::parent_of(folder)) && log)
      std::ignore = (*log)->resize(0);  // a peer may have it open
  }
}

}  // namespace

crypto::PublicKey PublishRequest::fleet() const { return trust ? trust->fleet() : crypto::public_key(key); }

bool PublishRequest::still_trusts(const bundle::SignedHead& head) const {
  return !trust || head.validity(*trust) != trust::Validity::retired;
}

Result<Published> publish(disk::FileSystem& disk, const PublishRequest& request) {
  Input input = KESTREL_TRY(inspect_input(disk, request.path, request.build.scan_options()));
  return publish(disk, request, std::move(input));
}

Result<Published> publish(disk::FileSystem& disk, const PublishRequest& request, Input input) {
  KESTREL_TRY(check_secrets(disk, request, input));
  Lineage lineage = KESTREL_TRY(Lineage::open(disk, request));
  KESTREL_TRY(check_secrets(disk, request, input));  // again, since the state folder may be new
  return publish(disk, request, std::move(input), lineage);
}

Result<Published> publish(disk::FileSystem& disk, const PublishRequest& request, Input input, Lineage& lineage) {
  const std::string top = input.top;
  const std::vector known(lineage.standing().begin(), lineage.standing().end());
  if (!request.number || lineage.asks_for_another_number()) KESTREL_TRY(lineage.as_next({}));  // before the long read
  if (!request.dry_run) KESTREL_TRY(sync_input(disk, input));

  if (!request.dry_run) SnapshotDraft::sweep(disk, lineage.own_file(""));
  const std::uint64_t room = room_for_snapshot(disk, request, lineage, input.scan.tree.total_bytes());
  const std::uint64_t free_bytes = disk.free_bytes(request.state).value_or(0);
  const bool fits = free_bytes >= room;
  std::optional<SnapshotDraft> draft;
  if (request.snapshot && fits && !request.dry_run)
    draft.emplace(disk, lineage.own_file(""), request.name, input.scan.tree.total_bytes());

  const std::optional<Lineage::Indexed> old = lineage.newest_indexed();
  bundle::BuildOptions options = request.build;
  // Packed blobs must never take the room of the next snapshot.
  if (draft && free_bytes - room >= 2 * input.scan.tree.total_bytes())
    options.copy_packed = std::bind_front(&SnapshotDraft::shelve, &*draft);
  Memo memo(method_of(request), records::mounting_of(disk, top), input.always_dated, request.date_ms);
  Novelty novelty;
  if (old) {
    if (options.previous_target == 0) options.previous_target = old->index.segment_target;
    if (request.restores == 0) options.hashing = old->hashing();  // another would share no segment with it
    if (options.hashing == old->index.hashing())
      memo.load(disk, memo_path(lineage, request.name), old->head, old->index);
    novelty = Novelty(old->index, memo.take_chunks());
    if (draft && old->head->total_bytes >= request.shared_snapshot_bytes_min)
      draft->build_on(records::snapshot_path(request.state, old->head.id()), old->index, request.salt);
  }
  options.recall = std::bind_front(&Memo::recall, &memo);
  options.on_segment = [&](const bundle::Segment& segment, ByteView chunk_list) {
    memo.add(segment, chunk_list);
    novelty.add(segment, chunk_list);
  };
  bundle::Built built = KESTREL_TRY(read_input(disk, request, std::move(input), options, memo, draft));
  if (old) patch::add_index_edits(built, *old->head, old->index.pages);

  Published published = KESTREL_TRY(describe(disk, request, top, built.index, old));
  published.wire_bytes -= built.duplicate_bytes;
  if (built.head.edits) published.new_index_bytes = built.head.edits->page.bytes;
  published.new_bytes = novelty.new_bytes();
  const std::vector<std::uint64_t> prices = novelty.prices();
  published.new_wire_bytes = std::reduce(prices.begin(), prices.end());
  published.snapshot_room = fits ? 0 : room;
  KESTREL_TRY(lineage.refresh());
  if (!request.number) KESTREL_TRY(lineage.as_next({}));
  if (const std::optional<bundle::SignedHead>& newest = lineage.newest()) {
    published.previous_number = (*newest)->number;
    const bool same = old && old->head.id() == newest->id() && published.changes.none() && !old->head->withdrawn &&
                      old->head->is_private == built.head.is_private;
    if (same && lineage.has_the_terms_asked() && KESTREL_TRY(hold_again(lineage, request, *old, top))) {
      KESTREL_TRY(lineage.reaffirm());
      if (!request.dry_run) set_room_aside(disk, lineage.own_file(""), request.name);
      published.has_snapshot = keep_snapshot(disk, request, *newest, draft);
      if (!request.dry_run && built.head.root == old->head->root)
        std::ignore = memo.save(disk, memo_path(lineage, request.name), built);
      return as_unchanged(std::move(published), *newest);
    }
  }

  const PatchRequest patch{request, lineage, old, built.index, prices};
  // The head, by all that is known at this moment.
  const auto settle = [&]() -> Status {
    KESTREL_TRY(lineage.refresh());
    published.head = KESTREL_TRY(lineage.as_next(built.head));
    KESTREL_TRY(check_undoes_nothing(lineage, request, published.head, known));
    if (lineage.newest()) published.previous_number = (*lineage.newest())->number;
    published.trials.clear();
    std::ranges::copy_if(lineage.standing(), std::back_inserter(published.trials),
                         [](const bundle::SignedHead& head) { return !head->audience.empty(); });
    if (request.allow_shrink) return {};
    return lineage.newest() ? check_not_shrunk(disk, patch, top, published, novelty) : check_not_empty(published, top);
  };
  KESTREL_TRY(settle());
  if (request.dry_run) return estimate_patch(disk, patch, top, published), published;

  std::optional<WayBack> way_back;
  // To keep the way back can take long too, so it goes on until a look finds nothing new.
  const auto sign = [&]() -> Status {
    if (request.before_signing) KESTREL_TRY(request.before_signing());
    for (;;) {
      KESTREL_TRY(check_key_still_counts(disk, request));
      KESTREL_TRY(settle());
      if (published.signed_head && has_same_terms(**published.signed_head, published.head)) break;
      published.signed_head = KESTREL_TRY(request.sign(published.head));
      way_back.emplace(disk, request, *published.signed_head, built.index);
      const Status kept = request.snapshot ? way_back->keep(lineage, top) : Status{};
      published.no_way_back = kept ? "" : kept.error().message;
    }
    return {};
  };
  const auto record = [&]() -> Status {
    KESTREL_TRY(lineage.record(*published.signed_head, built.index, top));
    // A running peer removes each with its version, once nobody fetches that.
    if (lineage.peer() == nullptr)
      records::drop_snapshots(disk, request.state, request.name, lineage.standing_beside(published.head));
    published.has_snapshot = keep_snapshot(disk, request, *published.signed_head, draft);
    return {};
  };
  KESTREL_TRY(release_with_patch(disk, patch, draft ? draft->whole() : std::nullopt, {sign, record}, published));
  way_back->trim();
  std::ignore = memo.save(disk, memo_path(lineage, request.name), built);
  set_room_aside(disk, lineage.own_file(""), request.name);
  return published;
}

Result<Published> withdraw(disk::FileSystem& disk, const PublishRequest& request) {
  Lineage lineage = KESTREL_TRY(Lineage::open(disk, request));
  const std::optional<bundle::SignedHead>& newest = lineage.newest();
  if (KESTREL_TRY(lineage.as_next({.withdrawn = true})).number == 1 && !request.number) return lineage.unknown();
  bundle::Built empty = KESTREL_TRY(bundle::build_empty());
  empty.head.withdrawn = true;
  const std::string top = KESTREL_TRY(disk.resolve(request.dry_run ? "/" : lineage.own_file("")));  // it is never read
  const std::optional<Lineage::Indexed> old = lineage.newest_indexed();
  if (old) empty.head.earlier_target = old->index.segment_target, empty.head.earlier_hashing = old->hashing();
  Published published = KESTREL_TRY(describe(disk, request, top, empty.index, old));
  if (newest) published.previous_number = (*newest)->number;
  const bool unchanged =
      newest && (*newest)->withdrawn && (*newest)->last_withdrawal != 0 && lineage.is_current() && !request.number;
  if (!unchanged) published.head = KESTREL_TRY(lineage.as_next(empty.head));
  if (request.dry_run) return unchanged ? as_unchanged(std::move(published), *newest) : published;

  SnapshotDraft::sweep(disk, lineage.own_file(""));
  drop_patch_draft(disk, lineage, request.name);
  if (!unchanged) published.signed_head = KESTREL_TRY(request.sign(published.head));
  const auto record = [&] {
    return unchanged ? lineage.reaffirm() : lineage.record(published.signed_head.value(), empty.index, top);
  };
  Status recorded = record();
  const auto lacks_room = [&] { return !recorded && recorded.error().kind == Error::Kind::no_space; };
  // Only the spare goes before the withdrawal is durable, so one that fails has cost nothing.
  if (lacks_room() && give_room_up(disk, lineage.own_file(""), request.name)) recorded = record();
  if (lacks_room()) {
    return failure(Error::Kind::no_space, "{}. Free 1 MB on the disk that holds {}, and withdraw {} again",
                   recorded.error().message, bundle::shown(request.state), request.name);
  }
  KESTREL_TRY(recorded);
  drop_kept_bytes(disk, request);
  if (!records::peer_is_running(disk, request.state)) drop_idle_versions(disk, request);  // a peer removes its own
  records::drop_outdated_patches(disk, request.state, request.fleet(), unchanged ? **newest : published.head);
  std::ignore = disk.remove(memo_path(lineage, request.name));
  give_own_room_up(disk, lineage.own_file(""), request.name);
  return unchanged ? as_unchanged(std::move(published), *newest) : published;
}

}  // namespace kestrel::publish
