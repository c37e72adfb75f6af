#include "store/room.hpp"

#include "bundle/names.hpp"
#include "store/paths.hpp"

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

std::uint64_t less(std::uint64_t from, std::uint64_t bytes) { return from - std::min(from, bytes); }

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

bool Room::running_low() const {
  constexpr std::uint64_t kLowBytes = 64 << 20, kLowInodes = 1000;
  const auto free = disk_.space(config_.out);
  return free && (free->bytes < kLowBytes || free->inodes < kLowInodes);
}

bool Room::holds_records() const {
  const auto state = disk_.stat(config_.state), out = disk_.stat(config_.out);
  return state && out && state->device == out->device;
}

Room::Reservation::Reservation(Room& room, const bundle::SignedHead& head)
    : room_(room), head_(head), ballast_path_(paths::ballast(room.config_.out, head->name)) {}

Room::Reservation::~Reservation() {
  const std::scoped_lock lock(room_.mutex_);
  room_.shares_.erase(this);
}

Status Room::Reservation::check_fit(const Need& need, const Need& kept, const disk::Space& free) const {
  const std::string& out = room_.config_.out;
  if (need.inodes > 0 && need.inodes + kept.inodes > free.inodes) {
    return failure(Error::Kind::no_space,
                   "the disk has too few inodes for {} version {}: it needs {} more files and folders in {}, and has "
                   "inodes for {}{}. Remove at least {} files, and it will carry on by itself",
                   head_->name, head_->number, need.inodes, bundle::shown(out), free.inodes, kept_text(kept.inodes),
                   need.inodes + kept.inodes - free.inodes + kSlack.inodes);
  }
  if (need.disk_bytes > 0 && need.disk_bytes + kept.disk_bytes > free.bytes) {
    return failure(Error::Kind::no_space,
                   "the disk is too full for {} version {}: it needs {} more bytes in {}, which take {} in whole "
                   "blocks. {} are free{}. Free at least {} bytes, and it will carry on by itself",
                   head_->name, head_->number, need.content_bytes, bundle::shown(out), need.disk_bytes, free.bytes,
                   kept_text(kept.disk_bytes), need.disk_bytes + kept.disk_bytes - free.bytes + kSlack.disk_bytes);
  }
  return {};
}

Status Room::Reservation::renew() { return renew(Need(need_), true); }

Status Room::Reservation::renew(const Need& need, bool begun) {
  need_ = need;
  disk::Space free = KESTREL_TRY(room_.disk_.space(room_.config_.out));
  ballast_bytes_ = room_.disk_.stat(ballast_path_).value_or(disk::Stat{}).size;
  free.bytes += std::min(ballast_bytes_, UINT64_MAX - free.bytes);
  const bool for_records = !begun && room_.holds_records();

  std::unique_lock lock(room_.mutex_);
  room_.shares_.erase(this);
  const bool alone = room_.shares_.empty();
  Need others;
  for (const auto& [reservation, share] : room_.shares_) {
    others += {0, less(share.reserved.disk_bytes, share.ballast_bytes), share.reserved.inodes};
  }
  const std::uint64_t record_bytes = bytes_for_records(others.disk_bytes + need.disk_bytes);
  Need kept = others;
  if (for_records) kept += {0, record_bytes, kRecordInodes};
  Status fits = check_fit(need, kept, free);
  if (!fits) ++room_.shortages_;
  if (need.disk_bytes > 0 && (fits || begun)) room_.shares_[this] = {fits ? need : Need{}, ballast_bytes_};
  lock.unlock();

  if (!fits) {
    // If it holds enough, only another version's reservation is in the way, and that no longer fits either.
    if (ballast_bytes_ < need.disk_bytes || !begun) set_ballast(0);
  } else if (need.disk_bytes == 0) {
    set_ballast(0);
  } else if (ballast_bytes_ > 0 || !alone) {
    // It holds room for the records too, until they have no other.
    const std::uint64_t spare = free.bytes - others.disk_bytes - need.disk_bytes;
    set_ballast(need.disk_bytes + std::min(record_bytes, less(spare, record_bytes)));
  }
  return fits;
}

void Room::Reservation::use(std::uint64_t disk_bytes) {
  need_.disk_bytes = less(need_.disk_bytes, disk_bytes);
  set_ballast(less(ballast_bytes_, disk_bytes));
  const std::scoped_lock lock(room_.mutex_);
  if (const auto own = room_.shares_.find(this); own != room_.shares_.end()) {
    own->second.reserved.disk_bytes = less(own->second.reserved.disk_bytes, disk_bytes);
  }
}

void Room::Reservation::set_ballast(std::uint64_t bytes) {
  disk::FileSystem& disk = room_.disk_;
  // FAT would fill it with zeros.
  if (bytes == ballast_bytes_ || (ballast_bytes_ == 0 && disk.may_lack_modes(room_.config_.out))) return;
  const auto resize = [&]() -> Status {
    const bool grows = bytes > ballast_bytes_;
    const auto file = KESTREL_TRY(disk.open_beneath(disk::parent_of(ballast_path_), disk::name_of(ballast_path_),
                                                    grows ? disk::Access::create : disk::Access::write));
    return grows ? file->allocate(bytes) : file->resize(bytes);
  };
  if (bytes == 0 || !resize()) {
    std::ignore = disk.remove(ballast_path_);
    bytes = 0;
  }
  ballast_bytes_ = bytes;
  const std::scoped_lock lock(room_.mutex_);
  if (const auto own = room_.shares_.find(this); own != room_.shares_.end()) own->second.ballast_bytes = bytes;
}

}  // namespace kestrel::store
