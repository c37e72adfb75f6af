#include "app/cli/state_trace.hpp"

#include "app/cli/places.hpp"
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

trust::SharedRecords StateTrace::with_replacements(trust::SharedRecords records) {
  for (const std::string& path : {rules_path_, disk::join(kServiceTraces, disk::name_of(rules_path_))})
    records = records->merged(records::read_trust_file(disk_, path)).value_or(records);
  return records;
}

void StateTrace::note_replacements(const trust::SharedRecords& records) {
  if (records->basis().replacements > noted_->basis().replacements &&
      disk::make_folders(disk_, disk::parent_of(path_)) &&
      disk::replace_file(disk_, rules_path_, records->book(trust::Part::rules).entries(), disk::Access::create_private))
    noted_ = records;
}

}  // namespace kestrel::cli
