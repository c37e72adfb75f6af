#include "store/records/dropped.hpp"

#include "core/crypto/hash.hpp"
#include "core/disk/in_use.hpp"
#include "store/records/paths.hpp"
#include "store/records/records.hpp"

namespace kestrel::records {
namespace {

constexpr std::size_t kNewMax = 32, kKeptMax = 4096;

// Stands for a file's path and size.
using Digest = std::uint64_t;

Digest digest_of(std::string_view relative, std::uint64_t size) {
  const crypto::Hash hash = crypto::sha256(as_bytes(fmt::format("{} {}", size, relative)));
  return Reader(hash).fixed<Digest>();
}

std::string list_path(const std::string& state, const bundle::SignedHead& head) {
  return disk::join(paths::version(state, head.id()), "dropped");
}

std::vector<Digest> read_list(disk::FileSystem& disk, const std::string& state, const bundle::SignedHead& head) {
  const Records records(Records::Kind::dropped, head.id());
  const Bytes body = records.read_last(disk, list_path(state, head), Unreadable::skip).value_or(Bytes{0});
  Reader in(body);
  in.varint(1);
  std::vector<Digest> list;
  while (in.ok() && in.left() >= sizeof(Digest)) list.push_back(in.fixed<Digest>());
  return list;
}

}  // namespace

Status note_dropped(disk::FileSystem& disk, const std::string& state, const bundle::SignedHead& head,
                    const bundle::Tree& tree, const bundle::SignedHead& before, const bundle::Tree& tree_before) {
  std::vector<Digest> list;
  for (std::uint32_t at = 1; at < tree_before.entries().size() && list.size() < kNewMax; ++at) {
    const bundle::Entry& entry = tree_before.entries()[at];
    if (entry.kind == bundle::Entry::Kind::file && !tree.find(tree_before.path(at)))
      list.push_back(digest_of(tree_before.path(at), entry.size));
  }
  std::ranges::copy(read_list(disk, state, before), std::back_inserter(list));
  if (list.empty()) return {};
  Bytes body{0}, framed;
  for (const Digest digest : std::span(list).first(std::min(list.size(), kKeptMax))) Writer(body).fixed(digest);
  Records(Records::Kind::dropped, head.id()).append(framed, body);
  return disk::replace_file(disk, list_path(state, head), framed);
}

bool has_dropped_file(disk::FileSystem& disk, const std::string& state, const std::string& path, const Ledger& ledger) {
  const bool is_homeless = ledger.in_out() && !ledger.is_pending() && !ledger.home.empty() && !disk.stat(ledger.top());
  const std::vector<Digest> dropped = read_list(disk, state, ledger.head);
  // An earlier release listed nothing, so a file counts if it has a date that this version took over from another.
  const bool is_unlisted = dropped.empty() && ledger.stamps.size() > 1 && !read_origin(disk, path).home;
  if (!is_homeless && ((dropped.empty() && !is_unlisted) || ledger.stamps.empty())) return false;
  const auto is_own = [&](const std::string&, const disk::Stat& stat) {
    return stat.modified_ns == *ledger.stamps.rbegin();
  };
  if (!is_homeless && disk::any_file(disk, path, is_own)) return false;
  std::optional<Result<bundle::Index>> index;
  return disk::any_file(disk, path, [&](const std::string& file, const disk::Stat& stat) {
    if (file == path) return false;
    const std::string relative = file.substr(path.size() + 1);
    if (!is_homeless && !(is_unlisted ? ledger.stamps.contains(stat.modified_ns)
                                      : std::ranges::count(dropped, digest_of(relative, stat.size)) > 0))
      return false;
    if (!index) index = read_index(disk, state, ledger.head, SliceHashes::leave);
    if (!*index) return is_homeless;
    const bundle::Tree& tree = (*index)->tree;
    // A copy either keeps the dates of all its files, or of none.
    return !tree.find(relative) && (is_homeless || stat.modified_ns < *ledger.stamps.rbegin() ||
                                    !inspect::bears_stamps(disk, path, tree, ledger.stamps));
  });
}

}  // namespace kestrel::records
