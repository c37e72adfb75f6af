#include "store/publish/own_salt.hpp"

#include "store/records/state_folder.hpp"

namespace kestrel::publish {

constexpr int kTagBits = 32;

std::optional<std::uint64_t> as_own_salt(disk::FileSystem& disk, const std::string& state, std::uint64_t salt) {
  const std::optional<crypto::PublicKey> id = records::read_own_id(disk, state);
  if (!id) return std::nullopt;
  const std::uint64_t upper = salt >> kTagBits;
  Bytes text;
  Writer(text).fixed(upper);
  return upper << kTagBits | Reader(crypto::hmac(*id, text)).fixed<std::uint32_t>();
}

}  // namespace kestrel::publish
