#include "release/publish.hpp"

#include <cctype>

#include "bundle/names.hpp"
#include "disk/files.hpp"
#include "release/novelty.hpp"
#include "store/paths.hpp"
#include "store/state_folder.hpp"

namespace kestrel::release {
namespace {

using bundle::shown;

tl::unexpected<Error> would_leak(const std::string& top, const std::string& path) {
  return failure(Error::Kind::bad_input,
                 "publishing {} would give the secret in {} to the whole fleet: keep it elsewhere", shown(top),
                 shown(path));
}

// Everyone in the fleet gets what is published, and the state folder holds this peer's own key.
Status check_nothing_secret(disk::FileSystem& disk, const PublishRequest& request, const std::string& top) {
  std::vector<std::string> secrets = request.secrets;
  secrets.push_back(request.state);
  for (const std::string& secret : secrets) {
    const Result<std::string> path = disk.resolve(secret);
    if (path && store::paths::within(*path, top)) return would_leak(top, *path);
  }
  return {};
}

// In either letter case, as the files may have it.
bool holds(ByteView bytes, const crypto::Secret& secret) {
  static_assert(2 * sizeof secret <= bundle::kInspectionOverlapBytes);
  const std::string hex = to_hex(secret);
  const auto same = [](std::uint8_t byte, char digit) { return (byte | 0x20) == digit; };
  // A copy covers one of these places, and few of them hold a hex digit.
  for (std::size_t place = hex.size() - 1; place < bytes.size(); place += hex.size()) {
    if (std::isxdigit(bytes[place]) == 0) continue;
    const ByteView from = bytes.subspan(place + 1 - hex.size());
    if (std::ranges::search(from.first(std::min(from.size(), 2 * hex.size() - 1)), hex, same)) return true;
  }
  return false;
}

// A backup of the key or of the fleet file is as secret as the original, whatever its name. A large file may hold the
// fleet's secret on purpose, as a disk image for new machines would.
Status check_no_copy_of_a_secret(const PublishRequest& request, const std::string& top, const bundle::Tree& tree,
                                 std::uint64_t offset, ByteView bytes) {
  for (const bundle::Slice& slice : tree.slices(offset, bytes.size())) {
    const ByteView content = bytes.subspan(slice.range_offset, slice.size);
    const bool small = tree.entries()[slice.entry].size <= kSecretFileBytesMax;
    if (holds(content, request.key) || (small && request.fleet_secret && holds(content, *request.fleet_secret))) {
      return would_leak(top, disk::join(top, tree.path(slice.entry)));
    }
  }
  return {};
}

// One publisher at a time for each name, or two could take the same number.
Result<std::unique_ptr<disk::File>> lock_name(disk::FileSystem& disk, const std::string& folder,
                                              const std::string& name) {
  auto file = KESTREL_TRY(disk.open(disk::join(folder, name + ".lock"), disk::Access::create));
  const Status locked = file->lock();
  if (!locked && locked.error().kind == Error::Kind::busy) {
    return failure(Error::Kind::busy, "{} is being published by another command: wait for it to end", name);
  }
  KESTREL_TRY(locked);
  return file;
}

Result<std::optional<bundle::SignedHead>> newest_head(disk::FileSystem& disk, const PublishRequest& request) {
  const auto bundles = KESTREL_TRY(store::read_bundles(disk, request.state, crypto::public_key(request.key)));
  for (const store::BundleStatus& known : bundles) {
    if (known.newest.head->name == request.name) return known.newest.head;
  }
  // A slip here would give every machine a second bundle for good.
  const auto folded = [](unsigned char letter) { return std::tolower(letter); };
  for (const store::BundleStatus& known : bundles) {
    const std::string& name = known.newest.head->name;
    if (!std::ranges::equal(name, request.name, {}, folded, folded)) continue;
    return failure(Error::Kind::bad_input,
                   "{0} differs from the bundle {1} only in letter case: use the name {1}, or a wholly new one",
                   request.name, name);
  }
  return std::nullopt;
}

Result<std::uint64_t> next_number(const PublishRequest& request, const std::optional<bundle::SignedHead>& newest) {
  const std::uint64_t next = newest ? (*newest)->number + 1 : 1;
  if (request.number.value_or(next) < next) {
    return failure(Error::Kind::bad_input, "the next version of {} must have the number {} or a higher one",
                   request.name, next);
  }
  return request.number.value_or(next);
}

void count(const bundle::Index& index, Published& published) {
  published.files = std::ranges::count(index.tree.entries(), bundle::Entry::Kind::file, &bundle::Entry::kind);
  for (const bundle::Segment& segment : index.segments) published.wire_bytes += segment.blob.bytes;
  for (const auto& [page, bytes] : index.pages) published.wire_bytes += page.bytes;
}

}  // namespace

Result<Published> publish(disk::FileSystem& disk, const PublishRequest& request) {
  KESTREL_TRY(bundle::check_bundle_name(request.name));
  const std::string top = KESTREL_TRY(disk.resolve(request.path));
  KESTREL_TRY(check_nothing_secret(disk, request, top));
  const std::string folder = disk::join(request.state, "publisher");
  KESTREL_TRY(disk::make_folders(disk, request.state));
  const Status made = disk.make_private_folder(folder);  // it will hold the bundles' names and hashes of their chunks
  if (!made && made.error().kind != Error::Kind::exists) return tl::unexpected(made.error());
  KESTREL_TRY(check_nothing_secret(disk, request, top));  // again, since the state folder may be new
  const auto lock = KESTREL_TRY(lock_name(disk, folder, request.name));

  const std::optional<bundle::SignedHead> previous = KESTREL_TRY(newest_head(disk, request));
  KESTREL_TRY(next_number(request, previous));
  const std::string memo = disk::join(folder, request.name + ".chunks");
  bundle::BuildOptions options = request.build;
  Novelty novelty;
  if (previous) {
    if (const Result<bundle::Index> index = store::read_index(disk, request.state, *previous)) {
      options.previous_target = index->segment_target;
      novelty = Novelty(*index, previous->id(), disk::read_file(disk, memo, Novelty::kMemoBytesMax).value_or(Bytes{}));
    }
  }
  options.on_segment = [&](const bundle::Segment& segment, ByteView chunk_list) { novelty.add(segment, chunk_list); };
  options.inspect = std::bind_front(check_no_copy_of_a_secret, std::cref(request), top);
  bundle::Built built = KESTREL_TRY(bundle::build_version(disk, top, options));

  // A running peer may have heard of a newer version while the files were read.
  const std::optional<bundle::SignedHead> newest = KESTREL_TRY(newest_head(disk, request));
  built.head.name = request.name;
  built.head.number = KESTREL_TRY(next_number(request, newest));
  const bundle::SignedHead head = KESTREL_TRY(bundle::SignedHead::sign(built.head, request.key));
  Published published{.head = head, .path = top};
  KESTREL_TRY(store::record_publication(disk, request.state, crypto::public_key(request.key), published.head,
                                        built.index, top));
  std::ignore = disk::replace_file(disk, memo, [&](disk::File& file) { return novelty.write_memo(file, head.id()); });

  if (previous) published.previous_number = (*previous)->number;
  published.left_out = std::move(built.left_out);
  published.new_bytes = novelty.new_bytes();
  count(built.index, published);
  return published;
}

}  // namespace kestrel::release
