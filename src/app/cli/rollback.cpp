#include "store/publish/rollback.hpp"

#include <fmt/format.h>

#include "app/cli/audience_options.hpp"
#include "app/cli/commands.hpp"
#include "app/cli/signing.hpp"
#include "app/cli/text.hpp"

namespace kestrel::cli {
namespace {

// As `status` shows it, or without the letter.
Result<std::uint64_t> parse_version(std::string_view text) {
  return parse_version_number(text.starts_with('v') || text.starts_with('V') ? text.substr(1) : text);
}

class Rollback final : public Command {
 public:
  Rollback() : Command("rollback", "Sign an earlier version's files as a bundle's next version") {}

  void describe(Options& options) override {
    options.value("NAME", "NAME", signing_.request.name, parse_text, "The bundle's name").required = true;
    options.value("VERSION", "VERSION", version_, parse_version,
                  "The version to go back to (default: the one before the last change, which needs a peer that is in "
                  "touch with the fleet)");
    describe_to(options, signing_.request.audience);
    signing_.describe_priority(options, "one more than the last version's");
    signing_.describe(options);
  }

  Result<Exit> run() override {
    if (!version_ && !signing_.request.audience.empty())
      return failure(Error::Kind::bad_input,
                     "--to needs a VERSION. Without one, the machines that got the last change go back");
    KESTREL_TRY(signing_.read_keys());
    KESTREL_TRY(signing_.enter_state());
    KESTREL_TRY(signing_.prepare_for_files());
    Screen screen(signing_.json);
    signing_.show_progress(screen);
    signing_.request.snapshot = true;
    Result<Exit> exit = Exit::done;
    KESTREL_TRY(publish::roll_back(signing_.disk, signing_.request, version_, [&](const publish::RolledBack& done) {
      exit = report(screen, done);
      return exit == Exit::done && host::output_status();
    }));
    return exit;
  }

 private:
  Result<Exit> report(Screen& screen, const publish::RolledBack& done) {
    const bundle::Head& head = done.published.head;
    std::vector<std::string> sentences{
        done.published.unchanged
            ? fmt::format("Nothing more is needed: {} has the content of v{}.", version_text(head), done.content_of)
            : fmt::format("{} {}, with the content of v{}.", signing_.request.dry_run ? "Would publish" : "Published",
                          version_text(head), done.content_of),
        fmt::format("Content hash: {}", content_hash(head))};
    KESTREL_TRY(signing_.uphold_priority(head, sentences));
    return signing_.report(
        screen, "published", done.published,
        {{"content_hash", content_hash(head)}, {"total_bytes", head.total_bytes}, {"content_of", done.content_of}},
        sentences);
  }

  Signing signing_;
  std::optional<std::uint64_t> version_;
};

}  // namespace

std::unique_ptr<Command> rollback_command() { return std::make_unique<Rollback>(); }

}  // namespace kestrel::cli
