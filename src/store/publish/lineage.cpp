#include "store/publish/lineage.hpp"

#include <cctype>

#include "bundle/rivalry.hpp"
#include "core/disk/files.hpp"
#include "store/publish/own_salt.hpp"
#include "store/records/heads_by_key.hpp"
#include "store/records/old_ancestors.hpp"
#include "store/records/passed.hpp"
#include "store/records/past.hpp"
#include "store/records/paths.hpp"
#include "store/records/protests.hpp"
#include "store/records/publications.hpp"
#include "store/records/report.hpp"
#include "store/records/trust_files.hpp"
#include "store/records/versions.hpp"

namespace kestrel::publish {
namespace {

using Mark = bundle::Ancestry::Mark;
constexpr std::size_t kStandingMax = 8;         // of one name. Each keeps a snapshot, and every peer passes its head on
constexpr const char* kFloorEnding = ".floor";  // of the last head with a floor that was signed here
constexpr const char* kStampEnding = ".stamp";  // of the state folder, when it last signed a version
constexpr std::string_view kStampLine = "kestrel stamp 2\n";
constexpr auto mark_of = bundle::Ancestry::mark_of;

// What stands for a machine among the handovers, given its last record. A repeat that went unheard has taken no place.
Mark last_handover(const std::optional<records::Publication>& last, const bundle::Head& newest) {
  if (!last || last->damaged) return {};
  const std::optional<bundle::Repeat> repeat = last->repeat();
  if (!repeat) return last->repeated ? Mark{} : mark_of(last->id);
  return newest.ancestry.has(repeat->id()) ? mark_of(repeat->id()) : repeat->earlier();
}

}  // namespace

Result<Lineage> Lineage::open(disk::FileSystem& disk, const PublishRequest& request) {
  KESTREL_TRY(bundle::check_bundle_name(request.name));
  Lineage lineage(disk, request);
  if (!request.dry_run) KESTREL_TRY(lineage.lock());
  KESTREL_TRY(records::check_state_format(disk, request.state));
  KESTREL_TRY(lineage.refresh());
  return lineage;
}

std::string Lineage::own_file(std::string_view name) const {
  return disk::join(records::paths::publisher(request_.state), name);
}

Status Lineage::lock() {
  // It will hold the bundles' names and hashes of their chunks.
  KESTREL_TRY(disk::make_private_folder(disk_, own_file("")));
  lock_ = KESTREL_TRY(disk_.open(own_file(request_.name + ".lock"), disk::Access::create));
  Status locked = lock_->lock();
  if (locked || locked.error().kind != Error::Kind::busy) return locked;
  return failure(Error::Kind::busy, "{} is being published by another command: wait for it to end", request_.name);
}

RunningPeer* Lineage::peer() const {
  return request_.peer != nullptr || !request_.find_peer ? request_.peer : request_.find_peer();
}

std::optional<bundle::VersionId> Lineage::last_signed_here() const {
  auto last = records::read_publication(disk_, request_.state, request_.name);
  if (!last && recorded_) last = records::Publication::infer(request_.fleet(), recorded_->newest);
  return last && !last->damaged && !last->signed_elsewhere ? std::optional(last->id) : std::nullopt;
}

bundle::Ancestry Lineage::next_ancestry() const {
  std::vector<Mark> repeats, passed;
  if (const auto id = last_signed_here()) passed.push_back(mark_of(*id));
  if (as_own_salt(disk_, request_.state, (*newest_)->salt) == (*newest_)->salt)
    passed.push_back(mark_of(newest_->id()));
  const auto last = records::read_publication(disk_, request_.state, request_.name);
  const std::optional<bundle::Repeat> latest = last ? last->repeat() : std::nullopt;
  for (const bundle::Repeat& repeat : repeats_.of(request_.name)) {
    if (repeat.version != mark_of(newest_->id()) || is_enquiry(repeat)) continue;
    repeats.push_back(repeat.mark());
    if (repeat.earlier() != repeat.mark()) passed.push_back(repeat.earlier());
    if (latest && repeat.series == latest->series && repeat.serial < latest->serial) passed.push_back(repeat.mark());
  }
  if (latest) {
    passed.push_back(latest->earlier());
    for (const Mark& own : own_repeats(*latest)) {
      if (latest->version == mark_of(newest_->id())) repeats.push_back(own);
      passed.push_back(own);
    }
  }
  // A trial that was signed apart knows nothing of the version for the rest, but this one does.
  for (const bundle::SignedHead& other : standing().subspan(1)) {
    if (bundle::was_signed_without(*newest_, other)) repeats.push_back(mark_of(other.id()));
  }
  // A machine that has one of these withdrawals waits for a head that names it, and may be reached only by stick.
  const auto answer = [&](const bundle::VersionId& withdrawal) {
    const Mark mark = bundle::protest_mark(mark_of(withdrawal));
    const bool is_named = withdrawal == newest_->id() || (*newest_)->ancestry.has(withdrawal);
    if (!is_named && std::ranges::count(repeats, mark) == 0) repeats.push_back(mark);
  };
  for (const records::Protest& it : records::read_lost_withdrawals(disk_, request_.state, *newest_))
    answer(it.loser.id);
  if (last && last->kind == records::Publication::Kind::withdrawal) answer(last->id);
  bundle::Ancestry next = (*newest_)->ancestry.after(newest_->id(), repeats, passed);
  if (request_.leaves_notes) next.nearest.emplace(next.nearest.begin(), newest_->short_id(), (*newest_)->number);
  next.nearest.resize(std::min(next.nearest.size(), bundle::kNearestMax));
  return next;
}

std::vector<Mark> Lineage::earlier_contents() const {
  std::vector<Mark> marks;
  const auto add = [&](const Mark& mark) {
    if (marks.size() < bundle::kAncestorsMax && std::ranges::count(marks, mark) == 0) marks.push_back(mark);
  };
  for (const bundle::SignedHead& head : standing()) {
    if (!head->withdrawn) add(head->content_marks().front());
    std::ranges::for_each(head->earlier_contents, add);
  }
  return marks;
}

std::vector<Mark> Lineage::own_repeats(const bundle::Repeat& last) const {
  std::vector<Mark> marks = records::read_earlier_repeats(disk_, request_.state, last);
  marks.push_back(mark_of(last.id()));
  if (marks.size() > bundle::kOutdatedMax) marks.erase(marks.begin());
  return marks;
}

// A version whose ledger is damaged or gone has left its number in a label, or in the note of its publication.
std::uint64_t Lineage::highest_lost() const {
  const crypto::PublicKey publisher = request_.fleet();
  const auto last = records::read_publication(disk_, request_.state, request_.name);
  std::uint64_t highest = last && last->publisher == publisher ? last->number : 0;
  const auto versions = records::read_versions_named(disk_, request_.state, request_.name, publisher);
  if (!versions || versions->without_ledger.empty()) return highest;
  const records::Report report = records::read_report(disk_, request_.state, publisher).value_or(records::Report{});
  for (const records::DamagedRecord& record : report.damaged) {
    if (record.name == request_.name) highest = std::max(highest, record.number);
  }
  return highest;
}

// Each counts as it would if a neighbour offered it again, and its floor in any case.
void Lineage::recall_displaced(std::vector<bundle::SignedHead>& heads) {
  for (const auto& head : records::read_heads_by_key(disk_, request_.state, request_.name, request_.fleet())) {
    if (!request_.still_trusts(head) || head->basis.replacements >= request_.trust->basis().replacements) continue;
    used_.add({.floor = head->floor});
    if (std::ranges::none_of(heads, [&](const bundle::SignedHead& it) { return it.casts_doubt_on(head); }))
      heads.push_back(head);
  }
}

Status Lineage::refresh() {
  std::vector<records::BundleStatus> bundles;
  std::vector<bundle::SignedHead> heads = records::read_unrecorded_heads(disk_, request_.state, request_.fleet());
  if (!request_.dry_run || disk_.stat(request_.state)) {
    records::Versions versions =
        KESTREL_TRY(records::read_versions_named(disk_, request_.state, request_.name, request_.fleet()));
    std::ranges::transform(versions.ledgers, std::back_inserter(heads), &records::Ledger::head);
    bundles = KESTREL_TRY(records::bundles_of(std::move(versions)));
  }
  const auto name_of = [](const records::BundleStatus& bundle) { return bundle.newest.head->name; };
  if (const auto known = std::ranges::find(bundles, request_.name, name_of); known != bundles.end()) recorded_ = *known;

  repeats_ = records::read_heard(disk_, request_.state, request_.name);
  if (RunningPeer* running = peer()) {
    std::ranges::copy(running->heads(request_.name), std::back_inserter(heads));
    for (const bundle::Repeat& repeat : running->exchange(request_.name, {})) repeats_.add(repeat);
  }
  const bool has_replaced = request_.trust && !request_.trust->retired().empty();  // or the note is a former fleet's
  if (has_replaced) used_.add(request_.trust->used(request_.name));
  if (has_replaced) used_.add(records::Past(disk_, request_.state, request_.name).dropped());
  used_.add({.number = highest_lost()});
  if (has_replaced) recall_displaced(heads);
  for (const bundle::SignedHead& head : heads) {
    standing_.add(head);
    // A peer of an earlier release leaves a thief's version only for a higher number.
    if (head->name == request_.name) used_.add(records::used_by(*head, request_.still_trusts(head)));
  }
  if (!standing().empty()) newest_ = standing().front();
  twin_.reset();
  if (newest_ && !(*newest_)->withdrawn) return {};
  const auto folded = [](unsigned char letter) { return std::tolower(letter); };
  for (const std::string& name : standing_.names()) {
    if (standing_.of(name).front()->withdrawn || name == request_.name) continue;
    if (std::ranges::equal(name, request_.name, {}, folded, folded)) twin_ = name;
  }
  return {};
}

std::vector<bundle::SignedHead> Lineage::standing_beside(const bundle::Head& next) const {
  std::vector<bundle::SignedHead> heads;
  std::ranges::copy_if(standing(), std::back_inserter(heads), [&](const bundle::SignedHead& head) {
    return !bundle::includes(next.audience, head->audience);
  });
  return heads;
}

const bundle::SignedHead* Lineage::general() const { return standing_.for_all(request_.name); }

bool Lineage::has_overruled_a_version() const {
  return std::ranges::any_of(repeats_.of(request_.name), std::bind_front(bundle::is_protest_against, *newest_));
}

std::optional<std::uint64_t> Lineage::unfinished_rollback() const {
  const records::VersionStatus* newest = record();
  if (newest == nullptr) return std::nullopt;
  const records::Past past(disk_, request_.state, request_.name);
  const Result<std::string> top = disk_.resolve(past.files_path(newest->head->number));
  const bool was_made_there = top && (newest->path == *top || newest->origin == *top);
  return was_made_there ? past.unfinished(newest->head->number) : std::nullopt;
}

bool Lineage::is_current() const {
  return request_.still_trusts(*newest_) &&
         (!request_.trust || (*newest_)->basis.replacements >= request_.trust->basis().replacements);
}

bool Lineage::has_the_terms_asked() const {
  const bool has_priority = request_.priority.value_or((*newest_)->priority) == (*newest_)->priority;
  return (has_priority || !request_.priority_needs_version) && !asks_for_another_number() &&
         bundle::includes((*newest_)->audience, request_.audience) && is_current() &&
         own_floor() <= (*newest_)->floor && records::read_lost_withdrawals(disk_, request_.state, *newest_).empty();
}

bool Lineage::asks_for_another_number() const {
  return request_.number && (!newest_ || *request_.number != (*newest_)->number);
}

std::string Lineage::place_of(const bundle::SignedHead& head) const {
  if (!recorded_) return "";
  for (const auto& version : {std::optional(recorded_->newest), recorded_->installed}) {
    if (!version || version->head.id() != head.id()) continue;
    const bool awaits_switch = version->path.empty() && !recorded_->out.empty() &&
                               version->decoded_bytes == head->total_bytes &&
                               version->borrowed_decoded_bytes < head->total_bytes;
    return awaits_switch ? records::paths::staged(recorded_->out, head) : version->path;
  }
  return "";
}

const records::VersionStatus* Lineage::record() const {
  return recorded_ && recorded_->newest.head.id() == newest_->id() && recorded_->newest.head->number == used_.number
             ? &recorded_->newest
             : nullptr;
}

std::optional<Lineage::Indexed> Lineage::newest_indexed() const {
  if (newest_ && (*newest_)->withdrawn) {
    Indexed empty{*newest_, bundle::build_empty().value().index};
    if ((*newest_)->earlier_target != 0) empty.index.segment_target = (*newest_)->earlier_target;
    return empty;
  }
  if (!recorded_) return std::nullopt;
  for (const auto& version : {std::optional(recorded_->newest), recorded_->installed}) {
    if (!version) continue;
    if (auto index = records::read_index(disk_, request_.state, version->head))
      return {{version->head, std::move(*index)}};
  }
  return std::nullopt;
}

tl::unexpected<Error> Lineage::unknown() const {
  return failure(Error::Kind::not_found,
                 "this machine knows no bundle named {}: check the name with kestrel status. If the state folder "
                 "was lost, let its peer hear from the fleet first",
                 request_.name);
}

// An untrusted head may be the only one that tells of an honest withdrawal, so the first version after a key's
// replacement upholds every floor that is known, but for that of a withdrawal which the operator has dropped.
std::uint64_t Lineage::floor() const {
  if (!newest_ && used_.number == 0) return 0;
  if (!newest_ || !is_current()) return std::max(used_.floor, own_floor());
  // A trial may have been signed without word of a withdrawal.
  const bundle::SignedHead& oldest = standing().back();
  return std::max({(*newest_)->floor, request_.still_trusts(oldest) ? oldest->floor : 0, own_floor()});
}

// A withdrawal that was made here holds even if another's version has taken its place, until the operator accepts that.
std::uint64_t Lineage::own_floor() const {
  const auto last = records::read_publication(disk_, request_.state, request_.name).value_or(records::Publication{});
  if (last.publisher != request_.fleet()) return 0;
  if (last.kind == records::Publication::Kind::withdrawal) return last.number;
  const Bytes noted =
      disk::read_file(disk_, own_file(request_.name + kFloorEnding), bundle::kHeadBytesMax).value_or(Bytes{});
  const auto own = bundle::SignedHead::parse_any_signer(noted, request_.fleet());
  return own ? (*own)->floor : 0;
}

// No copy of a file can have its time of birth or change. Each version makes this one anew, so no restore can leave it
// be.
Bytes Lineage::stamp() const {
  const std::string path = records::Past(disk_, request_.state, request_.name).signed_path();
  const std::int64_t born_ns = disk_.born_ns(path);
  return to_bytes(as_bytes(
      fmt::format("{}{}\n", kStampLine, born_ns != 0 ? born_ns : disk_.stat(path).value_or(disk::Stat{}).changed_ns)));
}

Lineage::Origin Lineage::origin() const {
  const Result<Bytes> noted = disk::read_file(disk_, own_file(request_.name + kStampEnding), bundle::kHeadBytesMax);
  if (!noted || !as_text(*noted).starts_with(kStampLine)) return Origin::unknown;
  return *noted == stamp() ? Origin::original : Origin::copy;
}

// 0 unless it can vouch that no version for all has one. A backup does not know which numbers were used after it.
std::uint64_t Lineage::numbers_since_general(std::uint64_t number) const {
  const bundle::SignedHead* last = general();
  if (last == nullptr || number <= (*last)->number || records::has_unseen_between(**last, **newest_)) return 0;
  if (number > (*newest_)->number + 1) {
    // A bundle's first skip is the operator's word that there are versions which this machine has not seen.
    if ((*newest_)->unseen_up_to == 0 || used_.number > (*newest_)->number) return 0;
    if (origin() == Origin::copy || (origin() == Origin::unknown && !is_in_touch())) return 0;
  }
  return number - (*last)->number - 1;
}

Result<bundle::Head> Lineage::as_next(bundle::Head head) const {
  const std::uint64_t next = used_.number + 1;
  head.name = request_.name;
  head.number = request_.number.value_or(next);
  if (head.number < next) {
    return failure(Error::Kind::bad_input, "the next version of {} must have the number {} or a higher one",
                   request_.name, next);
  }
  if (request_.unattended && next == 1 && !request_.number && request_.trust && !request_.trust->tells_all_used()) {
    return failure(Error::Kind::bad_input,
                   "nothing is signed, since an earlier release has replaced a key, and no machine tells which numbers "
                   "that key took of {}. Give a --number above them, or --number 1 if the bundle is new",
                   request_.name);
  }
  if (twin_ && (!newest_ || !head.withdrawn)) {  // a slip here would give every machine a second bundle
    return failure(Error::Kind::bad_input,
                   "{0} differs from the bundle {1} only in letter case: use the name {1}, or a wholly new one",
                   request_.name, *twin_);
  }
  head.audience = request_.audience;
  head.restores = request_.restores;
  if (standing_beside(head).size() >= kStandingMax) {
    return failure(Error::Kind::bad_input,
                   "{} has {} versions for different machines already. Name the machines of an earlier one too, or "
                   "send one version to all",
                   request_.name, kStandingMax);
  }
  head.basis = KESTREL_TRY(basis());
  head.salt = request_.salt;
  head.priority = request_.priority.value_or(0);
  head.floor = floor();
  head.last_withdrawal = newest_ && is_current() ? used_.last_withdrawal : std::max(used_.last_withdrawal, head.floor);
  if (newest_) head.ancestry = next_ancestry();
  head.trials = numbers_since_general(head.number);
  const bool hands_unknown = newest_ ? (*newest_)->may_omit_handovers() : head.number > 1;
  if (hands_unknown && head.ancestry.handovers.size() < bundle::kHandoversMax)
    head.ancestry.handovers.push_back(bundle::Ancestry::kUnknownHands);
  head.unseen_up_to = newest_ && (*newest_)->number + 1 == head.number ? (*newest_)->unseen_up_to : head.number - 1;
  if (head.withdrawn) {
    head.earlier_floor = head.floor;
    head.floor = head.last_withdrawal = head.number;
  }
  head.earlier_contents = earlier_contents();
  const bool ends_trials = head.audience.empty() || (general() != nullptr && (*general())->root == head.root);
  const bool follows_trial = newest_ && (*newest_)->basis.replacements == head.basis.replacements &&
                             !(*newest_)->audience.empty() && !records::has_unseen_between(**newest_, head);
  head.open_trials = follows_trial && !ends_trials ? (*newest_)->open_trials + 1 : 0;
  return head;
}

// A revocation may have come while the files were being read.
Result<trust::Basis> Lineage::basis() const {
  if (!request_.trust) return trust::Basis{};
  const trust::SharedRecords trust = records::read_trust(disk_, request_.state, request_.trust);
  if (newest_) KESTREL_TRY(records::check_has_heard(*trust, (*newest_)->basis, "the newest version"));
  return trust->basis();
}

Result<bundle::Head> Lineage::as_promoted() const {
  bundle::Head head = **newest_;
  head.basis = KESTREL_TRY(basis());
  head.audience.clear();
  head.open_trials = 0;
  head.floor = std::min(floor(), head.number);
  head.trials = numbers_since_general(head.number);
  head.salt = request_.salt;
  head.priority = request_.priority.value_or(head.priority);
  head.ancestry = next_ancestry();
  return head;
}

// While a peer runs, a version's record is its alone. One that starts meanwhile may have read the record before.
Result<bool> Lineage::move(const Indexed& newest, const std::string& top) {
  if (peer() == nullptr) {
    KESTREL_TRY(
        record()->place == records::VersionStatus::Place::installed
            ? records::record_origin(disk_, request_.state, newest.head, top)
            : records::record_publication(disk_, request_.state, request_.fleet(), newest.head, newest.index, top));
  }
  RunningPeer* running = peer();
  return running == nullptr || running->serve_from(newest.head, top).has_value();
}

Status Lineage::reaffirm() {
  if (request_.dry_run) return {};
  std::vector<bundle::Repeat> news = bundle::answers_to(repeats_.of(request_.name));
  // A version has few places for repeats. A visitor that has signed nothing will not be there to miss its own.
  if (!request_.is_visitor || records::read_publication(disk_, request_.state, request_.name))
    news.push_back(KESTREL_TRY(note_repeat()));
  if (RunningPeer* running = peer()) {
    running->exchange(request_.name, news);
    return {};
  }
  return records::note_heard(disk_, request_.state, request_.name, bundle::answers_to(repeats_.of(request_.name)));
}

Result<bundle::Repeat> Lineage::note_repeat() {
  auto publication = records::Publication::of(request_.fleet(), *newest_);
  publication.repeated = true;
  publication.signed_elsewhere = last_signed_here() != newest_->id();
  const auto last = records::read_publication(disk_, request_.state, request_.name);
  const std::optional<bundle::Repeat> before = last && last->id == publication.id ? last->repeat() : std::nullopt;
  publication.series =
      before ? before->series : bundle::Repeat::series_after(last_handover(last, **newest_), request_.salt);
  // With the date, it rises after a restore from a backup too.
  publication.serial = std::max(request_.date_ms, (before ? before->serial : 0) + 1);
  publication.salt = request_.salt;
  KESTREL_TRY(records::note_publication(disk_, request_.state, publication));
  // To lack them can only prevent a go, after a restore from a backup.
  if (before) {
    const std::vector<Mark> marks = own_repeats(*before);
    std::ignore = records::note_earlier_repeats(disk_, request_.state, *before, marks);
    if (marks.size() == bundle::kOutdatedMax)
      std::ignore = records::note_old_ancestors(disk_, request_.state, **newest_, std::span(marks).first(1));
  }
  return publication.repeat().value();
}

Status Lineage::record(const bundle::SignedHead& head, const bundle::Index& index, const std::string& top) {
  const crypto::PublicKey publisher = request_.fleet();
  return records::note_publication(disk_, request_.state, records::Publication::of(publisher, head), [&] {
    const Status recorded = records::record_publication(disk_, request_.state, publisher, head, index, top);
    if (recorded && head->floor > 0 && !head->withdrawn)
      std::ignore = disk::replace_file(disk_, own_file(request_.name + kFloorEnding), head.bytes());
    if (recorded && disk_.remove(own_file(request_.name + kStampEnding)))
      std::ignore = disk_.sync_folder(own_file(""));  // or a power cut would leave one that marks a copy
    if (recorded && records::Past(disk_, request_.state, request_.name).note_signed(head))
      std::ignore = disk::replace_file(disk_, own_file(request_.name + kStampEnding), stamp());
    if (recorded && general() != nullptr)
      std::ignore = records::note_old_ancestors(disk_, request_.state, head, *general());
    // A peer that has heard of a winner meanwhile drops the record as soon as it sees it.
    const bool dropped = !recorded && recorded.error().kind == Error::Kind::not_found && refresh() && newest_ &&
                         newest_->supersedes(head);
    return dropped ? Status{} : recorded;
  });
}

}  // namespace kestrel::publish
