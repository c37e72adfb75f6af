#include "net/trust/seal.hpp"

#include "core/crypto/exchange.hpp"

namespace kestrel::trust {
namespace {

constexpr std::size_t kHintBytes = kSealBytes - sizeof(crypto::Secret);
constexpr int kTriesMax = 8;  // since a forger could give every seal the same hint

crypto::ExchangeKey sender_of(const crypto::Secret& key) {
  return crypto::ExchangeKey(crypto::hmac(key, as_bytes("kestrel trust 1 sender")));
}

crypto::Secret padded(crypto::Secret text, const crypto::Secret& shared, const Key& sender, const Key& recipient) {
  Bytes label = to_bytes(as_bytes("kestrel trust 1 seal"));
  Writer(label).raw(sender);
  Writer(label).raw(recipient);
  std::ranges::transform(text, crypto::hmac(shared, label), text.begin(), std::bit_xor<std::uint8_t>{});
  return text;
}

}  // namespace

Keys recipients_of(const Records& records) {
  Keys recipients = records.members();
  if (const auto join = records.join()) recipients.push_back(*join);
  return recipients;
}

Bytes seal_for(std::span<const Key> recipients, const crypto::Secret& key) {
  const crypto::ExchangeKey sender = sender_of(key);
  Bytes bytes = to_bytes(sender.public_key());
  for (const Key& recipient : recipients) {
    const auto shared = sender.agree(crypto::exchange_key_of(recipient));
    if (!shared) continue;
    Writer(bytes).raw(ByteView(recipient).first(kHintBytes));
    Writer(bytes).raw(padded(key, *shared, sender.public_key(), recipient));
  }
  return bytes;
}

// The sender's key derives from the sealed one, and so shows whether that has come out right.
std::optional<crypto::Secret> unseal_with(std::span<const crypto::Secret> own_keys, ByteView sealed) {
  for (const crypto::Secret& own : own_keys) {
    const Key id = crypto::public_key(own);
    Reader in(sealed);
    const auto sender = in.array<sizeof(Key)>();
    for (int tries = 0; in.left() >= kSealBytes && tries < kTriesMax;) {
      const ByteView hint = in.raw(kHintBytes);
      const auto text = in.array<sizeof(crypto::Secret)>();
      if (!std::ranges::equal(hint, ByteView(id).first(kHintBytes))) continue;
      ++tries;
      const auto shared = crypto::ExchangeKey::of_signer(own).agree(sender);
      if (!shared) return std::nullopt;
      const crypto::Secret key = padded(text, *shared, sender, id);
      if (sender_of(key).public_key() == sender) return key;
    }
  }
  return std::nullopt;
}

}  // namespace kestrel::trust
