#include "app/console/served_copy.hpp"

#include "bundle/stream.hpp"
#include "core/disk/files.hpp"
#include "store/records/ledger.hpp"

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

Status ServedCopy::open() {
  if (!top_.empty()) return {};
  const records::Ledger ledger = KESTREL_TRY(records::read_ledger(disk_, state_, to_hex(head.id())));
  index_ = KESTREL_TRY(records::read_index(disk_, state_, head, records::SliceHashes::leave));
  top_ = ledger.top();
  out_ = disk::parent_of(ledger.path);
  return top_.empty() ? failure(Error::Kind::damaged, "it is not installed") : Status{};
}

std::optional<std::uint32_t> ServedCopy::find(std::string_view path) const {
  std::optional<std::uint32_t> at = 0;
  std::string rest(path);
  for (int links = 0; at && !rest.empty();) {
    const std::string name = rest.substr(0, rest.find('/'));
    rest.erase(0, name.size() + 1);
    const bundle::Entry& here = tree().entries()[*at];
    if (here.kind != bundle::Entry::Kind::folder || (name == ".." && *at == 0) || links > kLinksMax) return {};
    if (name.empty() || name == ".") continue;
    const auto next = name == ".." ? here.parent : tree().find(*at == 0 ? name : disk::join(tree().path(*at), name));
    if (next && tree().entries()[*next].kind == bundle::Entry::Kind::link) {
      rest = disk::join(tree().target(*next), rest);
      ++links;
    } else {
      at = next;
    }
  }
  return at;
}

Status ServedCopy::check(std::uint32_t entry) {
  constexpr std::uint32_t kRead = 4, kSearch = 1;
  if (barred) return failure(Error::Kind::not_found, "it has been withdrawn");
  const bundle::Entry& signed_entry = tree().entries()[entry];
  const bool is_file = signed_entry.kind == bundle::Entry::Kind::file;
  std::string path = disk::join(top_, tree().path(entry));
  for (bool is_own = true; path.size() > out_.size(); path = disk::parent_of(path), is_own = false) {
    const disk::Stat stat = KESTREL_TRY(disk_.stat(path));
    if (is_own && is_file ? stat.kind != disk::Kind::file || stat.size != signed_entry.size
                          : stat.kind != disk::Kind::folder && path.size() >= top_.size())
      return failure(Error::Kind::damaged, "it has been changed");
    if (!is_open_to_all(disk_, path, stat, (is_own ? kRead : 0) | (is_own && is_file ? 0 : kSearch)))
      return failure(Error::Kind::denied, "it is closed to some users");
  }
  return {};
}

Result<Bytes> ServedCopy::read(std::uint32_t entry, std::uint64_t offset) {
  KESTREL_TRY(check(entry));
  const std::uint64_t at = tree().entries()[entry].offset + offset;
  const std::uint32_t number = index_.segment_at(at);
  const bundle::Segment& segment = index_.segments[number];
  if (!pieces_.contains(segment.offset)) {
    const SharedBytes plain = KESTREL_TRY(bundle::read_segment(disk_, top_, index_, number));
    if (pieces_.size() > kPiecesMax) pieces_.clear();
    for (const bundle::Slice& slice : index_.slices(number)) {
      for (std::uint64_t done = 0; done < slice.size; done += kPieceBytes) {
        const ByteView piece =
            ByteView(*plain).subspan(slice.range_offset + done, std::min(kPieceBytes, slice.size - done));
        pieces_[segment.offset + slice.range_offset + done] = bundle::BlobRef::of(piece, crypto::Hashing::blake3);
      }
    }
  }
  const auto& [start, piece] = *std::prev(pieces_.upper_bound(at));
  Bytes bytes(piece.bytes);
  KESTREL_TRY(bundle::read_stream(disk_, top_, tree(), start, bytes));
  if (!piece.matches(bytes)) return failure(Error::Kind::damaged, "it has been changed");
  bytes.erase(bytes.begin(), bytes.begin() + static_cast<std::ptrdiff_t>(at - start));
  return bytes;
}

}  // namespace kestrel::console
