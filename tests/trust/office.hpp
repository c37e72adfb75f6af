// A fleet's keys, and decisions signed with them.
#pragma once

#include "net/trust/records.hpp"

namespace kestrel::trust::testing {

inline crypto::Secret secret(std::string_view name) { return crypto::sha256(as_bytes(name)); }
inline Key id(std::string_view name) { return crypto::public_key(secret(name)); }
inline SharedRecords fresh() { return Records::none(id("first")); }

inline Ticket ticket(std::string_view holder, std::string_view voucher) {
  return Ticket::issue(id("first"), id(holder), secret(voucher));
}

inline SharedRecords after(const SharedRecords& records, const Decision& decision, std::string_view signer = "first") {
  return records->after(decision, secret(signer)).value();
}

inline SharedRecords recovered(const SharedRecords& records, Decision decision, std::string_view key = "recovery") {
  decision.charter = sign_charter(secret("first"), id(key));
  return after(records, decision, key);
}

// They are no real keys, which is quicker.
inline Keys crowd(std::size_t count) {
  Keys keys;
  for (std::size_t i = 0; i < count; ++i) keys.push_back(secret(std::to_string(i)));
  return keys;
}

}  // namespace kestrel::trust::testing
