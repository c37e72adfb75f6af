#include <fmt/format.h>

#include "app/cli/commands.hpp"
#include "app/cli/signing.hpp"
#include "app/host/stocked_file_system.hpp"

namespace kestrel::cli {
namespace {

class Withdraw final : public Command {
 public:
  Withdraw() : Command("withdraw", "End a bundle: every machine removes it") {}

  void describe(Options& options) override {
    options.value("NAME", "NAME", signing_.request.name, parse_text, "The bundle's name").required = true;
    signing_.describe(options);
  }

  Result<Exit> run() override {
    KESTREL_TRY(signing_.read_keys());
    KESTREL_TRY(signing_.enter_state());
    Result<publish::Published> tried = publish::withdraw(signing_.disk, signing_.request);
    if (!tried && tried.error().kind == Error::Kind::no_space) {
      host::StockedFileSystem stocked(signing_.stock_path());
      tried = publish::withdraw(stocked, signing_.request);
    }
    const publish::Published done = KESTREL_TRY(std::move(tried));
    std::string_view verb = signing_.request.dry_run ? "Would withdraw" : "Withdrew";
    if (done.unchanged) verb = "Already withdrew";
    Screen screen(signing_.json);
    return signing_.report(screen, "withdrawn", done, {},
                           {fmt::format("{} {}, as version {}. Every machine removes it when it hears of that.", verb,
                                        done.head.name, done.head.number)});
  }

 private:
  Signing signing_;
};

}  // namespace

std::unique_ptr<Command> withdraw_command() { return std::make_unique<Withdraw>(); }

}  // namespace kestrel::cli
