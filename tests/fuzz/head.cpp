// Signed heads, alone and as an export's label. The input is also summed and signed, so that the checks behind those
// run.
#include <cstdlib>

#include "sticks/label.hpp"

using namespace kestrel;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const crypto::Secret key{1};
  static const crypto::PublicKey publisher = crypto::public_key(key);
  std::ignore = sticks::Label::parse({data, size}, {publisher, key});

  Bytes summed(data, data + size);
  Writer(summed).raw(crypto::sha256({data, size}));
  std::ignore = sticks::Label::parse(summed, {publisher, key});

  Bytes bytes(data, data + size);
  Writer(bytes).raw(crypto::sign(key, {data, size}));
  const auto head = bundle::SignedHead::parse(bytes, publisher);
  if (head && !bundle::SignedHead::sign(**head, key)) std::abort();
  return 0;
}
