// Both directions of the control socket. What parses must say the same when it is sent again.
#include <cstdlib>

#include "app/host/control_protocol.hpp"

using namespace kestrel::host::control;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (const auto request = parse_request({data, size})) {
    if (parse_request(encode_request(*request)).value() != *request) std::abort();
  }
  if (const auto answer = parse_answer({data, size})) {
    if (parse_answer(encode_answer(answer)).value() != *answer) std::abort();
  }
  return 0;
}
