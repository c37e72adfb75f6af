#include "store/publish/rollback.hpp"

#include <fmt/format.h>

#include "app/cli/commands.hpp"
#include "app/cli/signing.hpp"
#include "app/cli/text.hpp"

namespace kestrel::cli {
namespace {

class Rollback final : public Command {
 public:
  Rollback() : Command("rollback", "Sign a bundle's previous content as its next version") {}

  void describe(Options& options) override {
    options.value("NAME", "NAME", signing_.request.name, parse_text, "The bundle's name").required = true;
    signing_.describe_priority(options, "one more than the last version's");
    signing_.describe(options);
  }

  Result<Exit> run() override {
    KESTREL_TRY(signing_.read_keys());
    KESTREL_TRY(signing_.enter_state());
    KESTREL_TRY(signing_.uphold_revocations());
    Screen screen(signing_.json);
    signing_.show_progress(screen);
    signing_.request.snapshot = true;
    Exit exit = Exit::done;
    KESTREL_TRY(publish::roll_back(signing_.disk, signing_.request, [&](const publish::RolledBack& done) {
      exit = report(screen, done);
      return exit == Exit::done && host::output_status();
    }));
    return exit;
  }

 private:
  Exit report(Screen& screen, const publish::RolledBack& done) {
    const bundle::Head& head = done.published.head;
    return signing_.report(
        screen, "published", done.published,
        {{"content_hash", content_hash(head)}, {"total_bytes", head.total_bytes}, {"content_of", done.content_of}},
        {fmt::format("{} {}, with the content of v{}.", signing_.request.dry_run ? "Would publish" : "Published",
                     version_text(head), done.content_of),
         fmt::format("Content hash: {}", content_hash(head))});
  }

  Signing signing_;
};

}  // namespace

std::unique_ptr<Command> rollback_command() { return std::make_unique<Rollback>(); }

}  // namespace kestrel::cli
