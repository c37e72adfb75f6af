// What the state folder remembers of the --on-complete command, for each bundle. See docs/internals/formats/fleet.md.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "bundle/head.hpp"
#include "core/base/codec.hpp"
#include "core/disk/file_system.hpp"

namespace kestrel::hooks {

struct Process {
  std::uint32_t id = 0;
  std::uint64_t start = 0;  // in ticks since the machine started
};

// The runs for one version that have not succeeded.
struct Attempts {
  crypto::Hash subject{};  // of the version's id and the command, so that a change of either starts afresh
  std::uint32_t count = 0;
  std::uint32_t stops = 0;    // how many of them, in a row, may have stopped the peer or the machine
  bool cut_short = false;     // the last has not ended, or did not end by itself
  std::uint64_t process = 0;  // a random number, of the peer that began it. 0 once that has exited by itself
  std::string boot;           // in which it began
  Process child;

  void lay_out(Codec& io);
  static std::optional<Attempts> parse(ByteView record);
  // Names the last run in the log of syncs.
  [[nodiscard]] std::string run_name() const;
};

class Records {
 public:
  Records(disk::FileSystem& disk, const std::string& state);

  // In the home that the version has now. A repair gives it another, and leaves the one that the command saw damaged.
  // A record that names no home speaks for one that the version had by its date.
  [[nodiscard]] bool succeeded(const bundle::SignedHead& head) const;
  // Whether the peer has a command, or had one when it last ran, that has yet to succeed for this version.
  [[nodiscard]] bool owed(const bundle::SignedHead& head) const;
  // Whether it is a trial for others, which this machine only serves, and the command has succeeded for the version
  // that is meant for this machine, if any is. That may also be the one that it has `in_hand`.
  [[nodiscard]] bool passes_over(const bundle::SignedHead& head, const bundle::SignedHead* in_hand = nullptr) const;
  // Whether the state folder knows this version to be withdrawn or untrusted.
  [[nodiscard]] bool is_barred(const bundle::SignedHead& head) const;
  // From the last record of its attempts until this peer started, by the calendar.
  [[nodiscard]] Duration pause_since_attempts(const std::string& bundle) const;
  // The path of that version's files, whether installed or served in place. Where there are no links, the name of the
  // home that they came from follows. Empty if it is not known.
  [[nodiscard]] std::string home_of(const bundle::SignedHead& head) const;
  // The last that was recorded for each bundle, by name.
  [[nodiscard]] std::map<std::string, Attempts> all_attempts() const;
  // None, if the record is missing, damaged or about another subject.
  [[nodiscard]] Attempts attempts(const std::string& bundle, const crypto::Hash& subject) const;
  [[nodiscard]] std::string attempts_path(const std::string& bundle) const;
  [[nodiscard]] std::string syncs_path() const;
  [[nodiscard]] std::string boot_id() const { return disk_.boot_id(); }

  // Before the store opens: takes over the successes that earlier releases recorded, where they can be believed.
  void upgrade(const std::function<std::optional<std::int64_t>(const std::string& path)>& birth_ns);
  // Earlier releases recorded none, so the one for which the record counts is written into it.
  void name_home_of_success(const bundle::SignedHead& head);
  // The peer has no command any more.
  void forget_command();

  // These are durable.
  // The successes of another command count no more. Those of an earlier release are taken to be this one's.
  Status note_command(const std::string& command);
  Status save_attempts(const std::string& bundle, const Attempts& attempts);
  Status save_success(const bundle::SignedHead& head, const std::string& home);

 private:
  Status save_command();
  [[nodiscard]] bool successes_are_anothers() const;
  [[nodiscard]] std::string digest_path() const;
  [[nodiscard]] std::string success_path(const std::string& bundle) const;
  [[nodiscard]] std::string command_path() const;
  // That have a record with this ending.
  [[nodiscard]] std::vector<std::string> bundles_with(std::string_view ending) const;
  [[nodiscard]] Bytes read(const std::string& path) const;

  disk::FileSystem& disk_;
  std::string state_, folder_;
  std::string digest_record_;  // of the command, if that is known
};

}  // namespace kestrel::hooks
