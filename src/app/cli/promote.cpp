#include "store/publish/promote.hpp"

#include <fmt/format.h>

#include "app/cli/commands.hpp"
#include "app/cli/signing.hpp"
#include "app/cli/text.hpp"

namespace kestrel::cli {
namespace {

class Promote final : public Command {
 public:
  Promote() : Command("promote", "Send a version that was published with --to to every other machine") {}

  void describe(Options& options) override {
    options.value("NAME", "NAME", signing_.request.name, parse_text, "The bundle's name").required = true;
    signing_.describe_priority(options, "that of the version");
    signing_.describe(options);
    std::ranges::find(options.all(), "number", &Option::name)->help = "Fail unless this is the newest version's number";
  }

  Result<Exit> run() override {
    KESTREL_TRY(signing_.read_keys());
    KESTREL_TRY(signing_.enter_state());
    KESTREL_TRY(signing_.prepare_for_files());
    const publish::Published done = KESTREL_TRY(publish::promote(signing_.disk, signing_.request));
    const bundle::Head& head = done.head;
    Screen screen(signing_.json);
    if (!done.patch.problem.empty()) screen.warn("it goes without its patch: " + done.patch.problem);
    std::vector<std::string> sentences{
        done.unchanged ? fmt::format("Nothing has changed: {} is for every machine already.", version_text(head))
                       : fmt::format("{} {} to every machine.", signing_.request.dry_run ? "Would promote" : "Promoted",
                                     version_text(head)),
        fmt::format("Content hash: {}", content_hash(head))};
    KESTREL_TRY(signing_.uphold_priority(head, sentences));
    return signing_.report(screen, "published", done,
                           {{"content_hash", content_hash(head)}, {"total_bytes", head.total_bytes}}, sentences);
  }

 private:
  Signing signing_;
};

}  // namespace

std::unique_ptr<Command> promote_command() { return std::make_unique<Promote>(); }

}  // namespace kestrel::cli
