#include "cli/commands.hpp"
#include "cli/fleet_file.hpp"
#include "cli/places.hpp"
#include "cli/screen.hpp"
#include "cli/text.hpp"
#include "host/posix_file_system.hpp"
#include "host/system.hpp"
#include "release/stick.hpp"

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
    options.json(json_);
  }

  Result<Exit> run() override {
    request_.publisher = KESTREL_TRY(Fleet::read(fleet_path_)).publisher;
    host::PosixFileSystem disk;
    KESTREL_TRY(enter_state(disk, request_.state));
    KESTREL_TRY(check_writable(disk, request_.out, "--out"));
    Screen screen(json_);
    request_.fresh_identity = host::random_secret();
    request_.progress = screen.progress_bar("Installing");
    request_.discarded = [&](const bundle::Head& head, std::uint64_t bytes, const std::string& reason) {
      screen.result(discarded_event(head, bytes, reason), "");
      screen.warn(fmt::format("{}: discarded {}: {}", version_text(head), size_text(bytes), reason));
    };
    const auto imported = release::import_bundles(disk, request_);
    if (!imported && imported.error().kind == Error::Kind::damaged) {
      screen.warn(imported.error().message);
      return Exit::incomplete;
    }
    if (!imported) return tl::unexpected(imported.error());
    for (const release::Carried& one : *imported) {
      screen.result(complete_event(*one.head, one.path),
                    fmt::format("{} is complete and verified: {}", version_text(*one.head), one.path));
    }
    screen.say("Start this machine's peer, and it serves its site.");
    return Exit::done;
  }

 private:
  release::ImportRequest request_;
  std::string fleet_path_;
  bool json_ = false;
};

}  // namespace

std::unique_ptr<Command> import_command() { return std::make_unique<Import>(); }

}  // namespace kestrel::cli
