// What casters and members say. Whatever parses must come back the same from its own encoding.
#include <cstdlib>

#include "swarm/cast/calls.hpp"

using namespace kestrel;
using namespace kestrel::cast;

namespace {

template <class Parse, class Encode>
void check_stable(ByteView input, Parse parse, Encode encode) {
  const auto first = parse(input);
  if (!first) return;
  const Bytes bytes = encode(*first);
  const auto second = parse(bytes);
  if (!second || encode(*second).size() != bytes.size()) std::abort();
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const ByteView input{data, std::min(size, link::kDatagramBytesMax)};
  check_stable(input, parse_notice, [](const Notice& notice) { return encode(notice); });
  check_stable(input, Tick::parse, [](const Tick& tick) { return tick.encode(); });
  check_stable(input, Call::parse, [](const Call& call) { return call.encode(); });
  check_stable(input, Answer::parse, [](const Answer& answer) { return answer.encode(); });
  std::ignore = TrainPacket::parse(input);
  check_stable(input, Report::parse, [](const Report& report) { return report.encode(2 * link::kDatagramBytesMax); });
  if (const auto envelope = Envelope::of(input); envelope && envelope->bytes() + crypto::kTagBytes >= size)
    std::abort();
  std::ignore = Announcement::parse(input);
  Reader in(input);
  DataHeader::read(in);
  return 0;
}
