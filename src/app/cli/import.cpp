#include <unistd.h>

#include "app/cli/audience_options.hpp"
#include "app/cli/commands.hpp"
#include "app/cli/fleet_file.hpp"
#include "app/cli/hook_hold.hpp"
#include "app/cli/papers.hpp"
#include "app/cli/places.hpp"
#include "app/cli/screen.hpp"
#include "app/cli/state_trace.hpp"
#include "app/cli/stick_report.hpp"
#include "app/cli/text.hpp"
#include "app/cli/withdrawn_files.hpp"
#include "app/host/lock_holder.hpp"
#include "app/host/parallel.hpp"
#include "app/host/posix_file_system.hpp"
#include "app/host/system.hpp"
#include "fleet/verdict/terms.hpp"
#include "net/trust/records.hpp"
#include "store/records/state_folder.hpp"
#include "store/records/trust_files.hpp"

namespace kestrel::cli {
namespace {

class Import final : public Command {
 public:
  Import() : Command("import", "Check and install what kestrel export wrote, with no network") {}

  void describe(Options& options) override {
    options.path("DIR", "DIR", request_.from, "An exported bundle, or the folder that holds some").required = true;
    options.fleet(fleet_path_);
    options.state(request_.state);
    options.out(request_.out);
    options.links(request_.links);
    Option& seeds = options.list("seed-from", "PATH", request_.seeds, parse_path,
                                 "A seed of this machine's peer, which is never installed over. May be repeated");
    seeds.is_path = seeds.configurable = true;
    describe_only(options, request_.only);
    options.value("name", "NAME", request_.machine, parse_text, "This machine's name, as its peer has it")
        .configurable = true;
    options.value("site", "LABEL", site_, parse_site, "Its site, if kestrel set gives that site an `only`")
        .configurable = true;
    options
        .flag("no-database-wait", request_.no_database_wait,
              "Do not let an open database hold up an update, as for run")
        .configurable = true;
    options.flag("relay-only", relay_only_, "This machine is a relay, which installs nothing").configurable = true;
    options.json(json_);
  }

  Result<Exit> run() override {
    const Fleet fleet = KESTREL_TRY(Fleet::read(fleet_path_));
    request_.fleet = stick_keys(fleet, request_.state);
    request_.fleet.trust = StateTrace(request_.state, fleet).with_replacements(request_.fleet.trust);
    if (relay_only_) request_.only = bundle::relay_patterns();
    host::PosixFileSystem disk;
    // A desktop mounts a stick where only its user and root may go.
    host::Fd current_mark;  // it holds the locks of a peer, and has no control socket
    const auto hold = std::make_shared<HookHold>();
    request_.switch_lock = hold;
    request_.opened = [&]() -> Status {
      KESTREL_TRY(enter_state(disk, request_.state, true));
      hold->take_over(hooks::Records(disk, request_.state));
      // Before the store makes the file by whose date the records are judged.
      if (!records::peer_is_running(disk, request_.state)) hooks::Records(disk, request_.state).upgrade(host::birth_ns);
      current_mark = host::mark_as_current(request_.state);
      return check_writable(disk, request_.out, "--out");
    };
    request_.set_only = [&, id = records::read_own_id(disk, request_.state).value_or(crypto::PublicKey{})](
                            const trust::Records& records, const std::string& machine) {
      auto only = verdict::Terms::of(records, machine, id, site_).values.extract(trust::Knob::only);
      return only ? std::optional(only.mapped().words) : std::nullopt;
    };
    Screen screen(json_);
    request_.host_name = host::machine_name();
    request_.fresh_identity = host::random_secret();
    request_.open_files_max = static_cast<std::size_t>(::sysconf(_SC_OPEN_MAX));
    request_.parallel = host::parallel_for;
    request_.progress = screen.progress_bar("Installing");
    request_.discarded = [&](const bundle::Head& head, std::uint64_t bytes, const std::string& reason) {
      screen.result(discarded_event(head, bytes, reason), "");
      screen.warn(fmt::format("{}: discarded {}: {}", version_text(head), size_text(bytes), reason));
    };
    request_.remark = [&](const std::string& message) { screen.warn(message); };
    const sticks::Outcome outcome = KESTREL_TRY(sticks::import_bundles(disk, request_));
    for (const sticks::Carried& one : outcome.carried) {
      if (one.head->withdrawn) {
        screen.result(version_event("withdrawn", *one.head, {}), fmt::format("{} is withdrawn.", one.head->name));
      } else {
        screen.result(complete_event(*one.head, one.path),
                      fmt::format("{} is complete and verified: {}", version_text(*one.head), one.path));
      }
    }
    if (!outcome.carried.empty()) screen.say("Start this machine's peer, and it serves its site.");
    const Exit exit = report_failures(screen, outcome);
    if (exit != Exit::done || outcome.carried.empty()) return exit;
    const WithdrawnFiles found = KESTREL_TRY(find_withdrawn_files(request_.state, fleet.publisher, request_.out));
    for (const auto& [bundle, left] : found) screen.warn(left);
    return found.empty() ? exit : Exit::incomplete;
  }

 private:
  sticks::ImportRequest request_;
  std::string fleet_path_, site_;
  bool json_ = false, relay_only_ = false;
};

}  // namespace

std::unique_ptr<Command> import_command() { return std::make_unique<Import>(); }

}  // namespace kestrel::cli
