#include "app/cli/state_trace.hpp"

#include <unistd.h>

#include "app/cli/places.hpp"
#include "app/host/spare_note.hpp"
#include "core/disk/files.hpp"
#include "store/records/passed.hpp"
#include "store/records/trust_files.hpp"

namespace kestrel::cli {
namespace {

constexpr std::string_view kOnlyDropped = "dropped\n";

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
      noted_(trust::Records::none(fleet.publisher, fleet.recovery)) {
  if (disk_.stat(path_)) note_ = disk::read_file(disk_, path_, kOnlyDropped.size()).value_or(Bytes{});
  if (!note_ || !records::read_known_heads(disk_, state, fleet.publisher).empty()) return;
  had_only_dropped_ = as_text(*note_) == kOnlyDropped && !records::read_trust(disk_, state, noted_)->retired().empty();
  was_wiped_ = !had_only_dropped_;
}

void StateTrace::note_heads(bool has_any) {
  if (!has_any && !has_had_any_) return;
  has_had_any_ = true;
  const Bytes note = to_bytes(as_bytes(has_any ? "" : kOnlyDropped));
  if (std::exchange(note_, note) != note && disk::make_folders(disk_, disk::parent_of(path_)))
    std::ignore = disk::replace_file(disk_, path_, note);
}

trust::SharedRecords StateTrace::with_rules_at(const std::string& path, trust::SharedRecords records) {
  std::vector<Bytes> copies = host::SpareNote(path, ::geteuid()).read();
  copies.push_back(records::read_trust_file(disk_, path));
  for (const Bytes& rules : copies) records = records->merged(rules).value_or(records);
  return records;
}

Status StateTrace::restore_replacements() {
  const trust::SharedRecords none = std::exchange(noted_, with_rules_at(rules_path_, noted_));
  if (noted_->retired().empty() || !disk_.stat(state_) ||
      std::ranges::includes(records::read_trust(disk_, state_, none)->retired(), noted_->retired()))
    return {};
  return records::save_trust(disk_, state_, *records::take_over_trust(disk_, state_, noted_),
                             records::TrustFile::heard);
}

trust::SharedRecords StateTrace::with_replacements(trust::SharedRecords records) {
  for (const std::string& path : {rules_path_, disk::join(kServiceTraces, disk::name_of(rules_path_))})
    records = with_rules_at(path, records);
  return records;
}

// A restore of the whole home folder takes the trace with it, so there is a spare. Each start renews that, since the
// system clears it in time.
void StateTrace::note_replacements(const trust::SharedRecords& records) {
  const std::uint32_t count = records->basis().replacements;
  if (count < noted_->basis().replacements) return;
  const ByteView rules = records->book(trust::Part::rules).entries();
  if (count > std::exchange(in_spare_, count)) {
    const host::SpareNote spare(rules_path_, ::geteuid());
    spare.remove();
    spare.append(rules);
  }
  if (count > in_trace_ && disk::make_folders(disk_, disk::parent_of(path_)) &&
      disk::replace_file(disk_, rules_path_, rules, disk::Access::create_private))
    in_trace_ = count;
}

}  // namespace kestrel::cli
