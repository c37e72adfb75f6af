#include "cli/hook_records.hpp"

#include "disk/files.hpp"

namespace kestrel::cli {
namespace {

constexpr std::string_view kAttemptsLine = "kestrel hook attempts 1\n";
constexpr std::uint64_t kRecordBytesMax = 256;

Bytes success_record(const bundle::SignedHead& head) {
  return to_bytes(as_bytes(fmt::format("kestrel hook 1\n{}\n", to_hex(head.id()))));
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
  return in.done() ? std::optional(std::move(attempts)) : std::nullopt;
}

HookRecords::HookRecords(disk::FileSystem& disk, const std::string& state)
    : disk_(disk), folder_(disk::join(state, "hooks")) {}

// A bundle's name may end in ".new", which replace_file uses, so each record has an ending of its own.
std::string HookRecords::success_path(const std::string& bundle) const { return disk::join(folder_, bundle + ".done"); }
std::string HookRecords::attempts_path(const std::string& bundle) const {
  return disk::join(folder_, bundle + ".tried");
}

bool HookRecords::succeeded(const bundle::SignedHead& head) const {
  return disk::read_file(disk_, success_path(head->name), kRecordBytesMax) == success_record(head);
}

HookAttempts HookRecords::attempts(const std::string& bundle, const crypto::Hash& subject) const {
  const auto saved =
      HookAttempts::parse(disk::read_file(disk_, attempts_path(bundle), kRecordBytesMax).value_or(Bytes{}));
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
  KESTREL_TRY(disk::make_private_folder(disk_, folder_));  // its files' names are those of the bundles
  return disk::replace_file(disk_, attempts_path(bundle), record);
}

Status HookRecords::save_success(const bundle::SignedHead& head) {
  KESTREL_TRY(disk::replace_file(disk_, success_path(head->name), success_record(head)));
  std::ignore = disk_.remove(attempts_path(head->name));  // it is not read while the other stands
  return {};
}

}  // namespace kestrel::cli
