#include "store/records/past.hpp"

#include <charconv>

#include "bundle/pages.hpp"
#include "store/records/paths.hpp"
#include "store/records/publications.hpp"

namespace kestrel::records {
namespace {

constexpr std::string_view kFirstLine = "kestrel replaced 2\n", kFirstFormatsLine = "kestrel replaced 1\n";
constexpr std::string_view kRecordName = "replaced";
constexpr std::string_view kUnfinishedName = "unfinished", kUnfinishedLine = "kestrel unfinished 1\n";
constexpr std::uint64_t kRecordBytesMax = 2ULL << 30, kTopBytesMax = 4096;
constexpr std::string_view kSignedLine = "kestrel signed 1\n";
constexpr std::string_view kTakenLine = "kestrel taken 1\n";
constexpr const char *kSignedEnding = "-ids", *kTakenEnding = "-number", *kTakenFloorEnding = "-floor",
                     *kTakenWithdrawalEnding = "-withdrawal";
constexpr std::size_t kSignedMax = 128, kSignedBytes = sizeof(crypto::PublicKey) + sizeof(bundle::VersionId);
constexpr auto mark_of = bundle::Ancestry::mark_of;

bool is_parent(const bundle::VersionId& id, const bundle::Head& head) {
  return !head.ancestry.marks.empty() && head.ancestry.marks.front() == mark_of(id);
}

Status write_number(disk::FileSystem& disk, const std::string& path, std::string_view line, std::uint64_t number) {
  Bytes note = to_bytes(as_bytes(line));
  Writer(note).varint(number);
  return disk::replace_file(disk, path, note);
}

std::optional<std::uint64_t> read_number(disk::FileSystem& disk, const std::string& path, std::string_view line) {
  const Bytes note = disk::read_file(disk, path, kTopBytesMax).value_or(Bytes{});
  Reader in(note);
  if (as_text(in.raw(line.size())) != line) return std::nullopt;
  return in.varint();
}

}  // namespace

bool directly_precedes(const bundle::SignedHead& earlier, const bundle::Head& later) {
  if (earlier->number + later.trials + 1 == later.number)
    return std::ranges::count(later.ancestry.marks, mark_of(earlier.id())) > 0;
  return earlier->number < later.number && is_parent(earlier.id(), later);
}

bool Replaced::came_before(const bundle::SignedHead& later) const {
  const bool is_promotion_of_its_end = !head->audience.empty() && later->audience.empty();
  return std::ranges::any_of(successors, [&](const Successor& one) {
    return one.id == later.id() ||
           (!is_promotion_of_its_end && is_parent(one.id, *later) && one.content == later->root.hash);
  });
}

Result<Replaced> Replaced::parse(ByteView record, const crypto::PublicKey& publisher) {
  Reader in(record);
  const std::string_view line = as_text(in.raw(kFirstLine.size()));
  const bool has_ids = line == kFirstLine;
  if (!has_ids && line != kFirstFormatsLine) in.fail();
  const ByteView head = in.sized(bundle::kHeadBytesMax);
  const bool was_published_here = has_ids && in.varint(1) == 1;
  std::vector<Successor> successors(has_ids ? in.varint(in.left() / sizeof(Successor)) : 1);
  for (Successor& one : successors) {
    if (has_ids) one.id = in.array<sizeof one.id>();
    one.content = in.array<sizeof one.content>();
  }
  const std::string top(as_text(in.sized(kTopBytesMax)));
  if (!in.ok()) return failure(Error::Kind::damaged, "the record of a replaced version is damaged");
  bundle::SignedHead parsed = KESTREL_TRY(bundle::SignedHead::parse_any_signer(head, publisher));
  return Replaced{std::move(parsed), bundle::split_pages(in.rest()), std::move(successors), top, was_published_here};
}

Bytes Replaced::encode() const {
  Bytes record = to_bytes(as_bytes(kFirstLine));
  Writer out(record);
  out.sized(head.bytes());
  out.varint(was_published_here ? 1 : 0);
  out.varint(successors.size());
  for (const Successor& one : successors) {
    out.raw(one.id);
    out.raw(one.content);
  }
  out.sized(as_bytes(top));
  out.raw(bundle::join_pages(pages));
  return record;
}

Past::Past(disk::FileSystem& disk, const std::string& state, const std::string& bundle_name)
    : disk_(disk),
      state_(state),
      bundle_name_(bundle_name),
      folder_(disk::join(paths::publisher(state), bundle_name + ".past")) {}

std::string Past::folder_of(std::uint64_t number) const { return disk::join(folder_, std::to_string(number)); }
std::string Past::bytes_path(std::uint64_t number) const { return disk::join(folder_of(number), "bytes"); }
std::string Past::files_path(std::uint64_t number) const {
  return disk::join(folder_of(number), "files/" + bundle_name_);
}

Result<std::vector<std::uint64_t>> Past::numbers() const {
  std::vector<std::uint64_t> found;
  if (!KESTREL_TRY(disk::exists(disk_, folder_))) return found;
  for (const disk::Entry& entry : KESTREL_TRY(disk_.list(folder_))) {
    std::uint64_t number = 0;
    std::from_chars(entry.name.data(), entry.name.data() + entry.name.size(), number);
    if (std::to_string(number) == entry.name) found.push_back(number);
  }
  std::ranges::sort(found, std::greater{});
  return found;
}

Status Past::note(const Replaced& version) {
  const std::string folder = folder_of(version.head->number);
  KESTREL_TRY(disk::make_folders(disk_, folder));
  return disk::replace_file(disk_, disk::join(folder, kRecordName), version.encode(), disk::Access::create_private);
}

// Such a record names its successor only by content, which a later version may have again. So the signed history must
// show that nothing else came between, or that this machine signed all that did.
void Past::complete_first_format(Replaced& version, const bundle::SignedHead& head) const {
  const auto unnamed = std::ranges::find(version.successors, bundle::VersionId{}, &Replaced::Successor::id);
  const std::vector<bundle::Ancestry::Mark>& marks = head->ancestry.marks;
  const auto place = std::ranges::find(marks, mark_of(version.head.id()));
  if (unnamed == version.successors.end() || unnamed->content != head->root.hash || place == marks.end()) return;
  if (has_unseen_between(*version.head, *head)) return;
  const std::optional<Publication> last = read_publication(disk_, state_, bundle_name_);
  const bool signed_here = last && last->id == head.id() && !last->signed_elsewhere;
  const auto foreign = signed_here ? std::ranges::find_first_of(marks, head->ancestry.handovers) : marks.begin();
  if (foreign >= place || directly_precedes(version.head, *head)) unnamed->id = head.id();
  version.was_published_here = foreign > place;
}

std::vector<Replaced> Past::all(const crypto::PublicKey& publisher) const {
  std::vector<Replaced> versions;
  for (const std::uint64_t number : numbers().value_or(std::vector<std::uint64_t>{})) {
    const Result<Bytes> record = disk::read_file(disk_, disk::join(folder_of(number), kRecordName), kRecordBytesMax);
    Result<Replaced> version = record ? Replaced::parse(*record, publisher) : tl::unexpected(record.error());
    if (version) versions.insert(versions.begin(), std::move(*version));
  }
  return versions;
}

std::optional<Replaced> Past::before(const bundle::SignedHead& head, const crypto::PublicKey& publisher) const {
  std::optional<Replaced> latest;
  for (Replaced& version : all(publisher)) {
    complete_first_format(version, head);
    if (version.head->audience.empty() && version.came_before(head)) latest = std::move(version);
  }
  return latest;
}

std::vector<Replaced> Past::ended_by(const bundle::SignedHead& head, const crypto::PublicKey& publisher) const {
  std::vector<Replaced> trials = all(publisher);
  std::erase_if(trials, [&](const Replaced& it) { return it.head->audience.empty() || !it.came_before(head); });
  return trials;
}

Status Past::note_unfinished(std::uint64_t number, std::uint64_t content_of) {
  return write_number(disk_, disk::join(folder_of(number), kUnfinishedName), kUnfinishedLine, content_of);
}

std::optional<std::uint64_t> Past::unfinished(std::uint64_t number) const {
  return read_number(disk_, disk::join(folder_of(number), kUnfinishedName), kUnfinishedLine);
}

trust::Used Past::dropped() const {
  const auto read = [&](const char* ending) { return read_number(disk_, folder_ + ending, kTakenLine).value_or(0); };
  return {read(kTakenEnding), read(kTakenFloorEnding), read(kTakenWithdrawalEnding)};
}

// Once the note is gone, a failure would make the operator repeat the command.
Status Past::finish(std::uint64_t number) {
  KESTREL_TRY(disk::remove_tree(disk_, disk::join(folder_of(number), kUnfinishedName)));
  std::ignore = disk_.sync_folder(folder_of(number));
  return {};
}

std::string Past::signed_path() const { return folder_ + kSignedEnding; }

Bytes Past::read_signed() const {
  const Bytes note = disk::read_file(disk_, signed_path(), kRecordBytesMax).value_or(Bytes{});
  if (!as_text(note).starts_with(kSignedLine)) return {};
  const ByteView entries = ByteView(note).subspan(kSignedLine.size());
  return to_bytes(entries.first(entries.size() / kSignedBytes * kSignedBytes));
}

Status Past::note_signed(const bundle::SignedHead& head) {
  const Bytes earlier = read_signed();
  Bytes note = to_bytes(as_bytes(kSignedLine));
  Writer out(note);
  out.raw(ByteView(earlier).last(std::min(earlier.size(), (kSignedMax - 1) * kSignedBytes)));
  out.raw(head.signer());
  out.raw(head.id());
  KESTREL_TRY(disk::replace_file(disk_, signed_path(), note));
  return KESTREL_TRY(disk_.open(signed_path(), disk::Access::read))->sync();  // its times tell it from a copy
}

std::vector<bundle::VersionId> Past::signed_with(const crypto::PublicKey& key) const {
  const Bytes entries = read_signed();
  std::vector<bundle::VersionId> ids;
  for (Reader in(entries); in.left() > 0;) {
    const crypto::PublicKey signer = in.array<sizeof key>();
    const bundle::VersionId id = in.array<sizeof(bundle::VersionId)>();
    if (signer == key) ids.push_back(id);
  }
  return ids;
}

Status Past::drop_if(const std::function<bool(std::uint64_t)>& goes) {
  for (const std::uint64_t number : KESTREL_TRY(numbers())) {
    if (!goes(number)) continue;
    KESTREL_TRY(disk::remove_tree(disk_, folder_of(number)));
    KESTREL_TRY(disk_.sync_folder(folder_));
  }
  return {};
}

}  // namespace kestrel::records
