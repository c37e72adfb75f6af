#include "cli/command_line.hpp"
#include "crypto/library.hpp"
#include "host/system.hpp"

int main(int argc, char** argv) {
  kestrel::host::prepare_process();
  kestrel::crypto::ignore_system_configuration();
  return static_cast<int>(kestrel::cli::run_command_line(argc, argv));
}
