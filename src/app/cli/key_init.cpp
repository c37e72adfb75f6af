#include "app/cli/commands.hpp"
#include "app/cli/deciding.hpp"

namespace kestrel::cli {
namespace {

class KeyInit final : public Command {
 public:
  KeyInit() : Command("key init", "Make the recovery key for a fleet that an earlier release created") {}

  void describe(Options& options) override {
    options.path("FILE", "FILE", path_, "Where to write it (default: recovery.key beside fleet.toml)");
    deciding_.describe(options);
  }

  Result<Exit> run() override {
    KESTREL_TRY(deciding_.hear_fleet());
    if (deciding_.records().recovery())
      return failure(Error::Kind::exists, "this fleet has a recovery key already, and can never have another");
    if (path_.empty()) path_ = deciding_.beside_fleet_file("recovery.key");
    const RecoveryKey recovery = RecoveryKey::make(deciding_.key());
    KESTREL_TRY(deciding_.create_key_file(path_, recovery.text(deciding_.fleet())));
    deciding_.use_recovery_key(recovery);
    KESTREL_TRY(deciding_.decide({}));
    deciding_.screen().say(fmt::format("{} {}, which replaces a stolen key: move it off this machine, to a safe place.",
                                       deciding_.dry_run() ? "Would write" : "Wrote", path_));
    return deciding_.report("key_initialised", {{"recovery", path_}});
  }

 private:
  Deciding deciding_{Deciding::Signer::publisher};
  std::string path_;
};

}  // namespace

std::unique_ptr<Command> key_init_command() { return std::make_unique<KeyInit>(); }

}  // namespace kestrel::cli
