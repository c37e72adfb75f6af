#include "bundle/forebears.hpp"

#include "net/trust/records.hpp"

namespace kestrel::bundle {
namespace {

constexpr std::size_t kDigestBytes = sizeof(crypto::Hash) - sizeof(std::uint64_t);

// The number comes last and with its highest byte first, so that the tokens of one mark are in its order.
crypto::Hash token_of(const Head& head, const Ancestry::Mark& mark) {
  crypto::Hash token = crypto::sha256(as_bytes(fmt::format("forebear {} {}", head.name, to_hex(mark))));
  for (std::size_t at = token.size(), shift = 0; at-- > kDigestBytes; shift += 8)
    token[at] = static_cast<std::uint8_t>(head.number >> shift);
  return token;
}

}  // namespace

std::vector<crypto::Hash> tokens_of_forebears(const SignedHead& own, std::span<const VersionId> on_record) {
  std::vector<crypto::Hash> tokens;
  if (own->may_have_changed_hands()) return tokens;
  for (const Ancestry::Mark& mark : own->ancestry.marks) {
    if (std::ranges::count(on_record, mark, &Ancestry::mark_of) == 0) tokens.push_back(token_of(*own, mark));
  }
  return tokens;
}

bool is_forebear(const SignedHead& head, const trust::Records& records) {
  const crypto::Hash own = token_of(*head, Ancestry::mark_of(head.id()));
  const auto found = records.kept().upper_bound(own);  // of a head with a higher number
  return found != records.kept().end() && std::equal(own.begin(), own.begin() + kDigestBytes, found->begin());
}

}  // namespace kestrel::bundle
