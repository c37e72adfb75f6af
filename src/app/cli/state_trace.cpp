#include "app/cli/state_trace.hpp"

#include "app/cli/places.hpp"
#include "core/disk/files.hpp"
#include "store/records/passed.hpp"
#include "store/records/trust_files.hpp"

namespace kestrel::cli {
namespace {

std::string trace_path(const std::string& state, const Fleet& fleet) {
  const crypto::Hash place = crypto::sha256(as_bytes(state));
  return disk::join(default_places().traces,
                    fmt::format("{}-{}", fleet.fingerprint(), to_hex(ByteView(place).first(8))));
}

}  // namespace

StateTrace::StateTrace(const std::string& state, const Fleet& fleet)
    : state_(state),
      path_(trace_path(state, fleet)),
      rules_path_(path_ + ".rules"),
      noted_(trust::Records::none(fleet.publisher, fleet.recovery)),
      is_noted_(disk_.stat(path_).has_value()),
      was_wiped_(is_noted_ && records::read_known_heads(disk_, state, fleet.publisher).empty()) {}

void StateTrace::note_heads() {
  if (!std::exchange(is_noted_, true) && disk::make_folders(disk_, disk::parent_of(path_)))
    std::ignore = disk_.open(path_, disk::Access::create);
}

Status StateTrace::restore_replacements() {
  const Bytes rules = records::read_trust_file(disk_, rules_path_);
  if (rules.empty()) return {};
  const trust::SharedRecords none = std::exchange(noted_, noted_->merged(rules).value_or(noted_));
  if (!disk_.stat(state_) ||
      std::ranges::includes(records::read_trust(disk_, state_, none)->retired(), noted_->retired()))
    return {};
  return records::save_trust(disk_, state_, *records::take_over_trust(disk_, state_, noted_),
                             records::TrustFile::heard);
}

void StateTrace::note_replacements(const trust::SharedRecords& records) {
  if (records->basis().replacements > noted_->basis().replacements &&
      disk::make_folders(disk_, disk::parent_of(path_)) &&
      disk::replace_file(disk_, rules_path_, records->book(trust::Part::rules).entries(), disk::Access::create_private))
    noted_ = records;
}

}  // namespace kestrel::cli
