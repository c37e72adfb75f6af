#include <cstdio>
#include <cstdlib>
#include <tuple>

#include "app/cli/command_line.hpp"
#include "app/host/log_relay.hpp"
#include "app/host/system.hpp"
#include "core/crypto/library.hpp"

int main(int argc, char** argv) {
  kestrel::host::prepare_process();
  if (argc == 2 && argv[1] == kestrel::host::kRelayLogArgument) kestrel::host::relay_log();
  kestrel::crypto::ignore_system_configuration();
  const auto code = static_cast<int>(kestrel::cli::run_command_line(argc, argv));
  // Threads that may hang on a disk are never joined. They must not meet OpenSSL's exit handler, or a static's end.
  std::ignore = std::fflush(nullptr);
  std::_Exit(code);
}
