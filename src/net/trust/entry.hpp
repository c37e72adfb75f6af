// One signed decision of the operator's, and the two smaller signatures. See docs/internals/formats/trust.md.
#pragma once

#include <optional>

#include "core/crypto/hash.hpp"
#include "core/crypto/signature.hpp"
#include "net/trust/basis.hpp"
#include "net/trust/settings.hpp"

namespace kestrel::trust {

using Key = crypto::PublicKey;
using Keys = std::vector<Key>;

constexpr std::size_t kSeenMax = 32;

// What a bundle's next version must pass, though its signer may know none of the earlier ones.
struct Used {
  std::uint64_t number = 0, floor = 0, last_withdrawal = 0;

  // Keeps the highest of each.
  void add(const Used& more);
};
// Stands for a bundle in the rules, which machines that are no members can read.
Mark mark_of_bundle(std::string_view name);

struct Decision {
  std::uint64_t serial = 0;  // above those that its signer knew
  std::uint32_t epoch = 0;   // each replacement of a key begins a new one

  // With a join key it is a policy, which shuts out all machines but those that it lists, or that all the `earlier`
  // policies do. Without one, it lets the listed machines in whatever any policy says.
  std::optional<Key> join;
  std::vector<Mark> earlier;
  Keys listed, revoked;

  // Only the recovery key signs these, and always with its charter.
  std::optional<crypto::Signature> charter;
  std::optional<Key> publisher, retired;
  std::vector<crypto::Hash> kept;            // the retired key's heads that stay valid
  std::optional<std::map<Mark, Used>> used;  // by that key, of each bundle. Release 0.4.0 gave none

  Settings settings;  // an entry with these has nothing else, but for the next
  // The highest serials of the entries for any of the same subjects that its signer had seen. Release 0.4.0 gave none.
  std::optional<std::vector<std::uint64_t>> seen;
};

// A decision whose signature has been checked. Whether its signer may decide anything is for the Records to say.
// Its lists are sorted.
struct Entry : Decision {
  Key signer{};
  crypto::Hash id{};
  Bytes bytes;

  static Entry sign(const Key& fleet, Decision decision, const crypto::Secret& key);
  static std::optional<Entry> parse(const Key& fleet, ByteView bytes);
  [[nodiscard]] Mark mark() const { return Reader(id).array<sizeof(Mark)>(); }
  // Whether its signer knew of the entry with that serial, which has one of its subjects.
  [[nodiscard]] bool has_seen(std::uint64_t other) const {
    return seen && (std::ranges::count(*seen, other) > 0 || (seen->size() >= kSeenMax && other < seen->back()));
  }
};
using SharedEntry = std::shared_ptr<const Entry>;

// The first publisher's word that this is the fleet's recovery key.
crypto::Signature sign_charter(const crypto::Secret& first_key, const Key& recovery);
[[nodiscard]] bool is_charter(const Key& fleet, const Key& recovery, const crypto::Signature& charter);

// A voucher's word for one identity.
struct Ticket {
  Key voucher{};
  crypto::Signature signature{};

  static Ticket issue(const Key& fleet, const Key& holder, const crypto::Secret& voucher);
  [[nodiscard]] bool is_for(const Key& fleet, const Key& holder) const;
  [[nodiscard]] Bytes encode() const;
  // Nothing unless the bytes are just one ticket.
  static std::optional<Ticket> parse(ByteView bytes);
  bool operator==(const Ticket&) const = default;
};

}  // namespace kestrel::trust
