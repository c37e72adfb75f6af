// fleet.toml and the key files. See docs/internals/formats/fleet.md.
#pragma once

#include "app/cli/settings_file.hpp"
#include "app/host/socket_address.hpp"
#include "core/crypto/signature.hpp"
#include "net/trust/basis.hpp"

namespace kestrel::cli {

struct Fleet {
  crypto::PublicKey publisher{};
  crypto::Secret secret{};
  std::vector<host::HostPort> contacts;
  std::optional<crypto::PublicKey> recovery;
  std::optional<crypto::Secret> join;  // after a revocation, it admits new machines
  trust::Basis basis;                  // of the policy that has that key
  std::uint64_t made_s = 0;            // the date of `init`, if the file still has that comment

  static Result<Fleet> read(const std::string& path);
  static Result<Fleet> from(const SettingsFile& file);
  [[nodiscard]] std::string text() const;
  // That file's text with this recovery key, join key and basis. Its comments and contacts stay.
  [[nodiscard]] std::string with_trust_settings(const std::string& file) const;
  // Eight digits that are equal where the keys are, and safe to read out or log.
  [[nodiscard]] std::string fingerprint() const;
  // Whether it has hardly had time for a past.
  [[nodiscard]] bool is_new() const;
};

// Refuses a key that is no publisher's by those records.
Result<crypto::Secret> read_publisher_key(const std::string& path, const trust::Records& records);
std::string publisher_key_text(const crypto::Secret& key, const Fleet& fleet);

struct RecoveryKey {
  crypto::Secret key{};
  crypto::Signature charter{};

  static RecoveryKey make(const crypto::Secret& first_publisher_key);
  // Refuses one that is not the recovery key by those records.
  static Result<RecoveryKey> read(const std::string& path, const trust::Records& records);
  static Result<RecoveryKey> from(const SettingsFile& file);
  [[nodiscard]] std::string text(const Fleet& fleet) const;
};

}  // namespace kestrel::cli
