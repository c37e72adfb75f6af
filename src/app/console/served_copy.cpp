#include "app/console/served_copy.hpp"

#include "bundle/stream.hpp"
#include "core/disk/files.hpp"
#include "store/records/snapshot.hpp"

namespace kestrel::console {
namespace {

constexpr std::uint64_t kPieceBytes = 128 << 10;
constexpr std::size_t kPiecesMax = 100'000;  // about 10 MB of memory
constexpr int kLinksMax = 40;

bool is_open_to_all(disk::FileSystem& disk, const std::string& path, const disk::Stat& stat, std::uint32_t bits) {
  const auto allows = [&](std::uint32_t given) { return (given & bits) == bits; };
  const Result<disk::AccessList> rules = disk.access_list(path);
  return allows(stat.mode) && allows(stat.mode >> 3) && rules &&
         std::ranges::all_of(*rules, allows, &disk::AccessRule::bits);
}

}  // namespace

bool ServedCopy::is_held(const records::Ledger& ledger) {
  return ledger.served_in_place() || ledger.in_out() || !ledger.origin.empty();
}

bool ServedCopy::is_closed() {
  if (!locate()) return false;
  const Status open = check("");
  return !open && open.error().kind == Error::Kind::denied;
}

Status ServedCopy::locate() {
  if (!top_.empty()) return {};
  const records::Ledger ledger = KESTREL_TRY(records::read_ledger(disk_, state_, to_hex(head.id())));
  const bool is_being_copied = !ledger.origin.empty() && !ledger.in_out();
  top_ = is_being_copied ? ledger.origin : ledger.top();
  outermost_ = is_being_copied || ledger.served_in_place() ? top_ : disk::parent_of(ledger.path);
  snapshot_ = records::find_snapshot(disk_, state_, head);
  return top_.empty() ? failure(Error::Kind::damaged, "it is not installed") : Status{};
}

Status ServedCopy::open() {
  KESTREL_TRY(locate());
  if (!is_open_) index_ = KESTREL_TRY(records::read_index(disk_, state_, head));
  is_open_ = true;
  return {};
}

Result<std::uint32_t> ServedCopy::find(std::string_view path) {
  std::uint32_t at = 0;
  const auto is_a = [&](std::uint32_t entry, bundle::Entry::Kind kind) { return tree().entries()[entry].kind == kind; };
  std::string rest(path);
  bool is_there = true;
  for (int links = 0; is_there && !rest.empty();) {
    const std::string name = rest.substr(0, rest.find('/'));
    rest.erase(0, name.size() + 1);
    is_there = is_a(at, bundle::Entry::Kind::folder) && (name != ".." || at != 0) && links <= kLinksMax;
    if (!is_there || name.empty() || name == ".") continue;
    const auto next =
        name == ".." ? tree().entries()[at].parent : tree().find(at == 0 ? name : disk::join(tree().path(at), name));
    is_there = next.has_value();
    if (next && is_a(*next, bundle::Entry::Kind::link)) {
      rest = disk::join(tree().target(*next), rest);
      ++links;
    } else if (next) {
      at = *next;
    }
  }
  KESTREL_TRY(check(tree().path(at)));
  if (!is_there) return failure(Error::Kind::not_found, "it is not in the bundle");
  return at;
}

// Only the hashes say whether the bytes are right. What is missing may be in the snapshot.
Status ServedCopy::check(const std::string& relative) {
  constexpr std::uint32_t kRead = 4, kSearch = 1;
  if (barred) return failure(Error::Kind::damaged, "it is no longer served");
  std::string path = disk::join(top_, relative);
  for (bool is_own = true;; path = disk::parent_of(path), is_own = false) {
    const bool is_last = path.size() <= outermost_.size();
    const std::string asked = is_last && path != top_ ? path + "/." : path;  // the output folder may be a link
    const Result<disk::Stat> stat = disk_.stat(asked);
    if (!stat && stat.error().kind == Error::Kind::denied) return tl::unexpected(stat.error());
    if (!stat && (snapshot_.empty() || stat.error().kind == Error::Kind::io))
      return failure(Error::Kind::damaged, "it cannot be reached");
    const bool is_searched = stat && stat->kind == disk::Kind::folder;
    if (stat && !is_open_to_all(disk_, asked, *stat, (is_own ? kRead : 0) | (is_searched ? kSearch : 0)))
      return failure(Error::Kind::denied, "it is closed to some users");
    if (is_last) return {};
  }
}

std::uint64_t ServedCopy::mark_of(std::uint32_t entry) const {
  crypto::Hasher hasher;
  for (auto [number, end] = index_.segments_of(entry); number < end; ++number) {
    const std::vector<bundle::Slice> slices = index_.slices(number);
    const auto own = std::ranges::find(slices, entry, &bundle::Slice::entry);
    if (const auto known = index_.slice_hashes.find(number); known != index_.slice_hashes.end()) {
      hasher.update(known->second.at(own - slices.begin()));
    } else {
      hasher.update(index_.segments[number].plain.hash);
      hasher.update(as_bytes(fmt::format("{}+{}", own->range_offset, own->size)));
    }
  }
  return Reader(hasher.finish()).fixed<std::uint64_t>();
}

// Of a segment that is damaged, it learns those of the files that are not.
Status ServedCopy::learn_pieces(std::uint32_t segment) {
  const bundle::Segment& wanted = index_.segments[segment];
  std::vector<bundle::Slice> slices = index_.slices(segment);
  Result<SharedBytes> plain = bundle::read_segment(disk_, top_, index_, segment);
  if (!plain && !snapshot_.empty()) plain = records::read_snapshot(disk_, snapshot_, wanted);
  if (const auto known = index_.slice_hashes.find(segment); !plain && known != index_.slice_hashes.end()) {
    Bytes found(wanted.plain.bytes);
    bundle::read_what_is_there(disk_, top_, tree(), wanted.offset, found);
    const std::vector<crypto::Hash> hashes = bundle::hash_slices(slices, found);
    for (std::size_t i = 0; i < slices.size(); ++i) {
      if (hashes.at(i) != known->second.at(i)) slices[i].size = 0;
    }
    plain = std::make_shared<const Bytes>(std::move(found));
  }
  if (!plain) return tl::unexpected(plain.error());
  if (pieces_.size() > kPiecesMax) pieces_.clear();
  for (const bundle::Slice& slice : slices) {
    for (std::uint64_t done = 0; done < slice.size; done += kPieceBytes) {
      const ByteView piece =
          ByteView(**plain).subspan(slice.range_offset + done, std::min(kPieceBytes, slice.size - done));
      pieces_[wanted.offset + slice.range_offset + done] = bundle::BlobRef::of(piece, crypto::Hashing::blake3);
    }
  }
  return {};
}

Result<Bytes> ServedCopy::read(std::uint32_t entry, std::uint64_t offset) {
  KESTREL_TRY(check(tree().path(entry)));
  const std::uint64_t at = tree().entries()[entry].offset + offset;
  const auto is_known = [&] {
    const auto after = pieces_.upper_bound(at);
    return after != pieces_.begin() && at < std::prev(after)->first + std::prev(after)->second.bytes;
  };
  if (!is_known()) KESTREL_TRY(learn_pieces(index_.segment_at(at)));
  if (!is_known()) return failure(Error::Kind::damaged, "it has been changed");
  const auto& [start, piece] = *std::prev(pieces_.upper_bound(at));
  Bytes bytes(piece.bytes);
  const bool is_right =
      (bundle::read_stream(disk_, top_, tree(), start, bytes) && piece.matches(bytes)) ||
      (!snapshot_.empty() && records::read_snapshot(disk_, snapshot_, start, bytes) && piece.matches(bytes));
  if (!is_right) return failure(Error::Kind::damaged, "it has been changed");
  bytes.erase(bytes.begin(), bytes.begin() + static_cast<std::ptrdiff_t>(at - start));
  return bytes;
}

}  // namespace kestrel::console
