#include "app/cli/papers.hpp"

#include "app/host/posix_file_system.hpp"
#include "store/records/trust_files.hpp"

namespace kestrel::cli {

trust::Papers read_papers(const Fleet& fleet, const std::string& state) {
  host::PosixFileSystem disk;
  return {records::read_trust(disk, state, trust::Records::none(fleet.publisher, fleet.recovery)), fleet.join};
}

Status check_may_read_trust(const Fleet& fleet, const std::string& state) {
  for (const std::string& path : records::trust_paths(state, fleet.publisher)) {
    const auto file = host::PosixFileSystem().open(path, disk::Access::read);
    if (!file && file.error().kind == Error::Kind::denied)
      return failure(Error::Kind::bad_input, "{}. Use sudo", file.error().message);
  }
  return {};
}

trust::Papers command_papers(const Fleet& fleet, const std::string& state) {
  trust::Papers papers = read_papers(fleet, state);
  if (const auto identity = machine_identity(state)) papers.vouchers.push_back(*identity);
  return papers;
}

sticks::FleetKeys stick_keys(const Fleet& fleet, const std::string& state) {
  const trust::Papers papers = command_papers(fleet, state);
  return {fleet.publisher, fleet.secret, papers.records, papers.keys(), fleet.basis.replacements};
}

std::optional<OwnStanding> own_standing(const Fleet& fleet, const std::string& state) {
  const auto identity = machine_identity(state);
  if (!identity) return std::nullopt;
  const trust::Key id = crypto::public_key(*identity);
  const auto ticket = fleet.join ? std::optional(trust::Ticket::issue(fleet.publisher, id, *fleet.join)) : std::nullopt;
  return OwnStanding{id, read_papers(fleet, state).records->standing(id, ticket)};
}

std::optional<crypto::Secret> machine_identity(const std::string& state) {
  host::PosixFileSystem disk;
  return records::read_identity(disk, state).value_or(records::SavedIdentity{}).key;
}

}  // namespace kestrel::cli
