#include "store/staging/forerunners.hpp"

#include "bundle/patch/make.hpp"
#include "core/base/schedule.hpp"
#include "store/records/packet_log.hpp"
#include "store/serving/server.hpp"
#include "store/shared/account.hpp"
#include "store/staging/thinning.hpp"

namespace kestrel::store {
namespace {

constexpr const char* kCrowdedOut = "its room is needed for another version";

// The file of `other` that has the same path, or else the same size, as one that has been renamed does.
std::optional<std::uint32_t> find_twin(const bundle::Index& index, std::uint32_t entry, const bundle::Index& other) {
  if (const auto same = other.tree.find(index.tree.path(entry))) return same;
  if (const auto [first, end] = index.segments_of(entry); end - first < 3) return std::nullopt;  // not worth a search
  const std::vector<bundle::Entry>& entries = other.tree.entries();
  const auto found = std::ranges::find(entries, index.tree.entries()[entry].size, &bundle::Entry::size);
  return found == entries.end() ? std::nullopt : std::optional(static_cast<std::uint32_t>(found - entries.begin()));
}

// The segments that lie wholly in one file, with their offsets in that.
std::vector<std::pair<std::uint32_t, std::uint64_t>> segments_within(const bundle::Index& index, std::uint32_t entry) {
  const bundle::Entry& file = index.tree.entries()[entry];
  std::vector<std::pair<std::uint32_t, std::uint64_t>> found;
  for (auto [at, end] = index.segments_of(entry); at < end; ++at) {
    const bundle::Segment& segment = index.segments[at];
    if (segment.offset >= file.offset && segment.end() <= file.offset + file.size)
      found.emplace_back(at, segment.offset - file.offset);
  }
  return found;
}

// Adds what has not `gone` of some ranges to `kept`, but for the first so many bytes, which it counts down.
void keep(const patch::RangeSet& ranges, const patch::RangeSet& gone, std::uint64_t& forfeit_bytes,
          patch::RangeSet& kept) {
  for (const patch::Range& range : ranges.all()) {
    for (const patch::Range& left : gone.gaps(range)) {
      const std::uint64_t given = std::min(left.size, forfeit_bytes);
      forfeit_bytes -= given;
      kept.add(patch::Range::between(left.offset + given, left.end()));
    }
  }
}

}  // namespace

std::string Forerunners::top_of(const SavedVersion& version) const {
  return paths::staged(context_.config.out, version.head());
}

std::vector<SavedVersion*> Forerunners::with_repairs() const {
  std::vector<SavedVersion*> all = other_versions_.unfinished(target_);
  for (const auto& version : other_versions_.versions()) {
    if (other_versions_.is_repair_for(version->ledger(), target_) && context_.disk.stat(top_of(*version)))
      all.push_back(version.get());
  }
  return all;
}

Forerunners::Size Forerunners::size() {
  Size size;
  std::uint64_t length_bytes = 0;
  const std::vector<SavedVersion*> versions = with_repairs();
  if (!std::ranges::all_of(versions, [&](const auto* it) { return taken_.contains(it->head().id()); })) measure_again();
  NamesSeen names;
  for (const SavedVersion* version : versions) {
    if (context_.room.holds_records())
      size.sure.disk_bytes += records::PacketLog::size_in(context_.disk, version->folder());
    const auto [taken, is_new] = taken_.try_emplace(version->head().id());
    if (is_new) taken->second = room_taken_by(context_.disk, top_of(*version), &names);
    size.sure += taken->second;
    if (taken->second.content_bytes > 0) length_bytes += version->head()->total_bytes;
  }
  if (length_bytes > size.sure.disk_bytes && target_.held.count() > 0 && context_.disk.frees_late(context_.config.out))
    size.hidden_bytes = length_bytes - size.sure.disk_bytes;
  return size;
}

std::map<std::uint32_t, Forerunners::File> Forerunners::files_to_take_over() const {
  std::map<std::uint32_t, File> files;
  const std::vector<SavedVersion*> versions = with_repairs();
  if (versions.empty() || !context_.disk.may_lack_modes(context_.config.out)) return files;
  const std::uint64_t free = context_.room.unreserved_bytes().value_or(UINT64_MAX);
  for (SavedVersion* version : versions) {
    const auto index = other_versions_.index_of(version->ledger());
    for (std::uint32_t entry = 0; index && entry < index_.tree.entries().size(); ++entry) {
      const bundle::Entry& wanted = index_.tree.entries()[entry];
      const std::string own = disk::join(paths::staged(context_.config.out, target_.head), index_.tree.path(entry));
      const auto twin = wanted.size > free / 2 ? find_twin(index_, entry, *index) : std::nullopt;
      if (!twin) continue;
      const auto [first, end] = index_.segments_of(entry);
      if (target_.held.find(true, first) < end) continue;
      File file{disk::join(top_of(*version), index->tree.path(*twin)), {}, version};
      std::map<BlobRef, std::set<std::uint64_t>> places;
      for (const auto& [at, offset] : segments_within(*index, *twin)) {
        if (version->ledger().held.test(at)) places[index->segments[at].plain].insert(offset);
      }
      for (const auto& [at, to] : segments_within(index_, entry)) {
        if (const auto had = places.find(index_.segments[at].plain); had != places.end())
          file.parts.push_back({at, had->second.contains(to) ? to : *had->second.begin(), to});
      }
      std::ranges::reverse(std::ranges::stable_partition(file.parts, [](auto& it) { return it.to <= it.from; }));
      const auto found = context_.disk.stat(file.path);
      const auto [had_first, had_end] = index->segments_of(*twin);
      for (auto at = had_first; at < had_end; ++at) file.lost.emplace_back(at, index->segments[at].plain.bytes);
      const bool is_best = files.contains(entry) ? file.parts.size() > files.at(entry).parts.size()
                                                 : version->ledger().held.find(true, had_first) < had_end;
      file.has_moved = !found && context_.disk.stat(own);
      if (file.has_moved) file.path = own;
      if ((file.has_moved || (found && found->names == 1)) && is_best) files[entry] = std::move(file);
    }
  }
  return files;
}

// The peer may yet fall back on that version, and its progress must not then have fallen unannounced.
void Forerunners::announce(const SavedVersion& version) {
  if (announced_.insert(version.head().id()).second)
    other_versions_.announce_loss(version, version.ledger().saved_bytes, kCrowdedOut);
}

void Forerunners::uncount(const File& file) {
  if (file.version->ledger().in_out()) return;  // the installed files are served by a repair's ledger
  Account account(context_, *file.version);
  for (const auto& [segment, bytes] : file.lost) account.lose(segment, bytes, kCrowdedOut);
  std::ignore = OtherVersions::save(*file.version);
}

bool Forerunners::drop_packets(double bytes) {
  std::vector<SavedVersion*> givers;
  for (SavedVersion* version : other_versions_.unfinished(target_)) {
    const std::uint64_t log_bytes = records::PacketLog::size_in(context_.disk, version->folder());
    if (bytes <= 0 || log_bytes == 0) continue;
    givers.push_back(version);
    bytes -= static_cast<double>(log_bytes);
  }
  if (bytes > 0) return false;
  for (SavedVersion* version : givers) {
    const std::uint64_t lost = version->ledger().saved_bytes - version->ledger().decoded_bytes;
    if (lost > 0) other_versions_.announce_loss(*version, lost, kCrowdedOut);
    Account(context_, *version).forget_packets(lost);
    const bool is_saved = OtherVersions::save(*version).has_value();
    if (!remove_log(*version) || !(is_saved || OtherVersions::save(*version))) return false;
  }
  return true;
}

// Each removal is synced, or a power cut could give this version back the room that another has used.
Status Forerunners::remove_log(const SavedVersion& version) {
  const bool has_log = records::PacketLog::size_in(context_.disk, version.folder()) > 0;
  KESTREL_TRY(records::PacketLog::remove(context_.disk, version.folder()));
  if (has_log) std::ignore = context_.disk.sync_folder(version.folder());
  return {};
}

Result<bool> Forerunners::drain(const Uses& uses, Forfeit forfeit) {
  const std::vector<SavedVersion*> versions = with_repairs();
  std::vector<patch::RangeSet> kept(versions.size());
  const auto keep_all = [&](patch::RangeSet Use::*ranges, std::uint64_t& forfeit_bytes) {
    for (std::size_t at = 0; at < versions.size(); ++at) {
      if (const auto use = uses.find(top_of(*versions[at])); use != uses.end())
        keep(use->second.*ranges, gone_[versions[at]->head().id()], forfeit_bytes, kept[at]);
    }
  };
  keep_all(&Use::doubtful, forfeit.any_bytes > 0 ? forfeit.any_bytes : forfeit.doubtful_bytes);
  keep_all(&Use::wanted, forfeit.any_bytes);

  const std::uint64_t before = size().sure.disk_bytes;
  bool is_any_left = false;
  for (std::size_t at = 0; at < versions.size(); ++at) {
    const bool keeps_some = kept[at].bytes_within({0, UINT64_MAX}) > 0;
    is_any_left |= keeps_some;
    KESTREL_TRY(drain(*versions[at], keeps_some ? uses.at(top_of(*versions[at])).index.get() : nullptr, kept[at]));
  }
  if (size().sure.disk_bytes < before && context_.disk.frees_late(context_.config.out))
    std::ignore = context_.whole_sync.sync(context_.config.out);
  return is_any_left;
}

Status Forerunners::drain(SavedVersion& version, const bundle::Index* index, const patch::RangeSet& kept) {
  const Ledger& ledger = version.ledger();
  Bitmap whole(ledger.held.size());
  std::uint64_t whole_bytes = 0;
  for (std::uint32_t at = 0; index != nullptr && at < index->segments.size(); ++at) {
    const patch::Range range = patch::range_of(index->segments[at]);
    if (ledger.held.test(at) && kept.contains(range)) whole.set(at), whole_bytes += range.size;
  }
  // A repair's ledger stays as it is, since the installed files are served by it.
  const bool falls = whole_bytes != ledger.saved_bytes || whole != ledger.held;
  if (falls) announce(version);
  Status saved;
  if (falls && !ledger.in_out()) {
    Account(context_, version).set_held(whole, whole_bytes, 0);
    // On a full disk the ledger can be saved only afterwards. Until then a restart finds those segments lost.
    saved = OtherVersions::save(version);
  }
  KESTREL_TRY(remove_log(version));
  if (index != nullptr) {
    thin_out(version, index->tree, kept);
  } else if (context_.disk.stat(top_of(version))) {
    taken_.erase(version.head().id());
    KESTREL_TRY(disk::remove_tree(context_.disk, top_of(version)));
    std::ignore = context_.disk.sync_folder(disk::parent_of(top_of(version)));
    gone_[version.head().id()].add({0, UINT64_MAX});
  }
  return saved ? saved : OtherVersions::save(version);
}

void Forerunners::thin_out(const SavedVersion& version, const bundle::Tree& tree, const patch::RangeSet& kept) {
  patch::RangeSet& gone = gone_[version.head().id()];
  std::map<std::uint32_t, std::vector<patch::Range>> losses;  // by entry
  for (const patch::Range& gap : kept.gaps({0, tree.total_bytes()})) {
    for (const patch::Range& range : gone.gaps(gap)) {
      for (const bundle::Slice& slice : tree.slices(range.offset, range.size))
        losses[slice.entry].push_back({range.offset + slice.range_offset, slice.size});
    }
  }
  const std::shared_ptr<Location> served = context_.server.find(version.head().id());
  Need& taken = taken_[version.head().id()];
  std::set<std::uint32_t> folders;
  for (const auto& [entry, ranges] : losses) {
    // A read for a neighbour would pass for a program that has the file open.
    const auto gate = served ? std::unique_lock(served->gate) : std::unique_lock<decltype(served->gate)>();
    const Result<std::uint64_t> freed = store::thin_out(context_.disk, top_of(version), tree, entry, kept);
    taken.disk_bytes -= std::min(taken.disk_bytes, freed.value_or(0));
    if (!freed && freed.error().kind == Error::Kind::busy) continue;
    for (const patch::Range& range : ranges) gone.add(range);
    if (entry != 0 && freed.value_or(0) > 0) folders.insert(tree.entries()[entry].parent);
  }
  for (const std::uint32_t folder : folders) {
    Schedule::note_progress();
    std::ignore = context_.disk.sync_folder(disk::join(top_of(version), tree.path(folder)));
  }
}

}  // namespace kestrel::store
