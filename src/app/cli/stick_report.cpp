#include "app/cli/stick_report.hpp"

namespace kestrel::cli {

Exit report_failures(Screen& screen, const sticks::Outcome& outcome) {
  for (const Error& error : outcome.outdated) screen.inform(error.message);
  for (const Error& error : outcome.failed) screen.warn(error.message);
  if (!outcome.carried.empty()) return outcome.failed.empty() ? Exit::done : Exit::incomplete;
  // The stick, the disk or a program is at fault, and the same command may yet work.
  const auto is_fault = [](const Error& it) {
    using enum Error::Kind;
    return it.kind == damaged || it.kind == no_space || it.kind == io || it.kind == busy;
  };
  return std::ranges::any_of(outcome.failed, is_fault) ? Exit::incomplete : Exit::bad_input;
}

}  // namespace kestrel::cli
