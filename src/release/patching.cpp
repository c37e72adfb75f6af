#include "release/patching.hpp"

#include "bundle/pages.hpp"
#include "bundle/stream.hpp"
#include "patch/make.hpp"
#include "release/snapshot.hpp"
#include "store/patch_folder.hpp"
#include "store/patch_paths.hpp"

namespace kestrel::release {
namespace {

constexpr std::uint64_t kRoomCheckedEvery = 16 << 20;

// Appends to a patch's file, if there is one, and indexes it as a bundle of that one file.
class PatchWriter {
 public:
  PatchWriter(disk::FileSystem& disk, std::string state, disk::File* file, const code::Geometry& geometry)
      : disk_(disk), state_(std::move(state)), file_(file), geometry_(geometry) {}

  Status append(ByteView bytes) {
    while (!bytes.empty()) {
      const std::size_t target = bundle::segment_target(size_, geometry_, 0);
      const ByteView some = bytes.first(std::min(bytes.size(), target - pending_.size()));
      Writer(pending_).raw(some);
      bytes = bytes.subspan(some.size());
      if (pending_.size() == target) KESTREL_TRY(end_segment());
    }
    return {};
  }

  Status end_segment() {
    if (pending_.empty()) return {};
    const bundle::BlobRef ref = bundle::BlobRef::of(pending_);
    // Nobody reuses chunks of a patch, so its lists are never asked for.
    index_.segments.push_back({.offset = size_, .plain = ref, .blob = ref, .chunk_list = {.bytes = 1}});
    if (file_ != nullptr && size_ >= checked_) KESTREL_TRY(check_room(disk_, state_, kRoomCheckedEvery));
    if (size_ >= checked_) checked_ += kRoomCheckedEvery;
    if (file_ != nullptr) KESTREL_TRY(file_->write(size_, pending_));
    size_ += std::exchange(pending_, {}).size();
    return {};
  }

  Result<bundle::Built> finish() {
    KESTREL_TRY(end_segment());
    KESTREL_TRY(index_.tree.add({.kind = bundle::Entry::Kind::file, .size = size_}));
    index_.segment_target = bundle::segment_target(0, geometry_, 0);
    const bundle::BlobRef root = KESTREL_TRY(bundle::make_pages(index_));
    const bundle::Head head{.total_bytes = size_,
                            .segment_count = static_cast<std::uint32_t>(index_.segments.size()),
                            .geometry = geometry_,
                            .root = root};
    return bundle::Built{head, std::move(index_)};
  }

 private:
  disk::FileSystem& disk_;
  std::string state_;
  disk::File* file_;
  code::Geometry geometry_;
  bundle::Index index_;
  Bytes pending_;
  std::uint64_t size_ = 0, checked_ = 0;
};

struct Made {
  bundle::Built built;
  PatchSize size;
  patch::Table table;
  bool useful;  // to a holder of its base, or as a link of a chain
};

// Where the files of the version before may still be, or "".
std::string find_base(disk::FileSystem& disk, const PatchRequest& request) {
  if (!request.base || request.base->head->total_bytes == 0) return "";
  if (std::string snapshot = store::paths::snapshot(request.publication.state, request.base->head); disk.stat(snapshot))
    return snapshot;
  const store::VersionStatus* record = request.record;
  const bool elsewhere = record != nullptr && record->head.id() == request.base->head.id() &&
                         record->path != request.top && record->place != store::VersionStatus::Place::staged;
  return elsewhere && disk.stat(record->path) ? record->path : "";
}

Result<Made> make(disk::FileSystem& disk, const PatchRequest& request, disk::File* file) {
  const bundle::BuildOptions& build = request.publication.build;
  const auto version = [&](const std::string& top, const bundle::Index& index) {
    return patch::Version{index, std::bind_front(bundle::read_stream, std::ref(disk), top, std::cref(index.tree))};
  };
  PatchWriter writer(disk, request.publication.state, file, build.geometry);
  const patch::Table table = KESTREL_TRY(patch::make_patch(version(find_base(disk, request), request.base->index),
                                                           version(request.top, request.index),
                                                           {.compress = build.compress,
                                                            .parallel = request.publication.on_all_cores,
                                                            .cores = request.publication.cores,
                                                            .progress = request.publication.patching,
                                                            .write = std::bind_front(&PatchWriter::append, &writer)}));
  const Bytes encoded = KESTREL_TRY(table.encode());
  KESTREL_TRY(writer.end_segment());  // the table is fetched first, and perhaps alone
  KESTREL_TRY(writer.append(encoded));
  Made made{KESTREL_TRY(writer.finish())};
  made.size.bytes = made.built.head.total_bytes;
  for (const auto& [page, bytes] : made.built.index.pages) made.size.bytes += page.bytes;
  for (const patch::Part& part : table.parts) made.size.spared_bytes += part.record.size > 0 ? part.spared_bytes : 0;
  made.table = table;
  made.useful = made.size.pays() || std::ranges::count(table.parts, patch::Part::Kind::copy, &patch::Part::kind) > 0;
  made.built.head.patch = {
      .base = request.base->head.id(), .table_bytes = encoded.size(), .spared_bytes = made.size.spared_bytes};
  return made;
}

Result<Made> make_and_record(disk::FileSystem& disk, const PatchRequest& request, const bundle::SignedHead& target,
                             const std::string& folder) {
  KESTREL_TRY(disk::remove_tree(disk, folder));
  KESTREL_TRY(disk::make_folders(disk, folder));
  const auto file = KESTREL_TRY(disk.open(store::paths::patch_data(folder), disk::Access::create_new));
  Made made = KESTREL_TRY(make(disk, request, file.get()));
  if (!made.useful) return made;
  bundle::Head& head = made.built.head;
  head.name = target->name;
  head.number = target->number;
  head.priority = target->priority;
  head.patch->target = target.id();
  const bundle::SignedHead signed_head = KESTREL_TRY(bundle::SignedHead::sign(head, request.publication.key));
  KESTREL_TRY(file->sync());
  KESTREL_TRY(store::save_patch_index(disk, folder, signed_head, made.built.index.pages));
  const std::string place = store::paths::patch(request.publication.state, signed_head);
  KESTREL_TRY(disk::make_private_folder(disk, disk::parent_of(place)));
  KESTREL_TRY(disk.rename(folder, place));
  KESTREL_TRY(disk.sync_folder(disk::parent_of(place)));
  return made;
}

// What a range of the target costs a holder of the base, by its records or as segments.
std::uint64_t cost_of(const patch::Table& table, const patch::Range& range) {
  double cost = 0;
  for (const patch::Part& part : table.parts_of(range)) {
    const double share = static_cast<double>(range.within(part.target).size) / static_cast<double>(part.target.size);
    cost += share * static_cast<double>(part.record.size > 0 ? part.record.size : part.spared_bytes);
  }
  return static_cast<std::uint64_t>(cost);
}

void count_patch(const PatchRequest& request, const Made& made, Published& published) {
  published.patch = made.size;
  std::uint64_t bytes = made.size.bytes;
  for (const patch::Part& part : made.table.parts) bytes += part.record.size > 0 ? 0 : part.spared_bytes;
  for (const auto& [page, content] : request.index.pages)
    bytes += request.base->index.pages.contains(page) ? 0 : page.bytes;
  published.update_bytes = std::min(published.update_bytes, bytes);
  std::erase_if(published.archives, [&](const Archive& archive) {
    const bundle::Entry& file = request.index.tree.entries()[request.index.tree.find(archive.path).value_or(0)];
    return 2 * cost_of(made.table, {file.offset, file.size}) < archive.new_bytes;
  });
}

}  // namespace

void add_patch(disk::FileSystem& disk, const PatchRequest& request, Published& published) {
  if (!request.base || request.base->head->total_bytes == 0 || published.head.total_bytes == 0) return;
  const std::string folder =
      disk::join(store::paths::snapshots(request.publication.state, published.head.name), "patch");
  const Result<Made> made = [&]() -> Result<Made> {
    if (find_base(disk, request).empty())
      return failure(Error::Kind::not_found, "this machine does not have the files of version {}",
                     request.base->head->number);
    return published.signed_head ? make_and_record(disk, request, *published.signed_head, folder)
                                 : make(disk, request, nullptr);
  }();
  if (made && made->size.pays()) count_patch(request, *made, published);
  if (!made)
    published.warnings.push_back("there is no patch, so this update costs more bytes: " + made.error().message);
  if (!published.signed_head) return;
  std::ignore = disk::remove_tree(disk, folder);
  remove_outdated_patches(disk, request.publication, published.head);
}

void keep_files(disk::FileSystem& disk, const PatchRequest& request, Published& published) {
  const PublishRequest& publication = request.publication;
  if (disk.stat(store::paths::snapshot(publication.state, *published.signed_head))) return;
  SnapshotRequest snapshot{publication.state, *published.signed_head, request.index.tree, request.top};
  if (request.base) snapshot.earlier = store::paths::snapshot(publication.state, request.base->head);
  std::ranges::sort(snapshot.changed = published.changes.changed);
  snapshot.parallel = publication.build.parallel;
  snapshot.progress = publication.keeping;
  if (const Status kept = keep_snapshot(disk, snapshot); !kept) {
    published.warnings.push_back(
        "no copy of these files is kept, so the next version gets a patch only if it is published from another "
        "folder: " +
        kept.error().message);
  }
}

void remove_outdated_patches(disk::FileSystem& disk, const PublishRequest& request, const bundle::Head& newest) {
  std::vector<bundle::SignedHead> heads;
  for (const auto& one : store::read_patch_indexes(disk, request.state, newest.name, crypto::public_key(request.key)))
    heads.push_back(one.head);
  if (store::peer_is_running(disk, request.state)) heads.clear();  // it is offering them, and removes them itself
  for (const bundle::SignedHead& head : store::outdated_patches(heads, newest))
    std::ignore = disk::remove_tree(disk, store::paths::patch(request.state, head));
  if (newest.withdrawn) std::ignore = disk::remove_tree(disk, store::paths::snapshots(request.state, newest.name));
}

}  // namespace kestrel::release
