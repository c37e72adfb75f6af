// A ledger's body, alone and after a signed head, so that the fields behind the signature are reached.
#include <cstdlib>

#include "store/records/ledger.hpp"

using namespace kestrel;

namespace {

Bytes signed_start() {
  const crypto::Secret key{1};
  const bundle::Head head{.name = "a", .number = 1, .total_bytes = 5000, .segment_count = 200, .root = {.bytes = 1}};
  Bytes start;
  Writer out(start);
  out.raw(crypto::public_key(key));
  out.sized(bundle::SignedHead::sign(head, key).value().bytes());
  return start;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const Bytes start = signed_start();
  std::ignore = records::Ledger::parse({data, size});

  Bytes body = start;
  Writer(body).raw({data, size});
  const auto ledger = records::Ledger::parse(body);
  if (!ledger) return 0;
  const auto again = records::Ledger::parse(ledger->encode());
  if (!again || again->held != ledger->held || again->encode() != ledger->encode()) std::abort();
  return 0;
}
