#include "store/publications.hpp"

#include "disk/files.hpp"

namespace kestrel::store {
namespace {

constexpr std::string_view kFirstLine = "kestrel publication 1\n", kLastEnding = ".last";
// Such a file counts only while it has the same bytes as the record itself.
constexpr std::string_view kTakenEnding = ".taken", kReplacedEnding = ".replaced";
constexpr std::uint64_t kRecordBytesMax = 256;

std::string folder_in(const std::string& state) { return disk::join(state, "publications"); }
std::string path_in(const std::string& state, const std::string& bundle, std::string_view ending) {
  return disk::join(folder_in(state), bundle + std::string(ending));
}

Bytes encode(const Publication& publication) {
  Bytes record = to_bytes(as_bytes(kFirstLine));
  Writer out(record);
  out.raw(publication.publisher);
  out.sized(as_bytes(publication.bundle));
  out.varint(publication.number);
  out.varint(publication.total_bytes);
  out.raw(publication.id);
  out.raw(publication.content_hash);
  out.u8(publication.repeated ? 1 : 0);
  return record;
}

}  // namespace

Publication Publication::of(const crypto::PublicKey& publisher, const bundle::SignedHead& head) {
  return {publisher, head->name, head->number, head->total_bytes, head.id(), head->root.hash};
}

std::optional<Publication> Publication::parse(ByteView record) {
  Reader in(record);
  if (as_text(in.raw(kFirstLine.size())) != kFirstLine) return std::nullopt;
  Publication publication{.publisher = in.array<sizeof(crypto::PublicKey)>(),
                          .bundle = std::string(as_text(in.sized(bundle::kBundleNameBytesMax))),
                          .number = in.varint(),
                          .total_bytes = in.varint(),
                          .id = in.array<sizeof(bundle::VersionId)>(),
                          .content_hash = in.array<sizeof(crypto::Hash)>(),
                          .repeated = in.varint(1) == 1};
  if (!in.done() || !bundle::check_bundle_name(publication.bundle)) return std::nullopt;
  return publication;
}

std::string publication_path(const std::string& state, const std::string& bundle) {
  return path_in(state, bundle, kLastEnding);
}

Status note_publication(disk::FileSystem& disk, const std::string& state, const Publication& publication) {
  KESTREL_TRY(disk::make_private_folder(disk, folder_in(state)));          // its files' names are those of the bundles
  for (const std::string_view ending : {kTakenEnding, kReplacedEnding}) {  // it may be the same version once more
    KESTREL_TRY(disk::remove_tree(disk, path_in(state, publication.bundle, ending)));
  }
  return disk::replace_file(disk, publication_path(state, publication.bundle), encode(publication));
}

Status note_taken(disk::FileSystem& disk, const std::string& state, const Publication& publication) {
  return disk::replace_file(disk, path_in(state, publication.bundle, kTakenEnding), encode(publication));
}

Status note_replaced(disk::FileSystem& disk, const std::string& state, const Publication& publication) {
  return disk::replace_file(disk, path_in(state, publication.bundle, kReplacedEnding), encode(publication));
}

std::optional<Publication> read_publication(disk::FileSystem& disk, const std::string& state,
                                            const std::string& bundle) {
  const Bytes record = disk::read_file(disk, publication_path(state, bundle), kRecordBytesMax).value_or(Bytes{});
  auto publication = Publication::parse(record);
  if (!publication) return std::nullopt;
  const auto noted = [&](std::string_view ending) {
    return disk::read_file(disk, path_in(state, bundle, ending), kRecordBytesMax) == record;
  };
  publication->taken = noted(kTakenEnding);
  publication->replaced = noted(kReplacedEnding);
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
