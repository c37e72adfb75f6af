#include "app/cli/commands.hpp"
#include "app/cli/fleet_file.hpp"
#include "app/cli/screen.hpp"
#include "app/cli/secret_files.hpp"
#include "app/cli/values.hpp"
#include "app/host/clock.hpp"
#include "app/host/posix_file_system.hpp"
#include "app/host/system.hpp"
#include "core/disk/files.hpp"

namespace kestrel::cli {
namespace {

class Init final : public Command {
 public:
  Init() : Command("init", "Create a fleet: a publisher's key, and the fleet.toml that every machine needs") {}

  void describe(Options& options) override {
    options.path("DIR", "DIR", folder_, "Where to write publisher.key, recovery.key and fleet.toml").required = true;
    options.list("peer", "HOST:PORT", contacts_, parse_contact,
                 "A first contact to put in fleet.toml. May be repeated");
    options.json(json_);
  }

  Result<Exit> run() override {
    const std::string key_path = disk::join(folder_, "publisher.key"), fleet_path = disk::join(folder_, "fleet.toml");
    const std::string recovery_path = disk::join(folder_, "recovery.key");
    for (const std::string& path : {key_path, fleet_path, recovery_path}) {
      if (disk_.stat(path)) {
        return failure(Error::Kind::exists, "{} already exists, and init never overwrites. Choose another folder",
                       path);
      }
    }
    const crypto::Secret key = host::random_secret();
    const RecoveryKey recovery = RecoveryKey::make(key);
    const Fleet fleet{
        crypto::public_key(key), host::random_secret(), contacts_, crypto::public_key(recovery.key), {}, {},
        host::calendar_seconds()};

    KESTREL_TRY(disk::make_folders(disk_, folder_));
    NewSecretFiles files;
    KESTREL_TRY(files.create(key_path, publisher_key_text(key, fleet)));
    KESTREL_TRY(files.create(recovery_path, recovery.text(fleet)));
    KESTREL_TRY(files.create(fleet_path, fleet.text()));
    files.keep();

    Screen screen(json_);
    screen.result({{"event", "initialised"},
                   {"fingerprint", fleet.fingerprint()},
                   {"key", key_path},
                   {"fleet", fleet_path},
                   {"recovery", recovery_path}},
                  fmt::format("Created fleet {}.", fleet.fingerprint()));
    screen.say(fmt::format("  {} signs bundles: keep it here, and keep a backup.", key_path));
    screen.say(fmt::format("  {} replaces a stolen key: move it off this machine, to a safe place.", recovery_path));
    screen.say(fmt::format("  {} lets a machine join: install it on each one, this one too, and start their peers.",
                           fleet_path));
    screen.say(fmt::format("Next: kestrel publish PATH --name NAME --fleet {}", fleet_path));
    return Exit::done;
  }

 private:
  host::PosixFileSystem disk_;
  std::string folder_;
  std::vector<host::HostPort> contacts_;
  bool json_ = false;
};

}  // namespace

std::unique_ptr<Command> init_command() { return std::make_unique<Init>(); }

}  // namespace kestrel::cli
