#include "app/hooks/records.hpp"

#include "bundle/fate.hpp"
#include "bundle/target.hpp"
#include "store/records/ledger.hpp"
#include "store/records/passed.hpp"
#include "store/records/paths.hpp"
#include "store/records/records.hpp"
#include "store/records/state_folder.hpp"
#include "store/records/versions.hpp"

namespace kestrel::hooks {
namespace {

constexpr std::string_view kAttemptsLine = "kestrel hook attempts 1\n";
constexpr std::string_view kCommandLine = "kestrel hook command 1\n";
constexpr std::string_view kSuccessLine = "kestrel hook 2\n", kOldSuccessLine = "kestrel hook 1\n";
constexpr std::uint64_t kRecordBytesMax = 8192;
constexpr std::size_t kIdDigits = 2 * sizeof(bundle::VersionId);

Bytes success_record(const bundle::SignedHead& head, const std::string& home) {
  return to_bytes(as_bytes(fmt::format("{}{}\n{}", kSuccessLine, to_hex(head.id()), home)));
}

std::string home_in(disk::FileSystem& disk, const records::Ledger& ledger) {
  if (!ledger.home.empty() || ledger.served_in_place()) return ledger.top();
  const Result<Bytes> origin = disk::read_file(disk, records::origin_memo(ledger.path), kRecordBytesMax);
  return origin ? fmt::format("{}\n{}", ledger.path, as_text(*origin)) : ledger.path;
}

// Whether the peer put the version in its present home after that date. Programs may move the date of the home's
// folder, and a copy that of the link, so both must say so.
bool placed_after(disk::FileSystem& disk, const records::Ledger& ledger, std::int64_t date_ns) {
  const auto is_later = [&](const std::string& path) {
    return disk.stat(path).value_or(disk::Stat{}).modified_ns > date_ns;
  };
  if (ledger.home.empty()) return !ledger.served_in_place() && is_later(records::origin_memo(ledger.path));
  const records::Home home = ledger.home_named(ledger.home);
  return !home.adopted && is_later(home.folder) && is_later(ledger.path);
}

}  // namespace

void Attempts::lay_out(Codec& io) {
  io.raw(subject).varint(count).varint(stops).varint(cut_short).fixed(process).sized(boot);
  if (io.has_more(true)) io.varint(child.id).varint(child.start);
}

std::optional<Attempts> Attempts::parse(ByteView record) {
  Reader in(record);
  if (as_text(in.raw(kAttemptsLine.size())) != kAttemptsLine) return std::nullopt;
  auto attempts = read_part<Attempts>(in);
  return in.done() ? std::optional(std::move(attempts)) : std::nullopt;
}

std::string Attempts::run_name() const { return fmt::format("{} {} {}", to_hex(subject), process, count); }

Records::Records(disk::FileSystem& disk, const std::string& state)
    : disk_(disk), state_(state), folder_(disk::join(state, "hooks")) {}

// A bundle's name may end in ".new", which replace_file uses, so each record has an ending of its own.
std::string Records::success_path(const std::string& bundle) const { return disk::join(folder_, bundle + ".done"); }
std::string Records::attempts_path(const std::string& bundle) const { return disk::join(folder_, bundle + ".tried"); }

std::string Records::syncs_path() const { return disk::join(folder_, "syncs"); }
std::string Records::command_path() const { return disk::join(folder_, "wanted"); }
std::string Records::digest_path() const { return disk::join(folder_, "command"); }

std::vector<std::string> Records::bundles_with(std::string_view ending) const {
  std::vector<std::string> names;
  for (const auto& [name, kind] : disk_.list(folder_).value_or(std::vector<disk::Entry>{})) {
    if (name.ends_with(ending)) names.push_back(name.substr(0, name.size() - ending.size()));
  }
  return names;
}

Bytes Records::read(const std::string& path) const {
  return disk::read_file(disk_, path, kRecordBytesMax).value_or(Bytes{});
}

bool Records::successes_are_anothers() const {
  if (digest_record_.empty()) return false;
  const Result<Bytes> saved = disk::read_file(disk_, digest_path(), kRecordBytesMax);
  return saved ? as_text(*saved) != digest_record_ : !disk::means_absent(saved.error());
}

bool Records::succeeded(const bundle::SignedHead& head) const {
  if (successes_are_anothers()) return false;
  const Bytes record = read(success_path(head->name)), in_any_home = success_record(head, "");
  if (!as_text(record).starts_with(as_text(in_any_home))) return false;
  const auto ledger = records::read_ledger(disk_, state_, to_hex(head.id()));
  if (record != in_any_home) return ledger && record == success_record(head, home_in(disk_, *ledger));
  const Result<disk::Stat> file = disk_.stat(success_path(head->name));
  return file && !(ledger && placed_after(disk_, *ledger, file->modified_ns));
}

std::string Records::home_of(const bundle::SignedHead& head) const {
  const auto ledger = records::read_ledger(disk_, state_, to_hex(head.id()));
  return ledger ? home_in(disk_, *ledger) : "";
}

// Each peer writes the list of what is stuck when it starts.
Duration Records::pause_since_attempts(const std::string& bundle) const {
  const auto before = disk_.stat(attempts_path(bundle)), after = disk_.stat(records::paths::stuck(state_));
  if (!before || !after) return {};
  return std::chrono::duration_cast<Duration>(std::chrono::nanoseconds(after->modified_ns - before->modified_ns));
}

void Records::name_home_of_success(const bundle::SignedHead& head) {
  if (read(success_path(head->name)) != success_record(head, "") || !succeeded(head)) return;
  if (const std::string home = home_of(head); !home.empty()) std::ignore = save_success(head, home);
}

bool Records::passes_over(const bundle::SignedHead& head, const bundle::SignedHead* in_hand) const {
  const auto ledger = records::read_ledger(disk_, state_, to_hex(head.id()));
  if (!ledger || ledger->place != records::Place::published || head->audience.empty()) return false;
  const std::string name = records::Passed::read(disk_, state_, ledger->publisher).machine;  // with none, it takes any
  const bundle::Choice choice(name, records::read_own_id(disk_, state_).value_or(crypto::PublicKey{}), {});
  if (name.empty() || choice.is_among(head->audience)) return false;
  const bundle::StandingHeads standing = records::read_standing_heads(disk_, state_, ledger->publisher);
  for (const bundle::SignedHead& own : standing.of(head->name)) {
    if (!own->audience.empty() && !choice.is_among(own->audience)) continue;
    return !own.is_trusted() || own->withdrawn || bundle::withdraws(head, own) ||
           (in_hand != nullptr && in_hand->id() == own.id()) || succeeded(own);
  }
  return true;
}

bool Records::owed(const bundle::SignedHead& head) const {
  return !head->withdrawn && (disk_.stat(command_path()) || disk_.stat(attempts_path(head->name))) &&
         !succeeded(head) && !passes_over(head);
}

bool Records::is_barred(const bundle::SignedHead& head) const {
  auto own = records::read_ledger(disk_, state_, to_hex(head.id()));
  if (!own) return false;
  records::weigh_all(disk_, state_, std::span(&*own, 1));
  const bundle::Fate fate =
      bundle::Outlook{records::read_known_heads(disk_, state_, own->publisher), {}}.fate_of(own->head);
  return fate == bundle::Fate::untrusted || fate == bundle::Fate::withdrawn;
}

std::map<std::string, Attempts> Records::all_attempts() const {
  std::map<std::string, Attempts> all;
  for (const std::string& bundle : bundles_with(".tried")) {
    if (auto saved = Attempts::parse(read(attempts_path(bundle)))) all.emplace(bundle, std::move(*saved));
  }
  return all;
}

// Release 0.1.0 wrote format 1 after a failure too. So a record counts only if it is younger than a file which that
// release cannot have written. A copy of the folder has new dates of birth, but may keep the others.
void Records::upgrade(const std::function<std::optional<std::int64_t>(const std::string&)>& birth_ns) {
  std::int64_t upgraded_ns = birth_ns(records::paths::stuck(state_)).value_or(INT64_MAX);
  const bool upgraded = disk_.stat(records::paths::stuck(state_)).has_value();
  for (const std::string& path : {records::paths::stuck(state_), records::paths::identity(state_)}) {
    const Result<disk::Stat> file = disk_.stat(path);
    if (upgraded && file && records::is_past_first_format(disk_, path))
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
  // Before any repair. But a real OUT/NAME is yet to be given its home.
  for (const std::string& bundle : bundles_with(".done")) {
    const std::string record(as_text(read(success_path(bundle))));
    if (record.size() != kSuccessLine.size() + kIdDigits + 1) continue;
    const auto ledger = records::read_saved_ledger(disk_, state_, record.substr(kSuccessLine.size(), kIdDigits));
    if (ledger && (!ledger->home.empty() || ledger->served_in_place())) name_home_of_success(ledger->head);
  }
}

void Records::forget_command() {
  for (const std::string& bundle : bundles_with(".tried")) std::ignore = disk_.remove(attempts_path(bundle));
  std::ignore = disk_.remove(command_path());
}

Status Records::note_command(const std::string& command) {
  digest_record_ = fmt::format("{}{}\n", kCommandLine, to_hex(crypto::sha256(as_bytes(command))));
  return save_command();
}

Status Records::save_command() {
  if (!disk_.stat(command_path())) {
    KESTREL_TRY(disk::make_private_folder(disk_, folder_));  // its files' names are those of the bundles
    KESTREL_TRY(disk::replace_file(disk_, command_path(), ByteView{}));
  }
  if (successes_are_anothers()) {
    for (const disk::Entry& entry : KESTREL_TRY(disk_.list(folder_))) {
      if (entry.name.ends_with(".done")) KESTREL_TRY(disk_.remove(disk::join(folder_, entry.name)));
    }
    KESTREL_TRY(disk_.sync_folder(folder_));
  } else if (disk_.stat(digest_path())) {
    return {};
  }
  return disk::replace_file(disk_, digest_path(), as_bytes(digest_record_));
}

Attempts Records::attempts(const std::string& bundle, const crypto::Hash& subject) const {
  const auto saved = Attempts::parse(read(attempts_path(bundle)));
  return saved && saved->subject == subject ? *saved : Attempts{.subject = subject};
}

Status Records::save_attempts(const std::string& bundle, const Attempts& attempts) {
  Bytes record = to_bytes(as_bytes(kAttemptsLine));
  write_part(Writer(record), attempts);
  KESTREL_TRY(save_command());
  return disk::replace_file(disk_, attempts_path(bundle), record);
}

Status Records::save_success(const bundle::SignedHead& head, const std::string& home) {
  KESTREL_TRY(disk::replace_file(disk_, success_path(head->name), success_record(head, home)));
  std::ignore = disk_.remove(attempts_path(head->name));  // it is not read while the other stands
  return {};
}

}  // namespace kestrel::hooks
