#include "store/staging/packet_heir.hpp"

#include "store/shared/account.hpp"

namespace kestrel::store {
namespace {

constexpr std::uint64_t kStepBytesMax = 32 << 20;

// Names the version that has had the packets of this folder's log. That may since have found some of them wrong.
std::string heir_path(const SavedVersion& version) { return disk::join(version.folder(), "packets-heir"); }

std::uint64_t packet_bytes(const Ledger& ledger) { return ledger.saved_bytes - ledger.decoded_bytes; }

}  // namespace

PacketHeir::PacketHeir(const Context& context, OtherVersions& other_versions, const SavedVersion& version,
                       const bundle::Index& index, const Bitmap& finished, records::PacketLog& log, const LogRoom& room)
    : context_(context), other_versions_(other_versions), version_(version), log_(log), room_(room) {
  if (other_versions.versions().empty() || version.ledger().in_out()) return;
  std::ignore = disk::remove_tree(context.disk, heir_path(version));  // its log is about to grow
  for (const auto& other : other_versions.versions()) {
    if (other_versions.withdrawn(other->ledger(), version.ledger())) continue;
    if (packet_bytes(other->ledger()) > 0 && other->head()->geometry == version.head()->geometry)
      others_.insert(others_.begin(), other->head().id());
  }
  for (auto at = finished.find(false); !others_.empty() && at < finished.size(); at = finished.find(false, at + 1))
    wanted_.try_emplace({index.segments[at].blob, index.segments[at].plain}, at);
}

bool PacketHeir::step() {
  if (others_.empty() || wanted_.empty()) return true;
  SavedVersion* other = other_versions_.find(others_.back());
  if (other == nullptr || !(giver_ ? take_some(*other) : open(*other))) giver_.reset();
  if (!giver_) others_.pop_back();
  return false;
}

Status PacketHeir::open(SavedVersion& other) {
  const VersionId& id = version_.head().id();
  if (disk::read_file(context_.disk, heir_path(other), id.size()) == to_bytes(id)) return {};
  const auto index = other_versions_.index_of(other.ledger());
  const auto is_wanted = [&](const bundle::Segment& it) { return wanted_.contains({it.blob, it.plain}); };
  if (!index || std::ranges::none_of(index->segments, is_wanted)) return {};
  Giver& giver = giver_.emplace(Giver{index, {context_.disk, other.folder(), other.head().id(), *index}});
  KESTREL_TRY(giver.log.load(other.ledger().held));
  double bytes = 0;
  for (const auto& [number, extent] : giver.log.entries()) {
    const bundle::Segment& segment = index->segments[number];
    if (!is_wanted(segment)) continue;
    giver.entries.push_back({wanted_.at({segment.blob, segment.plain}), extent});
    bytes += static_cast<double>(extent.bytes);
  }
  if (giver.entries.empty() || bytes <= room_.spare_bytes()) return {};
  if (std::ranges::count(other_versions_.unfinished(version_.ledger()), &other) == 0)
    return failure(Error::Kind::no_space, "a later version keeps its packets");
  giver.moves = true;
  other_versions_.announce_loss(
      other, packet_bytes(other.ledger()),
      fmt::format("version {} replaces this one, and takes those of its packets that it can use",
                  version_.head()->number));
  return {};
}

Status PacketHeir::take_some(SavedVersion& other) {
  auto& [index, from, entries, moves, had] = *giver_;
  const std::uint64_t bytes_max = std::min(KESTREL_TRY(context_.disk.free_bytes(other.folder())) / 4, kStepBytesMax);
  std::uint64_t rest = from.file_bytes();
  for (std::uint64_t bytes = 0; !entries.empty() && bytes <= bytes_max; entries.pop_back()) {
    const auto& [segment, extent] = entries.back();
    Status copied = log_.copy(from, extent, segment, had);
    // On a disk that is quite full, the first few make room for the others.
    if (!copied && !(moves && copied.error().kind == Error::Kind::no_space)) return copied;
    bytes += extent.bytes;
    rest = extent.offset;
  }
  KESTREL_TRY(log_.sync());
  if (moves) KESTREL_TRY(from.cut(entries.empty() ? 0 : rest));
  if (!entries.empty()) return {};
  const bool moved = moves;
  giver_.reset();
  if (!moved) return disk::replace_file(context_.disk, heir_path(other), version_.head().id());
  Account(context_, other).forget_packets(packet_bytes(other.ledger()));
  return OtherVersions::save(other);
}

}  // namespace kestrel::store
