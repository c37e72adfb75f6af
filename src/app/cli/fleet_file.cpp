#include "app/cli/fleet_file.hpp"

#include <fmt/format.h>

#include <sstream>

#include "app/cli/text.hpp"
#include "app/cli/values.hpp"
#include "app/host/clock.hpp"
#include "app/host/system.hpp"
#include "net/trust/records.hpp"
#include "store/publish/secrets.hpp"

namespace kestrel::cli {
namespace {

constexpr std::string_view kMadeComment = "# Made at Unix time ";  // a setting would shut earlier releases out
constexpr std::string_view kFirstFormat = "1", kFormat = "2", kKeyFormat = "1";

Result<crypto::Secret> key_setting(const SettingsFile& file, const std::string& name) {
  if (!file.has(name)) {
    return failure(Error::Kind::bad_input, "{} has no '{}'. Copy it again from where kestrel init wrote it",
                   file.path(), name);
  }
  crypto::Secret key{};
  KESTREL_TRY(file.visit(name, false, set_to(key, parse_key)));
  return key;
}

Result<SettingsFile> read_or_advise(const std::string& path, std::string_view option) {
  Result<SettingsFile> file = SettingsFile::read(path);
  if (!file && file.error().kind == Error::Kind::not_found) {
    file.error().message += fmt::format(". kestrel init writes this file, and {} says where it is", option);
  }
  return file;
}

// In capitals, so that nobody takes it for the key.
std::string mark_text(const Fleet& fleet) {
  return fmt::format("# kestrel publish refuses any file that has this mark: {:02X}\n",
                     fmt::join(publish::key_file_mark(fleet.secret), ""));
}

std::string trust_settings(const Fleet& fleet) {
  std::string text;
  if (fleet.recovery) text += fmt::format("recovery = \"{}\"\n", to_hex(*fleet.recovery));
  if (fleet.join)
    text += fmt::format("join = \"{}\"\npolicy = \"{}\"\n", to_hex(*fleet.join), to_hex(fleet.basis.encode()));
  return text;
}

// The fingerprint cannot cover those, since it must stay the same when they change.
std::string checksum_of(const Fleet& fleet) {
  return to_hex(crypto::sha256(as_bytes(trust_settings(fleet)))).substr(0, 8);
}

std::string summed_trust_settings(const Fleet& fleet) {
  const std::string settings = trust_settings(fleet);
  return settings.empty() ? "" : fmt::format("{}checksum = \"{}\"\n", settings, checksum_of(fleet));
}

Status check_sum(const SettingsFile& file, const std::string& name, const std::string& sum) {
  return file.visit(name, false, [&](std::string_view text) -> Status {
    if (lower_case(trimmed(text)) == sum) return {};
    return failure(Error::Kind::damaged,
                   "it does not fit the keys, so the file is damaged. Copy it again from where kestrel init wrote it");
  });
}

Result<trust::Basis> parse_basis(std::string_view text) {
  const Bytes bytes = KESTREL_TRY(parse_hex(text));
  Reader in(bytes);
  return trust::Basis::read(in);
}

}  // namespace

Result<Fleet> Fleet::read(const std::string& path) { return from(KESTREL_TRY(read_or_advise(path, "--fleet"))); }

Result<Fleet> Fleet::from(const SettingsFile& file) {
  if (file.has("private-key")) {
    return failure(Error::Kind::bad_input, "{} is the publisher's key, not a fleet.toml", file.path());
  }
  KESTREL_TRY(
      file.check(kFormat, {"publisher", "secret", "fingerprint", "peer", "recovery", "join", "policy", "checksum"}));
  Fleet fleet{KESTREL_TRY(key_setting(file, "publisher")), KESTREL_TRY(key_setting(file, "secret"))};
  KESTREL_TRY(check_sum(file, "fingerprint", fleet.fingerprint()));
  KESTREL_TRY(file.visit("recovery", false, set_to(fleet.recovery, parse_key)));
  KESTREL_TRY(file.visit("join", false, set_to(fleet.join, parse_key)));
  KESTREL_TRY(file.visit("policy", false, set_to(fleet.basis, parse_basis)));
  KESTREL_TRY(check_sum(file, "checksum", checksum_of(fleet)));
  KESTREL_TRY(file.visit("peer", true, append_to(fleet.contacts, parse_contact)));
  if (const std::size_t at = file.text().find(kMadeComment); at != std::string::npos)
    fleet.made_s = std::strtoull(&file.text()[at + kMadeComment.size()], nullptr, 10);
  return fleet;
}

std::string Fleet::text() const {
  std::vector<std::string> quoted;
  quoted.reserve(contacts.size());
  for (const host::HostPort& contact : contacts) quoted.push_back(fmt::format("\"{}\"", contact.text()));
  const std::string trust = summed_trust_settings(*this);
  return fmt::format(
      "# Copy this file to every machine of the fleet. Whoever can read it can join and fetch every bundle.\n"
      "{}"
      "format = {}\n"
      "publisher = \"{}\"\n"
      "secret = \"{}\"\n"
      "fingerprint = \"{}\"\n"
      "{}\n"
      "# First contacts, such as \"relay.example:7400\". Any one that is running is enough. You may edit this list.\n"
      "peers = [{}]\n",
      made_s == 0 ? "" : fmt::format("{}{}.\n", kMadeComment, made_s), trust.empty() ? kFirstFormat : kFormat,
      to_hex(publisher), to_hex(secret), fingerprint(), trust, fmt::join(quoted, ", "));
}

std::string Fleet::with_trust_settings(const std::string& file) const {
  const std::set<std::string> replaced{"format", "recovery", "join", "policy", "checksum"};
  std::string edited;
  std::istringstream lines(file);
  for (std::string line; std::getline(lines, line);) {
    if (!replaced.contains(lower_case(trimmed(line.substr(0, line.find('=')))))) edited += line + '\n';
  }
  edited += fmt::format("format = {}\n{}", kFormat, summed_trust_settings(*this));
  const Result<SettingsFile> parsed = SettingsFile::parse(edited, "");  // it may have had settings in quotes
  const Result<Fleet> read = parsed ? from(*parsed) : tl::unexpected(parsed.error());
  return read && read->fingerprint() == fingerprint() ? edited : text();
}

std::string Fleet::fingerprint() const {
  const crypto::Hash hash =
      crypto::Hasher().update(as_bytes("kestrel fleet fingerprint")).update(publisher).update(secret).finish();
  return to_hex(ByteView(hash).first(4));
}

bool Fleet::is_new() const {
  constexpr std::uint64_t kNewSeconds = 3600;
  const std::uint64_t today = host::calendar_seconds();
  return today >= made_s && today - made_s < kNewSeconds;
}

Result<crypto::Secret> read_publisher_key(const std::string& path, const trust::Records& records) {
  const SettingsFile file = KESTREL_TRY(read_or_advise(path, "--key"));
  if (file.has("secret")) return failure(Error::Kind::bad_input, "{} is a fleet.toml, not a publisher.key", path);
  if (file.has("recovery-key"))
    return failure(Error::Kind::bad_input, "{} is a recovery.key, not a publisher.key", path);
  KESTREL_TRY(file.check(kKeyFormat, {"private-key"}));
  const crypto::Secret key = KESTREL_TRY(key_setting(file, "private-key"));
  if (records.publishers().contains(crypto::public_key(key))) return key;
  if (records.retired().contains(crypto::public_key(key)))
    return failure(Error::Kind::bad_input, "{} has been replaced. Give the new key with --key", path);
  return failure(
      Error::Kind::bad_input,
      "{} is not the key of this fleet's publisher: it is damaged, or from another kestrel init. If kestrel key "
      "made it, let a peer on this state folder hear from the fleet first",
      path);
}

std::string publisher_key_text(const crypto::Secret& key, const Fleet& fleet) {
  return fmt::format(
      "# Whoever has this file can publish to the whole fleet. Keep it with the publisher, and keep a backup.\n"
      "# kestrel key list shows it as {}.\n"
      "{}format = {}\n"
      "private-key = \"{}\"\n",
      short_key(crypto::public_key(key)), mark_text(fleet), kKeyFormat, to_hex(key));
}

RecoveryKey RecoveryKey::make(const crypto::Secret& first_publisher_key) {
  const crypto::Secret key = host::random_secret();
  return {key, trust::sign_charter(first_publisher_key, crypto::public_key(key))};
}

Result<RecoveryKey> RecoveryKey::read(const std::string& path, const trust::Records& records) {
  const SettingsFile file = KESTREL_TRY(read_or_advise(path, "--recovery"));
  const RecoveryKey found = KESTREL_TRY(from(file));
  const crypto::PublicKey id = crypto::public_key(found.key);
  if (trust::is_charter(records.fleet(), id, found.charter) && records.recovery().value_or(id) == id) return found;
  return failure(Error::Kind::bad_input, "{} is not this fleet's recovery key: it is damaged, or the fleet has another",
                 path);
}

Result<RecoveryKey> RecoveryKey::from(const SettingsFile& file) {
  if (!file.has("recovery-key")) return failure(Error::Kind::bad_input, "{} is not a recovery.key", file.path());
  KESTREL_TRY(file.check(kKeyFormat, {"recovery-key", "charter"}));
  Bytes charter;
  KESTREL_TRY(file.visit("charter", false, set_to(charter, parse_hex)));
  return RecoveryKey{KESTREL_TRY(key_setting(file, "recovery-key")),
                     Reader(charter).array<sizeof(crypto::Signature)>()};
}

std::string RecoveryKey::text(const Fleet& fleet) const {
  return fmt::format(
      "# Whoever has this file decides who may publish to fleet {}. Keep it offline, and keep a backup.\n"
      "format = {}\n"
      "recovery-key = \"{}\"\n"
      "charter = \"{}\"\n{}",
      fleet.fingerprint(), kKeyFormat, to_hex(key), to_hex(charter), mark_text(fleet));
}

}  // namespace kestrel::cli
