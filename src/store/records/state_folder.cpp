#include "store/records/state_folder.hpp"

#include "bundle/pages.hpp"
#include "store/records/page_file.hpp"
#include "store/records/paths.hpp"
#include "store/records/slice_hashes.hpp"
#include "store/records/trust_files.hpp"
#include "store/records/versions.hpp"

namespace kestrel::records {

Status check_state_format(disk::FileSystem& disk, const std::string& state) {
  KESTREL_TRY(check_format(disk, paths::identity(state)));
  const std::string versions = paths::versions(state);
  for (const disk::Entry& folder : disk.list(versions).value_or(std::vector<disk::Entry>{})) {
    KESTREL_TRY(check_format(disk, paths::ledger(disk::join(versions, folder.name))));
  }
  return {};
}

Result<std::vector<BundleStatus>> read_bundles(disk::FileSystem& disk, const std::string& state,
                                               const std::optional<crypto::PublicKey>& publisher) {
  return bundles_of(KESTREL_TRY(read_versions(disk, state, publisher)));
}

Result<bool> has_several_publishers(disk::FileSystem& disk, const std::string& state) {
  const std::vector<Ledger> versions = KESTREL_TRY(read_versions(disk, state, std::nullopt)).ledgers;
  return std::ranges::adjacent_find(versions, std::ranges::not_equal_to{}, &Ledger::publisher) != versions.end();
}

bool peer_is_running(disk::FileSystem& disk, const std::string& state) {
  const auto held = [&](const std::string& path) -> std::optional<bool> {
    const auto file = disk.open(path, disk::Access::read);
    if (!file) return std::nullopt;
    const Status locked = (*file)->lock();
    return !locked && locked.error().kind == Error::Kind::busy;
  };
  // Any user can hold the first. Only the peer's own user and root can try the second.
  return held(paths::running(state)).value_or(false) && held(paths::lock(state)).value_or(true);
}

bool peer_has_run(disk::FileSystem& disk, const std::string& state) {
  return disk.stat(paths::identity(state)).has_value();
}

std::optional<crypto::PublicKey> read_own_id(disk::FileSystem& disk, const std::string& state) {
  const auto key = read_identity(disk, state).value_or(SavedIdentity{}).key;
  return key ? std::optional(crypto::public_key(*key)) : std::nullopt;
}

Result<bundle::Index> read_index(disk::FileSystem& disk, const std::string& state, const bundle::SignedHead& head,
                                 SliceHashes hashes) {
  Result<bundle::Index> index = bundle::load_index(*head, KESTREL_TRY(read_pages(disk, state, head.id())).pages);
  if (index && hashes == SliceHashes::read)
    index->slice_hashes = read_slice_hashes(disk, slice_record(state, head.id()), head.id(), *index);
  return index;
}

Status record_publication(disk::FileSystem& disk, const std::string& state, const crypto::PublicKey& publisher,
                          const bundle::SignedHead& head, const bundle::Index& index, const std::string& source) {
  SavedVersion version(disk, state, Ledger::published(publisher, head, source));
  KESTREL_TRY(save_pages(disk, version, index.pages));
  save_slice_hashes(disk, state, head.id(), index.slice_hashes);
  return version.save();  // last, since a folder counts as a version once it has a ledger
}

Status record_origin(disk::FileSystem& disk, const std::string& state, const bundle::SignedHead& head,
                     const std::string& source) {
  Ledger ledger = KESTREL_TRY(read_saved_ledger(disk, state, to_hex(head.id())));
  ledger.origin = source;
  return SavedVersion(disk, state, std::move(ledger)).save();
}

}  // namespace kestrel::records
