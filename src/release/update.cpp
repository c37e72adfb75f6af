#include "release/update.hpp"

#include "bundle/names.hpp"
#include "bundle/stream.hpp"
#include "store/patch_paths.hpp"

namespace kestrel::release {
namespace {

Result<patch::Table> read_table(const bundle::Head& head, const patch::ReadAt& read) {
  Bytes bytes(std::min<std::uint64_t>(head.patch->table_bytes, patch::kTableBytesMax));
  KESTREL_TRY(read(head.total_bytes - head.patch->table_bytes, bytes));
  return patch::Table::parse(bytes);
}

std::vector<patch::Link> links_of(const std::deque<patch::Table>& tables) {
  std::vector<patch::Link> links;
  links.reserve(tables.size());
  for (const patch::Table& table : tables) links.push_back({&table});
  return links;
}

// For a holder of a sound base.
patch::Plan plan_for(std::span<const patch::Link> chain, const bundle::Index& index, const Bitmap& lacking) {
  patch::RangeSet sound;
  sound.add({0, chain.front().table->base_bytes});
  return patch::plan(chain, std::move(sound), index, lacking);
}

tl::unexpected<Error> malformed() { return failure(Error::Kind::damaged, "its patches do not fit together"); }

}  // namespace

Result<PlannedUpdate> plan_update(disk::FileSystem& disk, const std::string& state, const crypto::PublicKey& publisher,
                                  const bundle::SignedHead& head, const bundle::Index& index,
                                  std::optional<std::uint64_t> since) {
  std::vector<store::PatchIndex> here = store::read_patch_indexes(disk, state, head->name, publisher);
  PlannedUpdate planned{{.since = since.value_or(head->number - 1), .segments = Bitmap(head->segment_count)}};
  std::deque<patch::Table> tables;
  // A patch has its target's number, and so the one that leads to the version after `since` is the first.
  for (bundle::VersionId target = head.id();;) {
    const auto last = std::ranges::find(here, target, [](const auto& one) { return one.head->patch->target; });
    if (last == here.end() || last->head->number <= planned.update.since) break;
    const std::string data = store::paths::patch_data(store::paths::patch(state, last->head));
    tables.push_front(KESTREL_TRY(read_table(
        *last->head, std::bind_front(bundle::read_stream, std::ref(disk), data, std::cref(last->index.tree)))));
    target = last->head->patch->base;
    planned.patches.insert(planned.patches.begin(), std::move(*last));
    here.erase(last);
  }
  if (tables.empty() || (since && planned.patches.front().head->number != *since + 1)) {
    return failure(Error::Kind::not_found,
                   "this machine has no patches that lead from version {} of {} to version {}: export all of it",
                   planned.update.since, head->name, head->number);
  }
  const std::vector<patch::Link> links = links_of(tables);
  if (!patch::fits(links, tables.front().base_bytes, head->total_bytes)) return malformed();

  Bitmap all(head->segment_count);
  all.set_range(0, all.size(), true);
  for (std::size_t first = 0; first < links.size(); ++first) {
    const Bitmap made = plan_for(std::span(links).subspan(first), index, all).segments;
    for (auto at = made.find(false); at < made.size(); at = made.find(false, at + 1)) {
      if (planned.update.segments.set(at)) planned.update.bytes += index.segments[at].plain.bytes;
    }
  }
  planned.update.patches = static_cast<std::uint32_t>(links.size());
  return planned;
}

bool starts_from(const Parcel& update, const bundle::VersionId& version) {
  return std::ranges::any_of(update.patches(),
                             [&](const Result<Parcel>& one) { return one && one->head()->patch->base == version; });
}

Result<std::unique_ptr<UpdateReader>> UpdateReader::open(disk::FileSystem& disk, const std::string& state,
                                                         const std::optional<store::VersionStatus>& base,
                                                         Parcel& parcel, const bundle::Index& index) {
  std::unique_ptr<UpdateReader> reader(new UpdateReader(disk, index));
  for (Result<Parcel>& one : parcel.patches()) {
    if (!one) return tl::unexpected(one.error());
    if (!reader->patches_.empty() || (base && one->head()->patch->base == base->head.id()))
      KESTREL_TRY(reader->add_patch(*one));
  }
  if (!base || reader->patches_.empty()) {
    return failure(Error::Kind::not_found,
                   "{} is only an update, for machines that have version {} of {} or a later one, and this one has {}. "
                   "Export all of it",
                   bundle::shown(parcel.folder()), parcel.update()->since, parcel.head()->name,
                   base ? fmt::format("another, numbered {}", base->head->number) : "none");
  }
  reader->base_top_ = base->path;
  reader->base_ = KESTREL_TRY(store::read_index(disk, state, base->head));
  if (!patch::fits(links_of(reader->tables_), base->head->total_bytes, index.tree.total_bytes())) return malformed();
  if (reader->patches_.size() == 1) return reader;
  KESTREL_TRY(disk::make_private_folder(disk, store::paths::patches(state, base->head->name)));
  reader->scratch_path_ = store::paths::patch_scratch(state, base->head->name);
  reader->scratch_ = KESTREL_TRY(disk.open(reader->scratch_path_, disk::Access::create));
  return reader;
}

UpdateReader::~UpdateReader() {
  if (scratch_) std::ignore = disk_.remove(scratch_path_);
}

Status UpdateReader::add_patch(Parcel& parcel) {
  const auto index = std::make_shared<const bundle::Index>(KESTREL_TRY(parcel.read_index()));
  const patch::ReadAt read =
      PlainStream(index, [&parcel, index](std::uint32_t segment) { return parcel.read_segment(*index, segment); });
  tables_.push_back(KESTREL_TRY(read_table(*parcel.head(), read)));
  patches_.push_back({&tables_.back(), read, [](const patch::Range&) { return true; }});
  return {};
}

Result<SharedBytes> UpdateReader::read(std::uint32_t segment, const std::deque<std::uint32_t>& later) {
  if (!planned_.test(segment)) {
    planned_ = Bitmap(index_.segments.size());
    planned_.set(segment);
    for (const std::uint32_t each : later) planned_.set(each);
    applier_.emplace(patches_, plan_for(links_of(tables_), index_, planned_),
                     std::bind_front(bundle::read_stream, std::ref(disk_), base_top_, std::cref(base_.tree)), index_,
                     scratch_.get());
  }
  planned_.set(segment, false);
  made_.erase(made_.begin(), made_.lower_bound(segment));
  while (made_.empty()) {
    const auto made = applier_->step();
    if (!made) break;
    for (const patch::Applier::Made& one : *made) {
      if (one.segment >= segment) made_.emplace(one.segment, one.plain);
    }
  }
  if (const auto found = made_.extract(segment)) return found.mapped();
  return failure(Error::Kind::damaged, "its patch or the copy in {} is damaged", bundle::shown(base_top_));
}

}  // namespace kestrel::release
