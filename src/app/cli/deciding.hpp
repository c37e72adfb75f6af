// What the commands that sign a trust decision have in common. Each first hears the fleet, then signs, and then stays
// until a peer has the decision.
#pragma once

#include "app/cli/known_machines.hpp"
#include "app/cli/onlooking.hpp"
#include "app/cli/secret_files.hpp"

namespace kestrel::cli {

class Deciding {
 public:
  enum class Signer : std::uint8_t { publisher, recovery };
  explicit Deciding(Signer signer) : signer_(signer) {}

  void describe(Options& options);

  // Reads the keys, and fetches the fleet's records. Fails if no peer answers.
  Status hear_fleet();
  // Takes a census, and adds the machines that this one and its first contacts have ever met.
  Result<KnownMachines> count_machines();
  // Whether a first contact is silent, and no other machine answers.
  bool is_cut_off();
  // Whether one is silent, and no first contact on another machine answers this command or the peer here.
  bool lacks_contacts();
  // Watches until `done` holds, or for so long. Fails if a signal comes first.
  Status watch_until(Duration patience, const std::function<bool()>& done);

  // Some file here was made with that basis. If the records do not cover it, they lack a revocation.
  void expect(const trust::Basis& basis) { has_missed_one_ = has_missed_one_ || !records().covers(basis); }
  // Makes it a policy, whose join key goes into the fleet file.
  void renew_join_key(trust::Decision& decision);
  // From now on that key signs, and the fleet file names it.
  void use_recovery_key(const RecoveryKey& recovery);
  // Tells the fleet, writes the fleet file if that has changed, and records the decision. A dry run does none of it.
  Status decide(trust::Decision decision);

  void say_newcomers(const Machines& machines);
  // Prints the event, says how far the decision has got, and gives the exit code.
  Exit report(const std::string& event, const JsonFields& more);

  [[nodiscard]] const trust::Records& records() const { return *onlooker_->gate().records(); }
  [[nodiscard]] const Fleet& fleet() const { return fleet_; }
  [[nodiscard]] const crypto::Secret& key() const { return key_; }
  [[nodiscard]] const std::string& state() const { return way_.state; }
  [[nodiscard]] std::string beside_fleet_file(std::string_view name) const;
  [[nodiscard]] bool dry_run() const { return dry_run_; }
  census::Census& census() { return onlooker_->census(); }
  Screen& screen() { return *screen_; }
  // Nothing in a dry run. It is removed again unless a decision is recorded.
  Status create_key_file(const std::string& path, const std::string& text);

 private:
  Status read_key(const trust::Records& records);
  Status rewrite_fleet_file() const;
  Status record(const trust::SharedRecords& records, const trust::Decision& decision, bool voids_unheard);

  Signer signer_;
  Onlooking way_;
  std::string key_path_;
  Duration timeout_ = 2min;
  bool dry_run_ = false, json_ = false;

  host::PosixFileSystem disk_;
  Fleet fleet_;
  std::string fleet_text_;  // as it was read
  crypto::Secret key_{};
  std::optional<crypto::Signature> charter_;
  NewSecretFiles key_files_;
  std::unique_ptr<host::StopSignals> signals_;
  std::unique_ptr<Screen> screen_;
  std::unique_ptr<console::Onlooker> onlooker_;
  bool renewed_ = false, decided_ = false, has_missed_one_ = false;
  Time began_at_ = kLongAgo;  // to look for the fleet
  std::size_t heard_by_ = 0;
  std::vector<std::string> silent_contacts_;  // in the count
  std::vector<std::string> troubles_;         // since the decision was signed
};

}  // namespace kestrel::cli
