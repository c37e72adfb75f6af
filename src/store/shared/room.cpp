#include "store/shared/room.hpp"

#include "bundle/names.hpp"
#include "records/paths.hpp"

namespace kestrel::store {
namespace {

constexpr std::uint64_t kRecordInodes = 16;
// Added to what the user is asked to free, since the records grow a little before the next attempt.
constexpr Need kSlack{.disk_bytes = 64 << 10, .inodes = 8};
// A ballast that must be written grows by this much for each byte that is staged. It is whole once about an eighth of
// two equal versions has come.
constexpr std::uint64_t kBallastPace = 4;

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

Room::Room(disk::FileSystem& disk, const Config& config)
    : disk_(disk), config_(config), ballast_(disk, records::paths::ballast(config.out)) {}

void Room::open() {
  const std::scoped_lock lock(mutex_);
  fit_ballast();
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

Need Room::reserved() const {
  Need all;
  for (const auto& [reservation, share] : reserved_) all += share.need;
  return all;
}

bool Room::is_overbooked() {
  const Result<disk::Space> free = space_with_ballast();
  return free && reserved().disk_bytes > free->bytes;
}

void Room::refuse_all_over(std::uint64_t disk_bytes) {
  for (const auto& [reservation, share] : reserved_) {
    if (share.need.disk_bytes > disk_bytes) refused_.insert(reservation);
  }
  std::erase_if(reserved_, [&](const auto& entry) { return refused_.contains(entry.first); });
}

// It shrinks only when it must, since some file systems take a while to count freed blocks as free.
void Room::fit_ballast() {
  if (closed_) return;
  // While the shares do not all fit, one of them is about to be refused, and would only waste what it was given.
  if (ballast_.bytes() > 0 && is_overbooked()) return;
  std::vector<std::uint64_t> needs;
  for (const auto& [reservation, share] : reserved_) {
    if (share.need.disk_bytes > 0) needs.push_back(share.need.disk_bytes);
  }
  if (needs.size() < 2) return ballast_.resize(0);
  const std::uint64_t least = std::ranges::min(needs), wanted = least + bytes_for_records(least);
  if (wanted > ballast_.bytes() || ballast_.bytes() > reserved().disk_bytes) ballast_.resize(wanted);
}

bool Room::holds_records() const {
  const auto state = disk_.stat(config_.state), out = disk_.stat(config_.out);
  return state && out && state->device == out->device;
}

void Room::Reservation::release() {
  const std::scoped_lock lock(room_.mutex_);
  room_.expected_.erase(this);
  room_.refused_.erase(this);
  if (room_.reserved_.erase(this) > 0) room_.fit_ballast();
}

Status Room::Reservation::renew(const bundle::SignedHead& head, const Need& need, bool begun) {
  const bool for_records = !begun && room_.holds_records();
  const std::scoped_lock lock(room_.mutex_);
  Status renewed = take(head, need, begun, for_records);
  room_.fit_ballast();
  return renewed;
}

Status Room::Reservation::take(const bundle::SignedHead& head, const Need& need, bool begun, bool for_records) {
  const std::string& out = room_.config_.out;
  const disk::Space free = KESTREL_TRY(room_.space_with_ballast());
  for (auto* shares : {&room_.reserved_, &room_.expected_})
    std::erase_if(*shares, [&](const auto& entry) { return entry.second.version == head.id(); });
  room_.refuse_all_over(free.bytes);
  room_.refused_.insert(this);
  Need kept = room_.reserved();
  for (const auto& [reservation, share] : room_.expected_) {
    if (!begun && share.need.disk_bytes <= free.bytes) kept += share.need;
  }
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
  room_.refused_.erase(this);
  room_.reserved_[this] = {head.id(), need};
  return {};
}

void Room::Reservation::take_over(const VersionId& version) {
  const std::scoped_lock lock(room_.mutex_);
  const auto found =
      std::ranges::find(room_.reserved_, version, [](const auto& entry) { return entry.second.version; });
  if (found == room_.reserved_.end() || found->first == this) return;
  Share share = room_.reserved_.extract(found).mapped();
  share.need.disk_bytes += bytes_for_records(share.need.disk_bytes);  // which it has yet to grow into
  room_.refused_.erase(this);
  room_.reserved_[this] = share;
}

void Room::Reservation::expect(const VersionId& version, std::uint64_t disk_bytes) {
  const std::scoped_lock lock(room_.mutex_);
  room_.expected_[this] = {version, {.disk_bytes = disk_bytes}};
}

Status Room::Reservation::use(std::uint64_t disk_bytes) {
  const std::scoped_lock lock(room_.mutex_);
  if (room_.refused_.contains(this)) {
    return failure(Error::Kind::no_space, "the room that is left in {} is kept for a bundle that can finish in it",
                   bundle::shown(room_.config_.out));
  }
  if (const auto own = room_.reserved_.find(this); own != room_.reserved_.end()) {
    own->second.need.disk_bytes -= std::min(own->second.need.disk_bytes, disk_bytes);
  }
  if (room_.ballast_.bytes() > room_.reserved().disk_bytes) room_.fit_ballast();
  if (!room_.closed_) room_.ballast_.catch_up(kBallastPace * disk_bytes);
  return {};
}

bool Room::Reservation::is_doubtful() {
  const std::scoped_lock lock(room_.mutex_);
  const auto own = room_.reserved_.find(this);
  return own != room_.reserved_.end() && own->second.need.disk_bytes > 0 && room_.is_overbooked();
}

}  // namespace kestrel::store
