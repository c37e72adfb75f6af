#include "store/records/patch_folder.hpp"

#include "bundle/pages.hpp"
#include "store/records/paths.hpp"
#include "store/records/state_folder.hpp"

namespace kestrel::records {
namespace {

constexpr std::uint8_t kFormat = 1;
constexpr std::uint64_t kIndexBytesMax = 64 << 20;

std::string index_path(const std::string& folder) { return disk::join(folder, "index"); }

}  // namespace

Status save_patch_index(disk::FileSystem& disk, const std::string& folder, const bundle::SignedHead& head,
                        const bundle::Pages& pages) {
  Bytes bytes{kFormat};
  Writer out(bytes);
  out.sized(head.bytes());
  out.raw(bundle::join_pages(pages));
  return disk::replace_file(disk, index_path(folder), bytes);
}

Status make_patches_folder(disk::FileSystem& disk, const std::string& state, const std::string& bundle_name) {
  const std::string folder = paths::patches(state, bundle_name);
  KESTREL_TRY(disk::make_private_folder(disk, disk::parent_of(folder)));
  return disk::make_folders(disk, folder);
}

Status record_patch(disk::FileSystem& disk, const std::string& state, const std::string& draft,
                    const bundle::SignedHead& head, const bundle::Pages& pages) {
  KESTREL_TRY(save_patch_index(disk, draft, head, pages));
  KESTREL_TRY(make_patches_folder(disk, state, head->name));
  KESTREL_TRY(disk.rename(draft, paths::patch(state, head)));
  return disk.sync_folder(paths::patches(state, head->name));
}

Result<PatchIndex> read_patch_index(disk::FileSystem& disk, const std::string& folder,
                                    const crypto::PublicKey& publisher) {
  return PatchIndex::parse(KESTREL_TRY(disk::read_file(disk, index_path(folder), kIndexBytesMax)), publisher);
}

Result<PatchIndex> PatchIndex::parse(ByteView bytes, const crypto::PublicKey& publisher) {
  Reader in(bytes);
  if (in.u8() != kFormat) in.fail();
  const bundle::SignedHead head = KESTREL_TRY(bundle::SignedHead::parse_any_signer(in.sized(), publisher));
  if (!head->patch) return failure(Error::Kind::damaged, "this is no patch");
  bundle::Index index = KESTREL_TRY(bundle::load_index(*head, bundle::split_pages(in.rest())));
  return PatchIndex{head, std::move(index)};
}

std::vector<PatchIndex> read_patch_indexes(disk::FileSystem& disk, const std::string& state, const std::string& bundle,
                                           const crypto::PublicKey& publisher) {
  std::vector<PatchIndex> all;
  const std::string patches = paths::patches(state, bundle);
  for (const disk::Entry& entry : disk.list(patches).value_or(std::vector<disk::Entry>{})) {
    const std::string folder = disk::join(patches, entry.name);
    Result<PatchIndex> one = read_patch_index(disk, folder, publisher);
    if (one && paths::patch(state, one->head) == folder) all.push_back(std::move(*one));
  }
  std::ranges::sort(all, [](const PatchIndex& a, const PatchIndex& b) { return b.head.supersedes(a.head); });
  return all;
}

// A chain that is as large as the version spares nobody anything. A patch has bytes of its target, and so goes once
// that is withdrawn.
std::vector<bundle::SignedHead> outdated_patches(std::span<const bundle::SignedHead> patches,
                                                 const bundle::Head& newest) {
  std::size_t kept = 0;
  for (std::uint64_t bytes = 0; kept < std::min(patches.size(), kChainMax) && !newest.withdrawn; ++kept) {
    const bundle::Head& patch = *patches[patches.size() - 1 - kept];
    // A small correction must not end a large patch that laptops have half fetched.
    const bool is_too_long = bytes > newest.total_bytes / 2 || bytes + patch.total_bytes > newest.total_bytes;
    bytes += patch.total_bytes;
    // A withdrawal may have been forgotten when a key was replaced.
    const bool may_be_withdrawn = patch.number < newest.floor || patch.last_withdrawal < newest.last_withdrawal ||
                                  patch.basis.replacements < newest.basis.replacements;
    if ((kept > 0 && is_too_long) || may_be_withdrawn) break;
  }
  return {patches.begin(), patches.end() - static_cast<std::ptrdiff_t>(kept)};
}

void drop_outdated_patches(disk::FileSystem& disk, const std::string& state, const crypto::PublicKey& publisher,
                           const bundle::Head& newest) {
  if (peer_is_running(disk, state)) return;
  if (newest.withdrawn) return void(std::ignore = disk::remove_tree(disk, paths::patches(state, newest.name)));
  std::vector<bundle::SignedHead> heads;
  for (const PatchIndex& one : read_patch_indexes(disk, state, newest.name, publisher)) heads.push_back(one.head);
  for (const bundle::SignedHead& head : outdated_patches(heads, newest))
    std::ignore = disk::remove_tree(disk, paths::patch(state, head));
}

std::vector<bundle::SignedHead> find_chain(std::span<const bundle::SignedHead> patches, bundle::VersionId target,
                                           const std::function<bool(const bundle::VersionId&)>& is_base) {
  for (std::vector<bundle::SignedHead> chain; chain.size() < kChainMax;) {
    const auto last = std::ranges::find(patches, target, [](const auto& head) { return head->patch->target; });
    if (last == patches.end()) break;
    chain.insert(chain.begin(), *last);
    target = (*last)->patch->base;
    if (is_base(target)) return chain;
  }
  return {};
}

}  // namespace kestrel::records
