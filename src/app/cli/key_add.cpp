#include "app/cli/commands.hpp"
#include "app/cli/deciding.hpp"
#include "app/cli/text.hpp"

namespace kestrel::cli {
namespace {

class KeyAdd final : public Command {
 public:
  KeyAdd() : Command("key add", "Make a key for another publisher") {}

  void describe(Options& options) override {
    options.path("FILE", "FILE", path_, "Where to write the new key").required = true;
    deciding_.describe(options);
  }

  Result<Exit> run() override {
    KESTREL_TRY(deciding_.hear_fleet());
    const crypto::Secret key = host::random_secret();
    const crypto::PublicKey id = crypto::public_key(key);
    KESTREL_TRY(deciding_.create_key_file(path_, publisher_key_text(key, deciding_.fleet())));
    KESTREL_TRY(deciding_.decide({.publisher = id}));
    deciding_.screen().say(fmt::format("{} the key {}. With --key {} it can publish, revoke and admit.",
                                       deciding_.dry_run() ? "Would add" : "Added", short_key(id), path_));
    return deciding_.report("key_added", {{"id", to_hex(id)}, {"key", path_}});
  }

 private:
  Deciding deciding_{Deciding::Signer::recovery};
  std::string path_;
};

}  // namespace

std::unique_ptr<Command> key_add_command() { return std::make_unique<KeyAdd>(); }

}  // namespace kestrel::cli
