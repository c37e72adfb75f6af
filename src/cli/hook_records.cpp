#include "cli/hook_records.hpp"

#include "host/boot.hpp"
#include "host/child.hpp"
#include "host/system.hpp"
#include "store/paths.hpp"
#include "store/records.hpp"

namespace kestrel::cli {
namespace {

constexpr std::string_view kAttemptsLine = "kestrel hook attempts 1\n";
constexpr std::string_view kSuccessLine = "kestrel hook 2\n", kOldSuccessLine = "kestrel hook 1\n";
constexpr std::uint64_t kRecordBytesMax = 256;

Bytes success_record(const bundle::SignedHead& head) {
  return to_bytes(as_bytes(fmt::format("{}{}\n", kSuccessLine, to_hex(head.id()))));
}

}  // namespace

std::optional<HookAttempts> HookAttempts::parse(ByteView record) {
  Reader in(record);
  if (as_text(in.raw(kAttemptsLine.size())) != kAttemptsLine) return std::nullopt;
  HookAttempts attempts{.subject = in.array<sizeof(crypto::Hash)>(),
                        .count = in.varint32(),
                        .stops = in.varint32(),
                        .cut_short = in.varint(1) == 1,
                        .process = in.fixed<std::uint64_t>(),
                        .boot = std::string(as_text(in.sized()))};
  if (in.ok() && !in.done()) {
    attempts.child = in.varint32();
    attempts.child_start = in.varint();
  }
  return in.done() ? std::optional(std::move(attempts)) : std::nullopt;
}

bool HookAttempts::still_runs() const {
  return boot == host::boot_id() && host::start_of_process(child) == child_start;
}

std::string HookAttempts::run_name() const { return fmt::format("{} {} {}", to_hex(subject), process, count); }

HookRecords::HookRecords(disk::FileSystem& disk, const std::string& state)
    : disk_(disk), state_(state), folder_(disk::join(state, "hooks")) {}

// A bundle's name may end in ".new", which replace_file uses, so each record has an ending of its own.
std::string HookRecords::success_path(const std::string& bundle) const { return disk::join(folder_, bundle + ".done"); }
std::string HookRecords::attempts_path(const std::string& bundle) const {
  return disk::join(folder_, bundle + ".tried");
}

std::string HookRecords::syncs_path() const { return disk::join(folder_, "syncs"); }
std::string HookRecords::command_path() const { return disk::join(folder_, "wanted"); }

std::vector<std::string> HookRecords::bundles_with(std::string_view ending) const {
  std::vector<std::string> names;
  for (const auto& [name, kind] : disk_.list(folder_).value_or(std::vector<disk::Entry>{})) {
    if (name.ends_with(ending)) names.push_back(name.substr(0, name.size() - ending.size()));
  }
  return names;
}

Bytes HookRecords::read(const std::string& path) const {
  return disk::read_file(disk_, path, kRecordBytesMax).value_or(Bytes{});
}

bool HookRecords::succeeded(const bundle::SignedHead& head) const {
  return read(success_path(head->name)) == success_record(head);
}

bool HookRecords::owed(const bundle::SignedHead& head) const {
  return !head->withdrawn && (disk_.stat(command_path()) || disk_.stat(attempts_path(head->name))) && !succeeded(head);
}

std::map<std::string, HookAttempts> HookRecords::all_attempts() const {
  std::map<std::string, HookAttempts> all;
  for (const std::string& bundle : bundles_with(".tried")) {
    if (auto saved = HookAttempts::parse(read(attempts_path(bundle)))) all.emplace(bundle, std::move(*saved));
  }
  return all;
}

// Release 0.1.0 wrote format 1 after a failure too. So a record counts only if it is younger than a file which that
// release cannot have written. A copy of the folder has new dates of birth, but may keep the others.
void HookRecords::upgrade() {
  std::int64_t upgraded_ns = host::birth_ns(store::paths::stuck(state_)).value_or(INT64_MAX);
  const bool upgraded = disk_.stat(store::paths::stuck(state_)).has_value();
  for (const std::string& path : {store::paths::stuck(state_), store::paths::identity(state_)}) {
    const Result<disk::Stat> file = disk_.stat(path);
    if (upgraded && file && store::is_past_first_format(disk_, path))
      upgraded_ns = std::min(upgraded_ns, file->modified_ns);
  }
  for (const std::string& bundle : bundles_with(".done")) {
    const std::string path = success_path(bundle);
    std::string record(as_text(read(path)));
    if (!record.starts_with(kOldSuccessLine)) continue;
    if (disk_.stat(path).value_or(disk::Stat{}).modified_ns > upgraded_ns) {
      std::ignore = disk::replace_file(disk_, path, as_bytes(record.replace(0, kOldSuccessLine.size(), kSuccessLine)));
    } else {
      std::ignore = disk_.remove(path);
    }
  }
}

void HookRecords::forget_command() {
  for (const std::string& bundle : bundles_with(".tried")) std::ignore = disk_.remove(attempts_path(bundle));
  std::ignore = disk_.remove(command_path());
}

Status HookRecords::note_command() {
  if (disk_.stat(command_path())) return {};
  KESTREL_TRY(disk::make_private_folder(disk_, folder_));  // its files' names are those of the bundles
  return disk::replace_file(disk_, command_path(), ByteView{});
}

HookAttempts HookRecords::attempts(const std::string& bundle, const crypto::Hash& subject) const {
  const auto saved = HookAttempts::parse(read(attempts_path(bundle)));
  return saved && saved->subject == subject ? *saved : HookAttempts{.subject = subject};
}

Status HookRecords::save_attempts(const std::string& bundle, const HookAttempts& attempts) {
  Bytes record = to_bytes(as_bytes(kAttemptsLine));
  Writer out(record);
  out.raw(attempts.subject);
  out.varint(attempts.count);
  out.varint(attempts.stops);
  out.u8(attempts.cut_short ? 1 : 0);
  out.fixed(attempts.process);
  out.sized(as_bytes(attempts.boot));
  out.varint(attempts.child);
  out.varint(attempts.child_start);
  KESTREL_TRY(note_command());
  return disk::replace_file(disk_, attempts_path(bundle), record);
}

Status HookRecords::save_success(const bundle::SignedHead& head) {
  KESTREL_TRY(disk::replace_file(disk_, success_path(head->name), success_record(head)));
  std::ignore = disk_.remove(attempts_path(head->name));  // it is not read while the other stands
  return {};
}

}  // namespace kestrel::cli
