// Whatever the file holds, each event that is repeated from it prints as one line of JSON.
#include "app/cli/unheard_losses.hpp"

#include <cstdlib>

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace kestrel;
  for (const cli::JsonFields& event : cli::parse_unheard(as_text(ByteView(data, size)))) {
    const std::string line = cli::json_text(event);
    if (line.find('\n') != std::string::npos || cli::JsonObject(line).text("event") != "discarded") std::abort();
  }
  return 0;
}
