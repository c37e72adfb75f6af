#include "app/cli/commands.hpp"
#include "app/cli/fleet_file.hpp"
#include "app/cli/papers.hpp"
#include "app/cli/peer_word.hpp"
#include "app/cli/places.hpp"
#include "app/cli/screen.hpp"
#include "app/cli/stick_report.hpp"
#include "app/cli/text.hpp"
#include "app/host/mounts.hpp"
#include "app/host/parallel.hpp"
#include "app/host/posix_file_system.hpp"
#include "app/host/system.hpp"
#include "store/records/trust_files.hpp"

namespace kestrel::cli {
namespace {

// A mistyped path, or that of a stick that is not mounted, leads to one of the machine's own disks.
std::string new_folder_text(disk::FileSystem& disk, const std::string& folder) {
  const std::vector<host::Mount> mounts = host::parse_mounts(host::read_mount_table());
  const host::Mount* holder = host::holder_of(mounts, disk.resolve(folder).value_or(folder));
  return fmt::format(
      "{} did not exist before, so it has been made{}. Check that this is the stick.", folder,
      holder != nullptr ? fmt::format(" on {}, which is mounted at {}", holder->source, holder->point) : "");
}

class Export final : public Command {
 public:
  Export() : Command("export", "Write bundles, signed and encrypted, to a USB stick or any other folder") {}

  void describe(Options& options) override {
    options.path("DIR", "DIR", request_.to, "Where to write. FAT32 and exFAT will do").required = true;
    options.value("name", "NAME", request_.name, parse_text, "Only this bundle");
    options.flag("update", request_.update, "Write only what a machine with the version before needs");
    options.value("since", "N", request_.since, parse_version_number, "Write only what a machine with version N needs");
    options.fleet(fleet_path_);
    options.state(request_.state);
    options.json(json_);
  }

  Result<Exit> run() override {
    const Fleet fleet = KESTREL_TRY(Fleet::read(fleet_path_));
    request_.fleet = stick_keys(fleet, request_.state);
    KESTREL_TRY(records::check_has_heard(*request_.fleet.trust, fleet.basis, fleet_path_));
    host::PosixFileSystem disk;
    const bool is_new = !disk.resolve(request_.to);
    KESTREL_TRY(check_writable(disk, request_.to, "the first argument"));
    Screen screen(json_);
    request_.update |= request_.since > 0;
    request_.parallel = host::parallel_for;
    request_.words = ask_peer(request_.state);
    request_.on_flaws = std::bind_front(tell_peer_of_flaws, request_.state);
    request_.entropy = host::random_secret();
    request_.writing = screen.progress_bar("Writing");
    request_.checking = screen.progress_bar("Reading back");
    const sticks::Outcome outcome = KESTREL_TRY(sticks::export_bundles(disk, request_));
    for (const sticks::Carried& one : outcome.carried) {
      screen.result(
          version_event("exported", *one.head, {{"content_hash", content_hash(*one.head)}, {"path", one.path}}),
          fmt::format("Exported {} to {}", version_text(*one.head), one.path));
      if (one.since) {
        screen.say(fmt::format("It is only an update, so version {} must be {}.", *one.since,
                               request_.update ? "on the other machine or on this disk" : "kept on this disk"));
      }
    }
    const bool lacks_one = std::ranges::count(outcome.failed, Error::Kind::not_found, &Error::kind) > 0;
    Exit exit = report_failures(screen, outcome);
    if (lacks_one) exit = Exit::incomplete;
    if (is_new && !outcome.carried.empty()) screen.say(new_folder_text(disk, request_.to));
    if (exit == Exit::done)
      screen.say("It is all on the disk, and has been read back. On the other machine: kestrel import DIR");
    return exit;
  }

 private:
  sticks::ExportRequest request_;
  std::string fleet_path_;
  bool json_ = false;
};

}  // namespace

std::unique_ptr<Command> export_command() { return std::make_unique<Export>(); }

}  // namespace kestrel::cli
