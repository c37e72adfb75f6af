// How export and import end.
#pragma once

#include "app/cli/command.hpp"
#include "app/cli/screen.hpp"
#include "store/sticks/stick.hpp"

namespace kestrel::cli {

// Names each bundle or export that was not carried, and gives the exit code. An outdated export is no failure, unless
// there was nothing else.
Exit report_failures(Screen& screen, const sticks::Outcome& outcome);

}  // namespace kestrel::cli
