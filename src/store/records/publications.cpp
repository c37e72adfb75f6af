#include "store/records/publications.hpp"

#include <set>

#include "bundle/audience.hpp"
#include "core/disk/files.hpp"
#include "store/records/paths.hpp"
#include "store/records/versions.hpp"

namespace kestrel::records {
namespace {

constexpr std::string_view kFirstLine = "kestrel publication 2\n", kFirstLineOfFormat1 = "kestrel publication 1\n";
constexpr std::string_view kFirstLineOfTrial = "kestrel publication 3\n",
                           kFirstLineAfterWithdrawal = "kestrel publication 4\n";
constexpr std::string_view kLastEnding = ".last", kPriorEnding = ".prior";
constexpr std::string_view kNextEnding = ".next";          // in force once its version has a ledger
constexpr std::string_view kReplacedEnding = ".replaced";  // counts only while it says the same as the record
constexpr std::string_view kFollowedEnding = ".followed";  // likewise
constexpr std::string_view kHeardEnding = ".heard", kFirstLineOfHeard = "kestrel repeats 1\n";
constexpr std::string_view kEarlierEnding = ".earlier", kFirstLineOfEarlier = "kestrel earlier repeats 1\n";
constexpr std::uint64_t kRecordBytesMax = 1024;

std::string path_in(const std::string& state, const std::string& bundle, std::string_view ending) {
  return disk::join(publications_folder(state), bundle + std::string(ending));
}

// All between the first line and the checksum.
void lay_out(Codec io, Publication& it, std::string_view first_line) {
  io.raw(it.publisher).sized(it.bundle, bundle::kBundleNameBytesMax).varint(it.number).varint(it.total_bytes);
  io.raw(it.id).raw(it.content_hash).varint(it.repeated);
  if (first_line == kFirstLineOfFormat1) {
    it.signed_elsewhere = it.repeated;  // it does not say
    return;
  }
  io.varint(it.kind, Publication::Kind::withdrawal).varint(it.series).varint(it.serial).varint(it.salt);
  io.varint(it.signed_elsewhere);
  if (first_line == kFirstLine) return;
  Bytes words = bundle::encode_words(it.audience);
  io.sized(words, bundle::kAudienceBytesMax);
  Reader in(words);
  it.audience = bundle::read_words(in);
  if (first_line == kFirstLineAfterWithdrawal) io.varint(it.last_withdrawal);
}

Publication::Kind kind_of(const bundle::Head& head) {
  if (head.withdrawn) return Publication::Kind::withdrawal;
  return head.is_private ? Publication::Kind::closed : Publication::Kind::open;
}

// Nothing if there is no such file.
std::optional<Publication> read_file(disk::FileSystem& disk, const std::string& state, const std::string& bundle,
                                     std::string_view ending) {
  const Result<Bytes> record = disk::read_file(disk, path_in(state, bundle, ending), kRecordBytesMax);
  if (!record && record.error().kind == Error::Kind::not_found) return std::nullopt;
  const auto publication = record ? Publication::parse(*record) : std::nullopt;
  return publication && publication->bundle == bundle ? publication : Publication{.bundle = bundle, .damaged = true};
}

std::vector<Publication> read_priors(disk::FileSystem& disk, const std::string& state, const std::string& bundle,
                                     std::span<const disk::Entry> entries) {
  std::vector<Publication> priors;
  for (const auto& [name, kind] : entries) {
    if (!name.ends_with(kPriorEnding) || !name.starts_with(bundle + paths::kLabelMark)) continue;
    std::optional<Publication> prior = read_file(disk, state, bundle, name.substr(bundle.size()));
    if (!prior) continue;
    prior->prior_path = disk::join(publications_folder(state), name);
    prior->followed = true;
    priors.push_back(std::move(*prior));
  }
  return priors;
}

Status keep_last_unless_covered(disk::FileSystem& disk, const std::string& state, const Publication& next) {
  const std::optional<Publication> last = read_publication(disk, state, next.bundle);
  if (!last || last->damaged || last->replaced || bundle::includes(next.audience, last->audience)) return {};
  const std::string ending =
      fmt::format("{}{}{}", paths::kLabelMark, to_hex(ByteView(last->id).first(8)), kPriorEnding);
  return disk::replace_file(disk, path_in(state, next.bundle, ending), encode(*last));
}

Status drop_covered_priors(disk::FileSystem& disk, const std::string& state, const Publication& last) {
  const std::vector<disk::Entry> entries = KESTREL_TRY(disk.list(publications_folder(state)));
  for (const Publication& prior : read_priors(disk, state, last.bundle, entries)) {
    if (bundle::includes(last.audience, prior.audience)) KESTREL_TRY(disk::remove_tree(disk, prior.prior_path));
  }
  return {};
}

void mark_lost(disk::FileSystem& disk, const std::string& state, const std::optional<crypto::PublicKey>& publisher,
               std::vector<Publication>& publications) {
  if (publications.empty()) return;
  const Result<Versions> versions = read_versions(disk, state, publisher, IfDenied::leave_out);  // as the peer does
  for (Publication& own : publications) {
    const auto reaches = [&](const Ledger& it) { return it.head->name == own.bundle && own.is_reached_by(*it.head); };
    // A damaged record has no number, so any version reaches it.
    own.lost = versions && !own.replaced && std::ranges::none_of(versions->ledgers, reaches);
  }
}

}  // namespace

Bytes encode(Publication publication) {
  const std::string_view first_line = publication.last_withdrawal != 0 ? kFirstLineAfterWithdrawal
                                      : publication.audience.empty()   ? kFirstLine
                                                                       : kFirstLineOfTrial;
  Bytes record = to_bytes(as_bytes(first_line));
  Writer out(record);
  lay_out(Codec(out), publication, first_line);
  out.raw(crypto::sha256(record));
  return record;
}

Publication Publication::of(const crypto::PublicKey& publisher, const bundle::SignedHead& head) {
  Publication publication{publisher, head->name,      head->number,  head->total_bytes,
                          head.id(), head->root.hash, kind_of(*head)};
  publication.audience = head->audience;
  publication.last_withdrawal = head->last_withdrawal;
  return publication;
}

std::optional<Publication> Publication::infer(const crypto::PublicKey& publisher, const VersionStatus& version) {
  if (!version.was_published_here()) return std::nullopt;
  Publication publication = of(publisher, version.head);
  publication.inferred = true;
  // An unchanged publication leaves the same ledger, and every later release has kept a record of what it signed.
  publication.signed_elsewhere = !version.head.has_first_format();
  return publication;
}

std::optional<Publication> Publication::parse(ByteView record) {
  Reader in(record);
  const std::string_view first_line = as_text(in.raw(kFirstLine.size()));
  if (first_line != kFirstLine && first_line != kFirstLineOfFormat1 && first_line != kFirstLineOfTrial &&
      first_line != kFirstLineAfterWithdrawal)
    return std::nullopt;
  Publication publication;
  lay_out(Codec(in), publication, first_line);
  if (first_line != kFirstLineOfFormat1) {
    const crypto::Hash sum = crypto::sha256(record.first(record.size() - in.left()));
    if (in.array<sizeof sum>() != sum) return std::nullopt;
  }
  if (!in.done() || !bundle::check_bundle_name(publication.bundle)) return std::nullopt;
  return publication;
}

std::optional<bundle::Repeat> Publication::repeat() const {
  if (!repeated || serial == 0) return std::nullopt;
  return bundle::Repeat{bundle, number, bundle::Ancestry::mark_of(id), series, serial, salt};
}

bool Publication::is_replaced_by(const bundle::Head& head) const {
  if (damaged || head.number <= number) return false;
  const std::optional<bundle::Repeat> own = repeat();
  return repeated ? own && head.ancestry.has(own->id()) : head.ancestry.has(id);
}

bool Publication::is_covered_by(const bundle::Head& head) const { return bundle::includes(head.audience, audience); }

bool Publication::ignored_for(const bundle::SignedHead& newest) const {
  if (lost && !is_reached_by(*newest)) return true;
  const bool same = newest->root.hash == content_hash && (kind == Kind::unknown || kind == kind_of(*newest));
  const bool came_later = replaced || (followed && !is_covered_by(*newest)) || is_replaced_by(*newest);
  return damaged || (!inferred && is_reached_by(*newest) && !same && !came_later);
}

const bundle::SignedHead* Publication::ignored_among(std::span<const bundle::SignedHead> standing) const {
  for (const bundle::SignedHead& head : standing) {
    if (ignored_for(head)) return &head;
    if (head.id() == id || is_covered_by(*head)) break;
  }
  return nullptr;
}

std::string Publication::path(const std::string& state) const {
  return prior_path.empty() ? publication_path(state, bundle) : prior_path;
}

std::optional<bundle::Repeat> Publication::joining(const bundle::SignedHead& newest) const {
  if (newest.id() == id || !is_reached_by(*newest) || replaced || is_replaced_by(*newest) || ignored_for(newest))
    return std::nullopt;
  const std::optional<bundle::Repeat> own = repeat();
  if (repeated && !own) return std::nullopt;
  const bundle::Ancestry::Mark mark = own ? own->mark() : bundle::Ancestry::mark_of(id);
  return bundle::Repeat{bundle, newest->number, bundle::Ancestry::mark_of(newest.id()),
                        bundle::Repeat::series_after(mark, 0)};
}

std::string Publication::complaint() const {
  if (damaged)
    return fmt::format("the record of what was last published here as {} is damaged, so the fleet may have ignored it",
                       bundle);
  if (lost) return fmt::format("the records of {} v{}, which was signed here, are damaged or gone", bundle, number);
  return fmt::format("the fleet ignored v{} as it was {} here", number,
                     kind == Kind::withdrawal ? "withdrawn" : "published");
}

std::string publications_folder(const std::string& state) { return disk::join(state, "publications"); }

std::string publication_path(const std::string& state, const std::string& bundle) {
  return path_in(state, bundle, kLastEnding);
}

Status note_publication(disk::FileSystem& disk, const std::string& state, const Publication& publication) {
  return note_publication(disk, state, publication, [&]() -> Status {  // it may be the same record once more
    KESTREL_TRY(disk::remove_tree(disk, path_in(state, publication.bundle, kFollowedEnding)));
    return disk::remove_tree(disk, path_in(state, publication.bundle, kReplacedEnding));
  });
}

Status note_publication(disk::FileSystem& disk, const std::string& state, const Publication& publication,
                        const std::function<Status()>& record_version) {
  KESTREL_TRY(
      disk::make_private_folder(disk, publications_folder(state)));  // its files' names are those of the bundles
  KESTREL_TRY(keep_last_unless_covered(disk, state, publication));
  const std::string next = path_in(state, publication.bundle, kNextEnding);
  KESTREL_TRY(disk::replace_file(disk, next, encode(publication)));  // first, since a peer looks once it sees the head
  if (Status recorded = record_version(); !recorded) {
    std::ignore = disk.remove(next);
    return recorded;
  }
  KESTREL_TRY(disk.rename(next, publication_path(state, publication.bundle)));
  KESTREL_TRY(drop_covered_priors(disk, state, publication));
  return disk.sync_folder(publications_folder(state));
}

bundle::Repeats read_heard(disk::FileSystem& disk, const std::string& state, const std::string& bundle) {
  const Bytes record = disk::read_file(disk, path_in(state, bundle, kHeardEnding), kRecordBytesMax).value_or(Bytes{});
  bundle::Repeats heard;
  if (!as_text(record).starts_with(kFirstLineOfHeard)) return heard;
  for (const bundle::Repeat& repeat : bundle::parse_repeats(ByteView(record).subspan(kFirstLineOfHeard.size())))
    heard.add(repeat);
  return heard;
}

std::vector<bundle::Repeat> read_all_heard(disk::FileSystem& disk, const std::string& state,
                                           const crypto::PublicKey& publisher) {
  std::vector<bundle::Repeat> all;
  if (!disk.stat(publications_folder(state))) return all;
  for (const BundleStatus& known : read_bundles(disk, state, publisher).value_or(std::vector<BundleStatus>{})) {
    const bundle::Head& newest = *known.newest.head;
    std::ranges::copy_if(read_heard(disk, state, newest.name).of(newest.name), std::back_inserter(all),
                         [&](const bundle::Repeat& repeat) { return repeat.number == newest.number; });
  }
  return all;
}

Status note_heard(disk::FileSystem& disk, const std::string& state, const std::string& bundle,
                  std::span<const bundle::Repeat> repeats) {
  bundle::Repeats heard = read_heard(disk, state, bundle);
  const std::vector<bundle::Repeat> before = heard.of(bundle);
  for (const bundle::Repeat& repeat : repeats) heard.add(repeat);
  if (heard.of(bundle) == before) return {};
  Bytes record = to_bytes(as_bytes(kFirstLineOfHeard));
  Writer(record).raw(bundle::encode_repeats(heard.of(bundle)));
  KESTREL_TRY(disk::make_private_folder(disk, publications_folder(state)));
  return disk::replace_file(disk, path_in(state, bundle, kHeardEnding), record);
}

Status note_earlier_repeats(disk::FileSystem& disk, const std::string& state, const bundle::Repeat& of_series,
                            std::span<const bundle::Ancestry::Mark> marks) {
  Bytes record = to_bytes(as_bytes(kFirstLineOfEarlier));
  Writer out(record);
  out.varint(of_series.series);
  for (const bundle::Ancestry::Mark& mark : marks) out.raw(mark);
  return disk::replace_file(disk, path_in(state, of_series.bundle, kEarlierEnding), record);
}

std::vector<bundle::Ancestry::Mark> read_earlier_repeats(disk::FileSystem& disk, const std::string& state,
                                                         const bundle::Repeat& of_series) {
  const Bytes record =
      disk::read_file(disk, path_in(state, of_series.bundle, kEarlierEnding), kRecordBytesMax).value_or(Bytes{});
  Reader in(record);
  std::vector<bundle::Ancestry::Mark> marks;
  if (as_text(in.raw(kFirstLineOfEarlier.size())) != kFirstLineOfEarlier || in.varint() != of_series.series) return {};
  while (in.left() >= sizeof(bundle::Ancestry::Mark)) marks.push_back(in.array<sizeof(bundle::Ancestry::Mark)>());
  return marks;
}

Status note_replaced(disk::FileSystem& disk, const std::string& state, const Publication& publication) {
  if (!publication.prior_path.empty()) return disk::remove_tree(disk, publication.prior_path);
  return disk::replace_file(disk, path_in(state, publication.bundle, kReplacedEnding), encode(publication));
}

Status note_followed(disk::FileSystem& disk, const std::string& state, const Publication& publication) {
  return disk::replace_file(disk, path_in(state, publication.bundle, kFollowedEnding), encode(publication));
}

std::optional<Publication> read_publication(disk::FileSystem& disk, const std::string& state,
                                            const std::string& bundle) {
  std::optional<Publication> publication = read_file(disk, state, bundle, kNextEnding);
  if (!publication || !disk.stat(paths::ledger(paths::version(state, publication->id)))) {
    publication = read_file(disk, state, bundle, kLastEnding);
  }
  if (!publication || publication->damaged) return publication;
  const bool followed = read_file(disk, state, bundle, kFollowedEnding) == publication;
  publication->replaced = read_file(disk, state, bundle, kReplacedEnding) == publication;
  publication->followed = followed;
  return publication;
}

std::vector<Publication> read_publications(disk::FileSystem& disk, const std::string& state,
                                           const std::optional<crypto::PublicKey>& publisher) {
  std::set<std::string> names;
  const auto entries = disk.list(publications_folder(state));
  if (!entries && entries.error().kind != Error::Kind::not_found) {  // any bundle may then have been signed here
    const Versions versions = read_versions(disk, state, publisher, IfDenied::leave_out).value_or(Versions{});
    for (const Ledger& ledger : versions.ledgers) names.insert(ledger.head->name);
  }
  std::vector<disk::Entry> priors;
  for (const disk::Entry& entry : entries.value_or(std::vector<disk::Entry>{})) {
    if (entry.name.ends_with(kPriorEnding))
      names.insert(priors.emplace_back(entry).name.substr(0, entry.name.find(paths::kLabelMark)));
    for (const std::string_view ending : {kLastEnding, kNextEnding}) {
      if (entry.name.ends_with(ending)) names.insert(entry.name.substr(0, entry.name.size() - ending.size()));
    }
  }
  std::vector<Publication> publications;
  for (const std::string& name : names) {
    if (!bundle::check_bundle_name(name)) continue;
    const std::optional<Publication> last = read_publication(disk, state, name);
    // A command that was cut short may have left one that the last covers.
    std::ranges::copy_if(
        read_priors(disk, state, name, priors), std::back_inserter(publications),
        [&](const Publication& it) { return !last || !bundle::includes(last->audience, it.audience); });
    if (last) publications.push_back(*last);
  }
  std::erase_if(publications,
                [&](const Publication& it) { return !it.damaged && publisher && it.publisher != *publisher; });
  mark_lost(disk, state, publisher, publications);
  return publications;
}

std::vector<Publication> infer_publications(disk::FileSystem& disk, const std::string& state,
                                            const crypto::PublicKey& publisher) {
  std::vector<Publication> publications;
  for (const BundleStatus& known : read_bundles(disk, state, publisher).value_or(std::vector<BundleStatus>{})) {
    if (auto publication = Publication::infer(publisher, known.newest)) publications.push_back(std::move(*publication));
  }
  return publications;
}

}  // namespace kestrel::records
