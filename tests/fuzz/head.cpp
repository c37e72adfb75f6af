// Signed heads, alone, as an export's label and in a patch's index. The input is also summed, sealed and signed, so
// that the checks behind those run.
#include <cstdlib>

#include "store/records/patch_folder.hpp"
#include "store/sticks/label.hpp"

using namespace kestrel;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const crypto::Secret key{1};
  static const crypto::PublicKey publisher = crypto::public_key(key);
  std::ignore = sticks::Label::parse({data, size}, {publisher, key});

  Bytes summed(data, data + size);
  Writer(summed).raw(crypto::sha256({data, size}));
  std::ignore = sticks::Label::parse(summed, {publisher, key});

  static const auto version =
      bundle::SignedHead::sign({.name = "a", .number = 2, .total_bytes = 99, .segment_count = 9, .root = {.bytes = 1}},
                               key)
          .value();
  static const sticks::Label update{version, key, sticks::Label::Update{}};
  // All before the sealed content, whose length takes two bytes.
  Bytes label = update.encode(key);
  label.resize(label.size() - sizeof(crypto::Hash) - sticks::seal(key, 0, update.content()).size() - 2);
  Bytes content;
  Writer(content).sized(version.bytes());
  Writer(content).raw({data, size});
  Writer(label).sized(sticks::seal(key, sticks::Label::kHeadNonce, content));
  Writer(label).raw(crypto::sha256(label));
  std::ignore = sticks::Label::parse(label, {publisher, key});
  std::ignore = records::PatchIndex::parse({data, size}, publisher);

  Bytes bytes(data, data + size);
  Writer(bytes).raw(crypto::sign(key, {data, size}));
  const auto head = bundle::SignedHead::parse(bytes, publisher);
  if (head && !bundle::SignedHead::sign(**head, key)) std::abort();
  return 0;
}
