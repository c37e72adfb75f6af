#include "store/shared/room.hpp"

#include "bundle/names.hpp"
#include "bundle/priority.hpp"
#include "core/base/schedule.hpp"
#include "core/disk/pass.hpp"
#include "net/trust/records.hpp"
#include "store/records/paths.hpp"

namespace kestrel::store {
namespace {

constexpr std::uint64_t kRecordInodes = 16;
// Added to what the user is asked to free, since the records grow a little before the next attempt.
constexpr Need kSlack{.disk_bytes = 64 << 10, .inodes = 8};
// A ballast that must be written is whole before a version begins. When it has to grow later, it does so by this much
// for each byte that is staged.
constexpr std::uint64_t kBallastPace = 4;
constexpr std::uint64_t kBallastStepBytes = 4 << 20;
// A few seconds' worth. By then every bundle has made its offer, and a spare that was called for has had time to go.
constexpr int kPatientRefusals = 12;

// For the ledgers, which are replaced by way of a second copy, and for the packet log. A small version needs little,
// and may be the urgent one.
std::uint64_t bytes_for_records(std::uint64_t reserved_bytes) {
  return std::min<std::uint64_t>(reserved_bytes / 4, 1 << 20) + std::min<std::uint64_t>(reserved_bytes / 32, 64 << 20);
}

std::string kept_text(std::uint64_t kept) {
  return kept == 0 ? "" : fmt::format(", and {} are kept for other bundles and for the peer's records", kept);
}

// What must be free for `need`. One that needs no blocks, or no inodes, does not wait for those.
Need beside(const Need& need, const Need& kept) {
  return {0, need.disk_bytes > 0 ? need.disk_bytes + kept.disk_bytes : 0,
          need.inodes > 0 ? need.inodes + kept.inodes : 0};
}

// What `free` and `freed` together leave unmet.
Need unmet(const Need& wanted, const disk::Space& free, const Need& freed = {}) {
  const auto less = [](std::uint64_t a, std::uint64_t b) { return a - std::min(a, b); };
  return {0, less(less(wanted.disk_bytes, free.bytes), freed.disk_bytes),
          less(less(wanted.inodes, free.inodes), freed.inodes)};
}

// The pruning leaves such a memo for each tree that it keeps until a restart.
std::string restart_text(disk::FileSystem& disk, const std::string& out) {
  const auto is_memo = [](const disk::Entry& it) { return it.name.ends_with(records::paths::kBootMemoSuffix); };
  if (std::ranges::none_of(disk.list(records::paths::workshop(out)).value_or(std::vector<disk::Entry>{}), is_memo))
    return "";
  return ". A restart of this machine frees the space of old versions that a program may still have open";
}

}  // namespace

Need& Need::operator+=(const Need& more) {
  content_bytes += more.content_bytes;
  disk_bytes += more.disk_bytes;
  inodes += more.inodes;
  return *this;
}

Need freed_by_removing(disk::FileSystem& disk, const std::string& top, const FreedBy& freed_by) {
  const std::uint64_t block_bytes = disk.space(disk::parent_of(top)).value_or(disk::Space{}).block_bytes;
  Need freed;
  const disk::Pass pass;
  for (disk::Walk walk(disk, top); walk.next();) {
    const disk::Stat& found = walk.stat();
    if (const auto bytes = found.kind == disk::Kind::file ? freed_by(walk.path(), found) : found.size)
      freed += {0, round_up(*bytes, block_bytes), 1};
  }
  return freed;
}

Room::Room(disk::FileSystem& disk, const Config& config)
    : disk_(disk), config_(config), ballast_(disk, records::paths::ballast(config.out)) {}

void Room::open() {
  const std::scoped_lock lock(mutex_);
  fit_ballast();
}

void Room::set_records(trust::SharedRecords records) {
  const std::scoped_lock lock(offers_mutex_);
  records_ = std::move(records);
}

std::uint32_t Room::priority_of(const bundle::SignedHead& head) const {
  const std::scoped_lock lock(offers_mutex_);
  return records_ ? bundle::priority_under(records_->settings(), *head) : head->priority;
}

Result<disk::Space> Room::space_with_ballast() {
  disk::Space free = KESTREL_TRY(disk_.space(config_.out));
  free.bytes += std::min(ballast_.measure(), UINT64_MAX - free.bytes);
  return free;
}

Result<std::uint64_t> Room::unreserved_bytes() {
  const std::scoped_lock lock(mutex_);
  const std::uint64_t free = KESTREL_TRY(space_with_ballast()).bytes;
  return free - std::min(free, std::max(reserved().disk_bytes, ballast_.bytes()));
}

void Room::correct_expected(const VersionId& version, std::uint64_t disk_bytes) {
  const std::scoped_lock lock(mutex_);
  for (auto& [reservation, share] : expected_) {
    if (share.head.id() == version) share.need.disk_bytes = disk_bytes;
  }
}

Need Room::reserved() const {
  Need all;
  for (const auto& [reservation, share] : reserved_) all += share.need;
  return all;
}

Need Room::kept_from(const bundle::SignedHead& head, const Need& need, std::uint64_t free_bytes, bool begun,
                     bool for_records) const {
  Need kept;
  const std::uint32_t priority = priority_of(head);
  for (const auto* shares : {&reserved_, &expected_}) {
    for (const auto& [reservation, share] : *shares) {
      const bool binds = !begun || shares == &reserved_ || priority_of(share) > priority;
      const bool counts = binds && share.head.id() != head.id() && priority_of(share) >= priority;
      if (counts && (share.need.disk_bytes <= free_bytes || share.grace > 0)) kept += share.need;
    }
  }
  if (for_records) kept += {0, bytes_for_records(kept.disk_bytes + need.disk_bytes), kRecordInodes};
  return kept;
}

bool Room::is_overbooked() {
  const Result<disk::Space> free = space_with_ballast();
  return free && reserved().disk_bytes > free->bytes;
}

void Room::refuse_all_over(std::uint64_t disk_bytes) {
  for (auto& [reservation, share] : reserved_) {
    if (share.need.disk_bytes > disk_bytes && --share.grace <= 0) refused_.insert(reservation);
  }
  std::erase_if(reserved_, [&](const auto& entry) { return refused_.contains(entry.first); });
}

// It shrinks only when it must, since some file systems take a while to count freed blocks as free.
void Room::fit_ballast() {
  if (closed_) return;
  // While the shares do not all fit, one of them is about to be refused, and would only waste what it was given.
  if (ballast_.bytes() > 0 && is_overbooked()) return;
  std::vector<std::uint64_t> needs;
  std::uint64_t asked = 0;
  for (const auto& [reservation, share] : reserved_) {
    if (share.need.disk_bytes > 0) needs.push_back(share.need.disk_bytes);
    asked = std::max(asked, std::min(share.need.ballast_bytes, share.need.disk_bytes));
  }
  if (needs.size() < 2) return ballast_.resize(asked);
  const std::uint64_t least = std::ranges::min(needs), wanted = std::max(asked, least + bytes_for_records(least));
  if (wanted > ballast_.bytes() || ballast_.is_behind() || ballast_.bytes() > reserved().disk_bytes)
    ballast_.resize(wanted);
}

bool Room::is_short() {
  const std::unique_lock lock(mutex_, std::try_to_lock);  // see called_for
  return lock && !claims_.empty();
}

bool Room::holds_records() const {
  const auto state = disk_.stat(config_.state), out = disk_.stat(config_.out);
  return state && out && state->device == out->device;
}

void Room::Reservation::release() {
  const std::scoped_lock lock(room_.mutex_);
  room_.expected_.erase(this);
  room_.refused_.erase(this);
  room_.claims_.erase(this);
  if (room_.reserved_.erase(this) > 0) room_.fit_ballast();
}

Status Room::Reservation::renew(const bundle::SignedHead& head, const Need& need, bool begun) {
  const bool for_records = !begun && room_.holds_records();
  const std::scoped_lock lock(room_.mutex_);
  Status renewed = take(head, need, begun, for_records);
  room_.fit_ballast();
  return renewed;
}

bool Room::Reservation::would_fit(const bundle::SignedHead& head, const Need& need, bool begun) {
  const bool for_records = !begun && room_.holds_records();
  const std::scoped_lock lock(room_.mutex_);
  const disk::Space free = room_.space_with_ballast().value_or(disk::Space{});
  return unmet(beside(need, room_.kept_from(head, need, free.bytes, begun, for_records)), free).is_nothing();
}

bool Room::Reservation::is_refused() {
  const std::scoped_lock lock(room_.mutex_);
  return room_.refused_.contains(this);
}

bool Room::Reservation::would_fit_with(Need freed) {
  const std::scoped_lock lock(room_.mutex_);
  const auto claim = room_.claims_.find(this);
  if (claim == room_.claims_.end()) return false;
  freed += room_.offered_to(claim->second.bundle);
  return unmet(claim->second.wanted, room_.space_with_ballast().value_or(disk::Space{}), freed).is_nothing();
}

Status Room::Reservation::take(const bundle::SignedHead& head, const Need& need, bool begun, bool for_records) {
  const std::string& out = room_.config_.out;
  const disk::Space free = KESTREL_TRY(room_.space_with_ballast());
  for (auto* shares : {&room_.reserved_, &room_.expected_})
    std::erase_if(*shares, [&](const auto& entry) { return entry.second.head.id() == head.id(); });
  room_.refuse_all_over(free.bytes);
  const Need kept = room_.kept_from(head, need, free.bytes, begun, for_records), wanted = beside(need, kept);
  Need lack = unmet(wanted, free);
  if (lack.is_nothing()) {
    room_.refused_.erase(this);
    room_.claims_.erase(this);
    room_.reserved_.insert_or_assign(this, Share{head, need});
    // The least urgent give theirs up first.
    while (room_.reserved().disk_bytes > free.bytes) {
      const auto least =
          std::ranges::min_element(room_.reserved_, {}, [&](const auto& it) { return room_.priority_of(it.second); });
      if (room_.priority_of(least->second) >= room_.priority_of(head)) break;
      room_.refused_.insert(least->first);
      room_.reserved_.erase(least);
    }
    return {};
  }

  room_.held_records_ = room_.holds_records();
  const Need beyond_spares = unmet(wanted, free, room_.offered_to(head->name));
  room_.refused_.insert(this);
  Claim& claim = room_.claims_[this];
  claim = {head->name, wanted, beyond_spares.is_nothing() ? claim.refusals + 1 : 0};
  if (const Need asked = unmet(wanted, free, room_.counted_on(head->name)); !asked.is_nothing()) lack = asked;
  if (lack.inodes > 0) {
    return failure(Error::Kind::no_space,
                   "the disk has too few inodes for {} version {}: it needs {} more files and folders in {}, and has "
                   "inodes for {}{}. Remove at least {} files, and it will carry on by itself",
                   head->name, head->number, need.inodes, bundle::shown(out), free.inodes, kept_text(kept.inodes),
                   lack.inodes + kSlack.inodes);
  }
  return failure(Error::Kind::no_space,
                 "the disk is too full for {} version {}: it needs {} more bytes in {}, which take {} in whole "
                 "blocks. {} are free{}. Free at least {} bytes, and it will carry on by itself{}",
                 head->name, head->number, need.content_bytes, bundle::shown(out), need.disk_bytes, free.bytes,
                 kept_text(kept.disk_bytes), lack.disk_bytes + kSlack.disk_bytes, restart_text(room_.disk_, out));
}

void Room::Reservation::take_over(const VersionId& version, const bundle::SignedHead& heir) {
  const std::scoped_lock lock(room_.mutex_);
  if (const auto own = room_.expected_.find(this); own != room_.expected_.end()) own->second.head = heir;
  const auto found =
      std::ranges::find(room_.reserved_, version, [](const auto& entry) { return entry.second.head.id(); });
  if (found == room_.reserved_.end() || (found->first == this && heir.id() == version)) return;
  Share share = room_.reserved_.extract(found).mapped();
  share.head = heir;
  if (heir.id() == version) share.need.disk_bytes += bytes_for_records(share.need.disk_bytes);  // which it grows into
  room_.refused_.erase(this);
  room_.reserved_.insert_or_assign(this, share);
}

void Room::Reservation::expect(const bundle::SignedHead& head, std::uint64_t disk_bytes, std::uint32_t least_priority) {
  const std::scoped_lock lock(room_.mutex_);
  room_.expected_.insert_or_assign(this, Share{head, {.disk_bytes = disk_bytes}, least_priority});
}

Status Room::Reservation::use(std::uint64_t disk_bytes) {
  const std::scoped_lock lock(room_.mutex_);
  if (room_.refused_.contains(this)) {
    return failure(Error::Kind::no_space, "the room that is left in {} is kept for a bundle that can finish in it",
                   bundle::shown(room_.config_.out));
  }
  if (const auto own = room_.reserved_.find(this); own != room_.reserved_.end()) {
    own->second.need.disk_bytes -= std::min(own->second.need.disk_bytes, disk_bytes);
    if (disk_bytes > 0) own->second.grace = kPatientRefusals;
  }
  if (room_.ballast_.bytes() > room_.reserved().disk_bytes) room_.fit_ballast();
  if (!room_.closed_) room_.ballast_.catch_up(kBallastPace * disk_bytes);
  return {};
}

bool Room::Reservation::write_ballast() {
  const std::scoped_lock lock(room_.mutex_);
  if (room_.closed_ || !room_.reserved_.contains(this)) return false;
  room_.ballast_.catch_up(kBallastStepBytes);
  return room_.ballast_.is_behind();
}

bool Room::Reservation::is_doubtful() {
  const std::scoped_lock lock(room_.mutex_);
  const auto own = room_.reserved_.find(this);
  return own != room_.reserved_.end() && own->second.need.disk_bytes > 0 && room_.is_overbooked();
}

// ---- Spares ----

std::vector<Room::Offer> Room::offers_to(const std::string& bundle) const {
  const std::scoped_lock lock(offers_mutex_);
  std::vector<Offer> open;
  std::ranges::copy_if(offers_, std::back_inserter(open), [&](const Offer& it) {
    using enum Spare::Kind;
    const bool is_in_state = it.kind == patches || it.kind == patches_in_use;
    return (it.kind <= previous || it.bundle == bundle) && (held_records_ || !is_in_state);
  });
  // A bundle's own previous version would go with its update anyway.
  std::ranges::sort(open, {}, [&](const Offer& it) { return std::tuple(it.kind, it.bundle != bundle, it.bundle); });
  return open;
}

Need Room::offered_to(const std::string& bundle) const {
  Need all;
  for (const Offer& offer : offers_to(bundle)) all += offer.freed;
  return all;
}

Need Room::counted_on(const std::string& bundle) const {
  Need all;
  for (const Offer& offer : offers_to(bundle)) {
    all += offer.freed;
    if (shares_blocks_) all.disk_bytes -= std::min(offer.alike_bytes, offer.freed.disk_bytes);
  }
  return all;
}

void Room::Spare::offer(Kind kind, const Need& freed, std::uint64_t alike_bytes) {
  const std::scoped_lock lock(room_.offers_mutex_);
  std::erase_if(room_.offers_, [&](const Offer& it) { return it.spare == this; });
  is_offered_ = !freed.is_nothing();
  if (is_offered_) room_.offers_.push_back({this, bundle_, kind, freed, alike_bytes});
}

void Room::Spare::withdraw() {
  if (is_offered_) offer({}, {});
}

std::optional<std::uint64_t> Room::Spare::called_for() {
  if (!is_offered_) return std::nullopt;
  // Whoever has the mutex may hang in a call to the output folder, which a publisher must outlast.
  const std::unique_lock lock(room_.mutex_, std::try_to_lock);
  if (!lock || room_.claims_.empty()) return std::nullopt;
  const disk::Space free = room_.space_with_ballast().value_or(disk::Space{});
  for (const auto& [reservation, claim] : room_.claims_) {
    if (!unmet(claim.wanted, free, room_.offered_to(claim.bundle)).is_nothing()) continue;
    const bool is_overdue = claim.refusals > kPatientRefusals;
    Need before;
    for (const Offer& offer : room_.offers_to(claim.bundle)) {
      const Need lack = unmet(claim.wanted, free, is_overdue ? Need{} : before);
      if (lack.is_nothing() || (offer.kind > Kind::previous && !(is_overdue && before.is_nothing()))) break;
      if (offer.spare == this) return lack.disk_bytes;
      before += offer.freed;
    }
  }
  return std::nullopt;
}

}  // namespace kestrel::store
