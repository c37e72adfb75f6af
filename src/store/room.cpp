#include "store/room.hpp"

#include "bundle/names.hpp"

namespace kestrel::store {
namespace {

constexpr std::uint64_t kRecordInodes = 16;
// Added to what the user is asked to free, since the records grow a little before the next attempt.
constexpr Need kSlack{.disk_bytes = 64 << 10, .inodes = 8};

// For the ledgers, which are replaced by way of a second copy, and for the packet log. A small version needs little,
// and may be the urgent one.
std::uint64_t bytes_for_records(std::uint64_t reserved_bytes) {
  return std::min<std::uint64_t>(reserved_bytes / 4, 1 << 20) + std::min<std::uint64_t>(reserved_bytes / 32, 64 << 20);
}

std::string kept_text(std::uint64_t kept) {
  return kept == 0 ? "" : fmt::format(", and {} are kept for other bundles and for the peer's records", kept);
}

}  // namespace

Need& Need::operator+=(const Need& more) {
  content_bytes += more.content_bytes;
  disk_bytes += more.disk_bytes;
  inodes += more.inodes;
  return *this;
}

bool Room::holds_records() const {
  const auto state = disk_.stat(config_.state), out = disk_.stat(config_.out);
  return state && out && state->device == out->device;
}

Need Room::reserved() const {
  Need sum;
  for (const auto& [reservation, need] : reserved_) sum += need;
  return sum;
}

void Room::end_stall(const Reservation* reservation) {
  std::erase_if(stalled_, [&](const auto& it) { return it.second.reservation == reservation; });
}

std::optional<std::vector<const Room::Stalled*>> Room::in_the_way_of(const Stalled& winner,
                                                                     const disk::Space& free) const {
  Need wanted = reserved();
  wanted += winner.need;
  std::vector<const Stalled*> others;
  const auto enough = [&] {
    Need freed;
    for (const Stalled* other : others) freed += other->taken;
    return (winner.need.disk_bytes == 0 ||
            wanted.disk_bytes - std::min(wanted.disk_bytes, freed.disk_bytes) <= free.bytes) &&
           (winner.need.inodes == 0 || wanted.inodes - std::min(wanted.inodes, freed.inodes) <= free.inodes);
  };
  for (const auto& [name, other] : stalled_) {
    if (&other != &winner) others.push_back(&other);
  }
  if (!enough()) return std::nullopt;
  std::ranges::stable_sort(others, std::greater{}, [](const Stalled* other) { return other->taken.content_bytes; });
  for (const Stalled* spared : std::vector(others)) {
    std::erase(others, spared);
    if (!enough()) others.push_back(spared);
  }
  return others;
}

Room::Reservation::~Reservation() {
  const std::scoped_lock lock(room_.mutex_);
  room_.end_stall(this);
  room_.reserved_.erase(this);
}

Status Room::Reservation::renew(const bundle::SignedHead& head, const Need& need, bool begun) {
  const std::string& out = room_.config_.out;
  const disk::Space free = KESTREL_TRY(room_.disk_.space(out));
  const bool for_records = !begun && room_.holds_records();

  const std::scoped_lock lock(room_.mutex_);
  room_.reserved_.erase(this);
  Need kept = room_.reserved();
  if (for_records) kept += {0, bytes_for_records(kept.disk_bytes + need.disk_bytes), kRecordInodes};

  if (need.inodes > 0 && need.inodes + kept.inodes > free.inodes) {
    ++room_.shortages_;
    return failure(Error::Kind::no_space,
                   "the disk has too few inodes for {} version {}: it needs {} more files and folders in {}, and has "
                   "inodes for {}{}. Remove at least {} files, and it will carry on by itself",
                   head->name, head->number, need.inodes, bundle::shown(out), free.inodes, kept_text(kept.inodes),
                   need.inodes + kept.inodes - free.inodes + kSlack.inodes);
  }
  if (need.disk_bytes > 0 && need.disk_bytes + kept.disk_bytes > free.bytes) {
    ++room_.shortages_;
    return failure(Error::Kind::no_space,
                   "the disk is too full for {} version {}: it needs {} more bytes in {}, which take {} in whole "
                   "blocks. {} are free{}. Free at least {} bytes, and it will carry on by itself",
                   head->name, head->number, need.content_bytes, bundle::shown(out), need.disk_bytes, free.bytes,
                   kept_text(kept.disk_bytes), need.disk_bytes + kept.disk_bytes - free.bytes + kSlack.disk_bytes);
  }
  room_.reserved_[this] = need;
  room_.end_stall(this);
  return {};
}

bool Room::Reservation::must_give_way(const bundle::SignedHead& head, const Need& need, const Need& taken) {
  const Result<disk::Space> free = room_.disk_.space(room_.config_.out);
  const std::scoped_lock lock(room_.mutex_);
  if (!free || room_.reserved_.contains(this)) return false;
  const Stalled& own = room_.stalled_[head->name] = {this, need, taken};
  std::uint64_t least_lost = UINT64_MAX;
  bool must = false;
  for (const auto& [name, winner] : room_.stalled_) {
    const auto losers = room_.in_the_way_of(winner, *free);
    if (!losers) continue;
    if (losers->empty()) return false;  // it is about to carry on
    std::uint64_t lost = 0;
    for (const Stalled* loser : *losers) lost += loser->taken.content_bytes;
    if (lost >= least_lost) continue;
    least_lost = lost;
    must = std::ranges::count(*losers, &own) > 0;
  }
  return must;
}

void Room::Reservation::use(std::uint64_t disk_bytes) {
  const std::scoped_lock lock(room_.mutex_);
  if (const auto own = room_.reserved_.find(this); own != room_.reserved_.end()) {
    own->second.disk_bytes -= std::min(own->second.disk_bytes, disk_bytes);
  }
}

}  // namespace kestrel::store
