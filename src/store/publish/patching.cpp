#include "store/publish/patching.hpp"

#include "bundle/patch/make.hpp"
#include "bundle/stream.hpp"
#include "store/publish/patch_writer.hpp"
#include "store/records/patch_folder.hpp"
#include "store/records/paths.hpp"
#include "store/records/snapshot.hpp"

namespace kestrel::publish {
namespace {

// Four cores make the patch of this much in 10 to 30 s. See journal/design/bundle/patch-timing.md.
constexpr std::uint64_t kAwaitedBytesMax = 1 << 30;
constexpr Duration kWaitMax = 1min;
constexpr std::uint64_t kLeftFreeBytes = 64 << 20;  // for the records of this peer

std::string draft_path(const Lineage& lineage, const std::string& bundle_name) {
  return lineage.own_file(bundle_name + std::string(records::kPatchDraftSuffix));
}

patch::ReadAt reader_of(disk::FileSystem& disk, const std::string& top, const bundle::Index& index) {
  return std::bind_front(bundle::read_stream, std::ref(disk), top, std::cref(index.tree));
}

bool wants_patch(const PatchRequest& request) {
  return request.base && request.base->head->total_bytes > 0 && request.index.tree.total_bytes() > 0;
}

// The snapshot is held open, since it may be removed as soon as the new version is on record.
Result<patch::ReadAt> open_base(disk::FileSystem& disk, const PatchRequest& request) {
  const Lineage::Indexed& base = *request.base;
  if (const std::string path = records::find_snapshot(disk, request.publication.state, base.head); !path.empty()) {
    return std::bind_front(&records::Snapshot::read, KESTREL_TRY(records::Snapshot::open(disk, path)));
  }
  const std::string top = request.lineage.place_of(base.head);
  if (!top.empty() && disk.stat(top) && top != disk.resolve(request.publication.path).value_or(""))
    return reader_of(disk, top, base.index);
  return failure(Error::Kind::not_found, "this machine no longer has the files of v{}", base.head->number);
}

struct Made {
  bundle::Built built;
  PatchCost cost;
  bool is_link = false;  // it may serve in a chain, even if it spares nothing by itself
};

Result<Made> make(disk::FileSystem& disk, const PatchRequest& request, const patch::ReadAt& target,
                  const bundle::OnProgress& progress, const PatchWriter::Sink& sink) {
  const bundle::BuildOptions& build = request.publication.build;
  const bundle::Tree& tree = request.index.tree;
  PatchWriter writer(build.geometry, sink);
  PatchCost cost;
  const auto note_foreign = [&](const patch::Range& packed) {
    if (cost.foreign_bytes == 0) cost.foreign_file = tree.path(tree.slices(packed.offset, 1).front().entry);
    cost.foreign_bytes += packed.size;
  };
  const patch::ReadAt base = KESTREL_TRY(open_base(disk, request));
  const patch::Table table = KESTREL_TRY(patch::make_patch({request.base->index, base}, {request.index, target},
                                                           {.compress = build.compress,
                                                            .prices_max = request.prices,
                                                            .parallel = build.parallel,
                                                            .progress = progress,
                                                            .write = std::bind_front(&PatchWriter::append, &writer),
                                                            .note_foreign = note_foreign}));
  const Bytes encoded = KESTREL_TRY(table.encode());
  bundle::Built built = KESTREL_TRY(writer.finish(encoded));
  cost.bytes = built.head.total_bytes;
  for (const auto& [page, bytes] : built.index.pages) cost.bytes += page.bytes;
  for (const patch::Part& part : table.parts)
    (part.kind == patch::Part::Kind::record ? cost.spared_bytes : cost.left_bytes) += part.spared_bytes;
  built.head.patch = {
      .base = request.base->head.id(), .table_bytes = encoded.size(), .spared_bytes = cost.spared_bytes};
  return Made{std::move(built), cost, std::ranges::count(table.parts, patch::Part::Kind::copy, &patch::Part::kind) > 0};
}

// Nothing if it is of no use.
Result<std::optional<bundle::Built>> make_draft(disk::FileSystem& disk, const PatchRequest& request,
                                                const std::optional<records::Snapshot>& snapshot,
                                                const bundle::OnProgress& progress, Published& published) {
  if (!snapshot) return failure(Error::Kind::no_space, "it is made from a snapshot");
  const PublishRequest& publication = request.publication;
  const std::string draft = draft_path(request.lineage, publication.name);
  KESTREL_TRY(disk::make_folders(disk, draft));
  const auto file = KESTREL_TRY(disk.open(records::paths::patch_data(draft), disk::Access::create_private));
  const auto read = [&](std::uint64_t offset, ByteSpan out) { return snapshot->read(offset, out); };
  const auto write = [&](std::uint64_t offset, ByteView bytes) -> Status {
    if (KESTREL_TRY(disk.free_bytes(draft)) >= kLeftFreeBytes) return file->write(offset, bytes);
    return failure(Error::Kind::no_space, "the state folder's disk is nearly full");
  };
  Made made = KESTREL_TRY(make(disk, request, read, progress, write));
  published.patch = made.cost;
  if (!made.cost.pays() && !made.is_link) return std::nullopt;
  KESTREL_TRY(file->sync());
  return std::move(made.built);
}

// Gives the patch's place.
Result<std::string> record_draft(disk::FileSystem& disk, const PatchRequest& request, const bundle::Built& built,
                                 const Published& published) {
  const PublishRequest& publication = request.publication;
  const std::string draft = draft_path(request.lineage, publication.name);
  bundle::Head head = built.head;
  head.name = published.head.name;
  head.number = published.head.number;
  head.priority = published.head.priority;
  head.basis = published.head.basis;
  head.last_withdrawal = published.head.last_withdrawal;
  head.patch->target = published.signed_head->id();
  const bundle::SignedHead signed_head = KESTREL_TRY(publication.sign(head));
  KESTREL_TRY(records::record_patch(disk, publication.state, draft, signed_head, built.index.pages));
  return records::paths::patch(publication.state, signed_head);
}

}  // namespace

Status release_with_patch(disk::FileSystem& disk, const PatchRequest& request,
                          const std::optional<records::Snapshot>& snapshot, const Release& release,
                          Published& published) {
  const PublishRequest& publication = request.publication;
  drop_patch_draft(disk, request.lineage, publication.name);
  const auto sign_and_record = [&]() -> Status {
    KESTREL_TRY(release.sign());
    return release.record();
  };
  if (!wants_patch(request)) return sign_and_record();

  std::optional<Status> released;
  const Time began_at = publication.clock ? publication.clock() : Time{};
  const auto progress = [&](std::uint64_t done_bytes, std::uint64_t total_bytes) {
    const bool late = publication.clock && publication.clock() - began_at > kWaitMax;
    if (!released && (late || total_bytes > kAwaitedBytesMax)) released = sign_and_record();
    if (publication.patch_progress) publication.patch_progress(done_bytes, total_bytes);
  };
  const auto built = make_draft(disk, request, snapshot, progress, published);
  const Status signed_now = released ? *released : release.sign();
  Result<std::string> place = built ? Result<std::string>("") : tl::unexpected(built.error());
  if (signed_now && built && *built) place = record_draft(disk, request, **built, published);
  if (!place) published.patch = {.problem = place.error().message};
  drop_patch_draft(disk, request.lineage, publication.name);

  if (!released) released = signed_now ? release.record() : signed_now;
  if (!*released && place && !place->empty()) std::ignore = disk::remove_tree(disk, *place);
  KESTREL_TRY(*released);
  records::drop_outdated_patches(disk, publication.state, publication.fleet(), published.head);
  return {};
}

void estimate_patch(disk::FileSystem& disk, const PatchRequest& request, const std::string& top, Published& published) {
  if (!wants_patch(request)) return;
  const Result<Made> made = make(disk, request, reader_of(disk, top, request.index), request.publication.patch_progress,
                                 [](std::uint64_t, ByteView) { return Status{}; });
  published.patch = made ? made->cost : PatchCost{.problem = made.error().message};
}

Status hand_on_patch(disk::FileSystem& disk, const PublishRequest& request, const Lineage& lineage,
                     const bundle::SignedHead& promoted) {
  const auto patches = records::read_patch_indexes(disk, request.state, request.name, request.fleet());
  const auto old = std::ranges::find(patches, lineage.newest()->id(), [](auto& it) { return it.head->patch->target; });
  if (old == patches.end()) return {};
  bundle::Head head = *old->head;
  head.priority = promoted->priority;
  head.basis = promoted->basis;
  head.patch->target = promoted.id();
  const bundle::SignedHead signed_head = KESTREL_TRY(request.sign(head));
  drop_patch_draft(disk, lineage, request.name);
  const std::string draft = draft_path(lineage, request.name);
  KESTREL_TRY(disk::make_folders(disk, draft));
  const std::string from = records::paths::patch_data(records::paths::patch(request.state, old->head));
  const std::string to = records::paths::patch_data(draft);
  if (!disk.make_hard_link(to, from)) KESTREL_TRY(disk.rename(from, to));  // FAT has no links
  return records::record_patch(disk, request.state, draft, signed_head, old->index.pages);
}

void drop_patch_draft(disk::FileSystem& disk, const Lineage& lineage, const std::string& bundle_name) {
  const std::string draft = draft_path(lineage, bundle_name);
  if (disk.stat(draft)) std::ignore = disk::remove_tree(disk, draft);
}

}  // namespace kestrel::publish
