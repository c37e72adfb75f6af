// From the program's arguments to a finished command.
#pragma once

#include "app/cli/command.hpp"

namespace kestrel::cli {

Exit run_command_line(int argc, const char* const* argv);

}  // namespace kestrel::cli
