// What the commands that sign a version have in common: their options, their set-up and their report.
#pragma once

#include "app/cli/command.hpp"
#include "app/cli/local_peer.hpp"
#include "app/cli/screen.hpp"
#include "app/host/posix_file_system.hpp"

namespace kestrel::cli {

class Signing {
 public:
  void describe(Options& options);
  void describe_priority(Options& options, std::string_view by_default);

  [[nodiscard]] std::string key_path() const;
  // Of a StockedFileSystem, for this bundle's withdrawal.
  [[nodiscard]] std::string stock_path() const;
  // In this order. Between them the process still has the rights that it started with.
  Status read_keys();
  Status enter_state();
  // Next, for a version that has files.
  Status prepare_for_files();
  // A peer that is shut out hears of no version, and passes none on.
  Status check_is_admitted(trust::Standing standing);

  // Signs --priority as a setting, if the version would not get it otherwise. Returns whether it had to, and says so.
  Result<bool> uphold_priority(const bundle::Head& head, std::vector<std::string>& sentences);

  // `screen` must outlast the request's use.
  void show_progress(Screen& screen);
  // Prints the event with `more` fields, or for people the sentences and the changes. Then says what the peer makes of
  // the version, and gives the exit code.
  Exit report(Screen& screen, const std::string& event, const publish::Published& published, const JsonFields& more,
              const std::vector<std::string>& sentences);

  host::PosixFileSystem disk;
  publish::PublishRequest request;
  std::optional<LocalPeer> peer;  // if one is running
  bool json = false;
  std::string fleet_path;

 private:
  // Null unless one runs now, or did when last looked for.
  LocalPeer* find_peer();

  std::string key_path_;
};

}  // namespace kestrel::cli
