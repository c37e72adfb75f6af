#include "records/trust_files.hpp"

#include "records/paths.hpp"
#include "records/records.hpp"

namespace kestrel::records {

Result<SavedIdentity> read_identity(disk::FileSystem& disk, const std::string& state) {
  SavedIdentity saved;
  const auto file = disk.open(paths::identity(state), disk::Access::read);
  if (!file && file.error().kind == Error::Kind::not_found) return saved;
  if (!file) return tl::unexpected(file.error());
  const auto scanned =
      Records(Records::Kind::identity).scan(**file, Unreadable::fail, [&](std::uint64_t, ByteView body) {
        if (body.size() == sizeof(crypto::Secret)) saved.key = Reader(body).array<sizeof(crypto::Secret)>();
      });
  if (!scanned) {
    return failure(scanned.error().kind, "{}. If this lasts, remove that file: the peer then takes a new identity",
                   scanned.error().message);
  }
  saved.sound = *scanned;
  return saved;
}

std::string trust_path(const std::string& state, const crypto::PublicKey& fleet, TrustFile file) {
  return disk::join(state, fmt::format("trust-{}{}", to_hex(ByteView(fleet).first(4)),
                                       file == TrustFile::signed_here ? ".signed" : ""));
}

Bytes read_trust_file(disk::FileSystem& disk, const std::string& path) {
  return disk::read_file(disk, path, trust::kRecordsBytesMax).value_or(Bytes{});
}

trust::SharedRecords read_trust(disk::FileSystem& disk, const std::string& state, trust::SharedRecords known) {
  for (const TrustFile file : {TrustFile::heard, TrustFile::signed_here})
    known = known->merged(read_trust_file(disk, trust_path(state, known->fleet(), file))).value_or(known);
  return known;
}

Status save_trust(disk::FileSystem& disk, const std::string& state, const trust::Records& records, TrustFile file) {
  return disk::replace_file(disk, trust_path(state, records.fleet(), file), records.bytes());
}

Status check_has_heard(const trust::Records& records, const trust::Basis& basis, std::string_view what) {
  if (records.covers(basis)) return {};
  return failure(
      Error::Kind::bad_input,
      "this state folder has not heard of a revocation that {} names, so the revoked machine could get this. "
      "Let a peer on it hear from the fleet first. If kestrel revoke was cut short, run that again",
      what);
}

}  // namespace kestrel::records
