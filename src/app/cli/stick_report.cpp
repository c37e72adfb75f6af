#include "app/cli/stick_report.hpp"

namespace kestrel::cli {

Exit report_failures(Screen& screen, const sticks::Outcome& outcome) {
  for (const Error& error : outcome.outdated) screen.inform(error.message);
  for (const Error& error : outcome.failed) screen.warn(error.message);
  if (!outcome.carried.empty()) return outcome.failed.empty() ? Exit::done : Exit::incomplete;
  const bool damaged = std::ranges::count(outcome.failed, Error::Kind::damaged, &Error::kind) > 0;
  return damaged ? Exit::incomplete : Exit::bad_input;
}

}  // namespace kestrel::cli
