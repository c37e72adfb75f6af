#include "app/cli/state_trace.hpp"

#include "app/cli/places.hpp"
#include "core/disk/files.hpp"
#include "store/records/passed.hpp"

namespace kestrel::cli {
namespace {

std::string trace_path(const std::string& state, const Fleet& fleet) {
  const crypto::Hash place = crypto::sha256(as_bytes(state));
  return disk::join(default_places().traces,
                    fmt::format("{}-{}", fleet.fingerprint(), to_hex(ByteView(place).first(8))));
}

}  // namespace

StateTrace::StateTrace(const std::string& state, const Fleet& fleet)
    : path_(trace_path(state, fleet)),
      is_noted_(disk_.stat(path_).has_value()),
      was_wiped_(is_noted_ && records::read_known_heads(disk_, state, fleet.publisher).empty()) {}

void StateTrace::note_heads() {
  if (!std::exchange(is_noted_, true) && disk::make_folders(disk_, disk::parent_of(path_)))
    std::ignore = disk_.open(path_, disk::Access::create);
}

}  // namespace kestrel::cli
