#include "store/verify/verify.hpp"

#include <thread>

#include "app/cli/commands.hpp"
#include "app/cli/fleet_file.hpp"
#include "app/cli/peer_word.hpp"
#include "app/cli/screen.hpp"
#include "app/cli/text.hpp"
#include "app/host/parallel.hpp"
#include "app/host/posix_file_system.hpp"
#include "bundle/names.hpp"

namespace kestrel::cli {
namespace {

void show(Screen& screen, const verify::Verdict& verdict) {
  const bundle::Head head = verdict.head.value_or(bundle::Head{});
  for (const verify::Difference& difference : verdict.differences) {
    const std::string kind(to_string(difference.kind));
    screen.result(
        version_event("mismatch", head, {{"kind", kind}, {"path", difference.path}, {"detail", difference.detail}}),
        fmt::format("{}: {}{}{}", kind, bundle::shown(difference.path), difference.detail.empty() ? "" : ": ",
                    difference.detail));
  }
  std::string outcome = verdict.problem;
  if (verdict.ok())
    outcome = head.withdrawn ? "it has been withdrawn" : fmt::format("every byte of {} matches", verdict.path);
  if (verdict.faults() > 0) {
    outcome = fmt::format("{} in {}{}{}", counted(verdict.faults(), "difference"), verdict.path,
                          outcome.empty() ? "" : ", and ", outcome);
  }
  const std::string obstacle = verdict.obstacle.empty() ? "" : "; " + verdict.obstacle;
  screen.result(version_event("verdict", head,
                              {{"ok", verdict.passes()},
                               {"content_hash", head.root.bytes > 0 ? JsonValue{content_hash(head)} : JsonValue{}},
                               {"path", verdict.path},
                               {"differences", std::uint64_t{verdict.faults()}},
                               {"problem", verdict.problem.empty() ? verdict.obstacle : verdict.problem + obstacle}}),
                fmt::format("{} {}: {}", head.name.empty() ? "A bundle" : version_text(head),
                            verdict.passes() ? "is good" : "FAILED", outcome + obstacle));
  if (verdict.faults() > 0) {
    screen.say(
        "A peer repairs its installed copy, or does so when it starts. Published and seed "
        "files it never changes: put those right, or publish again.");
  }
}

class Verify final : public Command {
 public:
  Verify() : Command("verify", "Read every byte of this machine's bundles again, and name the files that differ") {}

  void describe(Options& options) override {
    options.fleet(fleet_path_);
    options.state(request_.state);
    options.path("out", "DIR", request_.out, "Where bundles are installed (default: where the peer put them)")
        .configurable = true;
    options.value("name", "NAME", request_.name, parse_text, "Only this bundle");
    options.json(json_);
  }

  Result<Exit> run() override {
    request_.publisher = KESTREL_TRY(Fleet::read(fleet_path_)).publisher;
    Screen screen(json_);
    request_.words = ask_peer(request_.state);
    request_.parallel = host::parallel_for;
    request_.progress = screen.progress_bar("Checking");
    request_.pause = [](Duration pause) { std::this_thread::sleep_for(pause); };
    request_.on_flaws = std::bind_front(tell_peer_of_flaws, request_.state);
    host::PosixFileSystem disk;
    const auto verdicts = verify::verify(disk, request_);
    if (!verdicts && verdicts.error().kind == Error::Kind::not_found && disk.stat(request_.state)) {
      screen.warn(verdicts.error().message);  // a machine that has received nothing is incomplete, and not misused
      return Exit::incomplete;
    }
    if (!verdicts) return tl::unexpected(verdicts.error());
    for (const verify::Verdict& verdict : *verdicts) show(screen, verdict);
    return std::ranges::all_of(*verdicts, &verify::Verdict::passes) ? Exit::done : Exit::incomplete;
  }

 private:
  verify::VerifyRequest request_;
  std::string fleet_path_;
  bool json_ = false;
};

}  // namespace

std::unique_ptr<Command> verify_command() { return std::make_unique<Verify>(); }

}  // namespace kestrel::cli
