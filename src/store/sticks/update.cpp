#include "store/sticks/update.hpp"

#include "bundle/audience.hpp"
#include "bundle/names.hpp"
#include "bundle/pages.hpp"
#include "bundle/patch/plan.hpp"
#include "bundle/stream.hpp"
#include "store/records/past.hpp"
#include "store/records/paths.hpp"
#include "store/records/versions.hpp"

namespace kestrel::sticks {
namespace {

namespace paths = records::paths;

// Fails unless all of the patch is here.
Result<patch::Table> read_table(disk::FileSystem& disk, const std::string& state, const records::PatchIndex& patch) {
  const std::string data = paths::patch_data(paths::patch(state, patch.head));
  for (std::uint32_t segment = 0; segment < patch.index.segments.size(); ++segment)
    KESTREL_TRY(bundle::read_segment(disk, data, patch.index, segment));
  const std::uint64_t size = patch.head->patch->table_bytes;
  Bytes bytes(std::min<std::uint64_t>(size, patch::kTableBytesMax));
  KESTREL_TRY(bundle::read_stream(disk, data, patch.index.tree, patch.head->total_bytes - size, bytes));
  return patch::Table::parse(bytes);
}

// A machine may join the chain at any link, and each start leaves other segments.
std::optional<Label::Update> by_patches(disk::FileSystem& disk, const ExportRequest& request,
                                        const bundle::SignedHead& head, const bundle::Index& index,
                                        const Start& start) {
  auto here = records::read_patch_indexes(disk, request.state, head->name, request.fleet.publisher);
  std::erase_if(here, [&](const records::PatchIndex& patch) { return !check_trusted(patch.head, request.fleet); });
  Label::Update update{.base = head.id(), .since = start.number, .segments = Bitmap(head->segment_count)};
  std::vector<patch::Table> tables;
  for (bool reached = false; !reached;) {
    const auto last = std::ranges::find(here, update.base, [](const auto& one) { return one.head->patch->target; });
    if (last == here.end() || tables.size() == records::kChainMax) return std::nullopt;
    Result<patch::Table> table = read_table(disk, request.state, *last);
    if (!table) return std::nullopt;
    tables.insert(tables.begin(), std::move(*table));
    update.patches.insert(update.patches.begin(), last->head);
    update.base = last->head->patch->base;
    reached = start.id ? update.base == start.id : last->head->number <= start.number + 1;
  }
  std::vector<patch::Link> links(tables.size());
  std::ranges::transform(tables, links.begin(), [](const patch::Table& table) { return patch::Link{&table}; });
  if (!patch::fits(links, tables.front().base_bytes, head->total_bytes)) return std::nullopt;
  Bitmap all(head->segment_count);
  all.set_range(0, all.size(), true);
  for (std::size_t first = 0; first < links.size(); ++first) {
    patch::RangeSet sound;
    sound.add({0, tables[first].base_bytes});
    const Bitmap made = patch::plan(std::span(links).subspan(first), std::move(sound), index, all).segments;
    for (auto at = made.find(false); at < made.size(); at = made.find(false, at + 1)) update.segments.set(at);
  }
  return update;
}

Label::Update by_segments(const bundle::Index& index, const Start& start) {
  std::set<bundle::BlobRef> held;
  for (const bundle::Segment& segment : start.index.segments) held.insert(segment.plain);
  Bitmap segments(static_cast<std::uint32_t>(index.segments.size()));
  for (std::uint32_t at = 0; at < segments.size(); ++at) segments.set(at, !held.contains(index.segments[at].plain));
  return {.base = start.id.value(), .since = start.number, .segments = std::move(segments)};
}

}  // namespace

Start find_start(disk::FileSystem& disk, const ExportRequest& request, const bundle::SignedHead& head) {
  // Most machines never had the trials in between.
  const auto general = records::Past(disk, request.state, head->name).before(head, request.fleet.publisher);
  if (general && (request.since == 0 || request.since == general->head->number)) {
    if (auto index = bundle::load_index(*general->head, general->pages))
      return {general->head->number, general->head.id(), std::move(*index)};
  }
  std::vector<records::Ledger> ledgers =
      records::read_versions(disk, request.state, request.fleet.publisher).value_or(records::Versions{}).ledgers;
  std::erase_if(ledgers, [&](const records::Ledger& it) { return it.head->name != head->name; });
  std::ranges::sort(ledgers, &bundle::SignedHead::supersedes, &records::Ledger::head);  // a promotion before its trial
  const auto start_at = [&](const bundle::SignedHead& base) {
    auto index = records::read_index(disk, request.state, base);
    return index ? Start{base->number, base.id(), std::move(*index)} : Start{base->number};
  };
  if (request.since > 0) {
    const auto named = std::ranges::find(ledgers, request.since, [](const auto& it) { return it.head->number; });
    return named != ledgers.end() ? start_at(named->head) : Start{request.since};
  }
  for (const bundle::Head* later = &*head;;) {
    const auto before =
        std::ranges::find_if(ledgers, [&](const auto& it) { return records::directly_precedes(it.head, *later); });
    if (before == ledgers.end()) {
      const bool is_first = later->ancestry.marks.empty() && later->unseen_up_to > 0;
      return {is_first || later->floor + later->trials + 1 == later->number ? 0 : later->number - 1};
    }
    if (bundle::includes(before->head->audience, head->audience)) return start_at(before->head);
    later = &*before->head;
  }
}

Status write_label(disk::FileSystem& disk, const FleetKeys& fleet, const std::string& folder, const Label& label) {
  const std::string path = disk::join(folder, kLabelFile);
  const Bytes bytes = label.encode(fleet.secret, fleet.trust.get());
  KESTREL_TRY(disk::replace_file(disk, path, bytes));
  const auto file = KESTREL_TRY(disk.open(path, disk::Access::read));
  Bytes again(bytes.size());
  KESTREL_TRY(disk::read_back(disk, *file, 0, again));
  if (again == bytes) return {};
  return failure(Error::Kind::damaged, "{} is damaged", bundle::shown(path));
}

std::optional<Parcel> find_earlier_export(disk::FileSystem& disk, const ExportRequest& request,
                                          const bundle::SignedHead& head) {
  std::optional<Parcel> newest;
  for (const disk::Entry& entry : disk.list(request.to).value_or(std::vector<disk::Entry>{})) {
    if (!entry.name.ends_with(kParcelSuffix)) continue;
    const std::string folder = disk::join(request.to, entry.name);
    Result<Label> label = read_label(disk, folder, request.fleet);
    if (!label || !label->key || label->update || label->head->name != head->name) continue;
    if (!bundle::includes(label->head->audience, head->audience) || label->head->number < head->floor) continue;
    if (!check_trusted(label->head, request.fleet)) continue;
    if (head->number > label->head->number && (!newest || label->head.supersedes(newest->head())))
      newest.emplace(disk, folder, std::move(*label), Parcel::Reading::from_medium);
  }
  return newest;
}

Result<Label::Update> plan_update(disk::FileSystem& disk, const ExportRequest& request, const bundle::SignedHead& head,
                                  const bundle::Index& index, const Start& start) {
  std::optional<Label::Update> update = by_patches(disk, request, head, index, start);
  if (!update && start.id) update = by_segments(index, start);
  if (!update) {
    return failure(Error::Kind::not_found,
                   "this machine cannot tell what has changed in {} since version {}: export all of it", head->name,
                   start.number);
  }
  for (auto at = update->segments.find(true); at < head->segment_count; at = update->segments.find(true, at + 1))
    update->bytes += index.segments[at].plain.bytes;
  return *update;
}

Status unload_patch(disk::FileSystem& disk, const std::string& state, Parcel& patch) {
  const bundle::Index index = KESTREL_TRY(patch.read_index());
  const std::string folder = paths::patch(state, patch.head());
  KESTREL_TRY(records::make_patches_folder(disk, state, patch.head()->name));
  KESTREL_TRY(disk::make_folders(disk, folder));
  const auto file = KESTREL_TRY(disk.open(paths::patch_data(folder), disk::Access::create));
  Status all;
  for (std::uint32_t segment = 0; segment < index.segments.size(); ++segment) {
    const Result<SharedBytes> plain = patch.read_segment(index, segment);
    if (plain) KESTREL_TRY(file->write(index.segments[segment].offset, **plain));
    if (!plain) all = tl::unexpected(plain.error());
  }
  KESTREL_TRY(file->sync());
  KESTREL_TRY(records::save_patch_index(disk, folder, patch.head(), index.pages));
  return all;
}

}  // namespace kestrel::sticks
