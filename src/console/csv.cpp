#include "console/csv.hpp"

#include <csv.h>
#include <fmt/format.h>

#include <cmath>

namespace kestrel::console {
namespace {

std::string cell(std::string text) {
  if (text.find_first_of("=+-@\t\r") == 0)
    text.insert(text.begin(), '\'');  // or a spreadsheet would run it as a formula
  std::string quoted(csv_write(nullptr, 0, text.data(), text.size()), '\0');
  csv_write(quoted.data(), quoted.size(), text.data(), text.size());
  return quoted;
}

}  // namespace

std::string to_csv(const verdict::Assessment& assessment) {
  std::string text = "name,site,state,percent,silent_s,id\r\n";
  for (const verdict::Machine& machine : assessment.missing) {
    text += fmt::format("{},{},missing,,,\r\n", cell(machine.name), cell(machine.site.value_or("")));
  }
  for (const verdict::Peer& peer : assessment.peers) {
    const census::Row& row = peer.row;
    text += fmt::format("{},{},{},{},{},{}\r\n", cell(row.status.name), cell(row.status.site), name_of(peer.state),
                        std::floor(peer.tally.progress * 100 + 1e-6), row.unheard_for / 1s, to_hex(row.id));
  }
  return text;
}

}  // namespace kestrel::console
