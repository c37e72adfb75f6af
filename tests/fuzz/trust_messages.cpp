// All that is read about trust besides the records: messages, credentials, seals, bulletins and saved acquaintances.
#include <cstdlib>

#include "net/trust/acquaintances.hpp"
#include "net/trust/bulletins.hpp"
#include "net/trust/seal.hpp"
#include "tests/trust/office.hpp"

using namespace kestrel;
using namespace trust::testing;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const trust::SharedRecords own = after(fresh(), {.listed = crowd(70)});
  const ByteView input(data, size);
  if (const auto message = trust::decode(input); message && !trust::decode(trust::encode(*message))) std::abort();
  std::ignore = trust::Credentials::parse(input);
  std::ignore = trust::unseal_with(std::vector{secret("laptop")}, input);

  trust::Acquaintances met;
  Bytes saved = met.save();
  Writer(saved).raw(input);
  met.restore(saved);

  trust::BulletinReader reader({});
  for (Reader in(input); in.left() > 0;) reader.read(in.sized(), own);
  return 0;
}
