#include "store/publications.hpp"

#include "disk/files.hpp"

namespace kestrel::store {
namespace {

constexpr std::string_view kFirstLine = "kestrel publication 1\n", kLastEnding = ".last";
constexpr std::uint64_t kRecordBytesMax = 256;

std::string folder_in(const std::string& state) { return disk::join(state, "publications"); }
std::string taken_path(const std::string& state, const std::string& bundle) {
  return disk::join(folder_in(state), bundle + ".taken");
}

Bytes encode(const Publication& publication) {
  Bytes record = to_bytes(as_bytes(kFirstLine));
  Writer out(record);
  out.raw(publication.publisher);
  out.sized(as_bytes(publication.bundle));
  out.varint(publication.number);
  out.raw(publication.id);
  out.raw(publication.content_hash);
  return record;
}

}  // namespace

std::optional<Publication> Publication::parse(ByteView record) {
  Reader in(record);
  if (as_text(in.raw(kFirstLine.size())) != kFirstLine) return std::nullopt;
  Publication publication{.publisher = in.array<sizeof(crypto::PublicKey)>(),
                          .bundle = std::string(as_text(in.sized(bundle::kBundleNameBytesMax))),
                          .number = in.varint(),
                          .id = in.array<sizeof(bundle::VersionId)>(),
                          .content_hash = in.array<sizeof(crypto::Hash)>()};
  if (!in.done() || !bundle::check_bundle_name(publication.bundle)) return std::nullopt;
  return publication;
}

std::string publication_path(const std::string& state, const std::string& bundle) {
  return disk::join(folder_in(state), bundle + std::string(kLastEnding));
}

Status note_publication(disk::FileSystem& disk, const std::string& state, const crypto::PublicKey& publisher,
                        const bundle::SignedHead& head) {
  KESTREL_TRY(disk::make_private_folder(disk, folder_in(state)));  // its files' names are those of the bundles
  KESTREL_TRY(disk::remove_tree(disk, taken_path(state, head->name)));  // it may be the same version once more
  return disk::replace_file(disk, publication_path(state, head->name),
                            encode({publisher, head->name, head->number, head.id(), head->root.hash}));
}

Status note_taken(disk::FileSystem& disk, const std::string& state, const Publication& publication) {
  return disk::replace_file(disk, taken_path(state, publication.bundle), encode(publication));
}

std::optional<Publication> read_publication(disk::FileSystem& disk, const std::string& state,
                                            const std::string& bundle) {
  const Bytes record = disk::read_file(disk, publication_path(state, bundle), kRecordBytesMax).value_or(Bytes{});
  auto publication = Publication::parse(record);
  if (publication) publication->taken = disk::read_file(disk, taken_path(state, bundle), kRecordBytesMax) == record;
  return publication;
}

std::vector<Publication> read_publications(disk::FileSystem& disk, const std::string& state,
                                           const crypto::PublicKey& publisher) {
  std::vector<Publication> publications;
  for (const disk::Entry& entry : disk.list(folder_in(state)).value_or(std::vector<disk::Entry>{})) {
    if (!entry.name.ends_with(kLastEnding)) continue;
    auto publication = read_publication(disk, state, entry.name.substr(0, entry.name.size() - kLastEnding.size()));
    if (publication && publication->publisher == publisher) publications.push_back(std::move(*publication));
  }
  return publications;
}

}  // namespace kestrel::store
