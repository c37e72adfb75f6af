#include "cli/commands.hpp"
#include "cli/fleet_file.hpp"
#include "cli/screen.hpp"
#include "cli/values.hpp"
#include "disk/files.hpp"
#include "host/posix_file_system.hpp"
#include "host/system.hpp"

namespace kestrel::cli {
namespace {

class Init final : public Command {
 public:
  Init() : Command("init", "Create a fleet: a publisher's key, and the fleet.toml that every machine needs") {}

  void describe(Options& options) override {
    options.path("DIR", "DIR", folder_, "Where to write publisher.key and fleet.toml").required = true;
    options.list("peer", "HOST:PORT", contacts_, parse_contact,
                 "A first contact to put in fleet.toml. May be repeated");
    options.json(json_);
  }

  Result<Exit> run() override {
    const std::string key_path = disk::join(folder_, "publisher.key"), fleet_path = disk::join(folder_, "fleet.toml");
    for (const std::string& path : {key_path, fleet_path}) {
      if (disk_.stat(path)) {
        return failure(Error::Kind::exists, "{} already exists, and init never overwrites. Choose another folder",
                       path);
      }
    }
    const crypto::Secret key = host::random_secret();
    const Fleet fleet{crypto::public_key(key), host::random_secret(), contacts_};

    KESTREL_TRY(disk::make_folders(disk_, folder_));
    Status written = create(key_path, publisher_key_text(key));
    if (written) written = create(fleet_path, fleet.text());
    if (written) written = disk_.sync_folder(folder_);
    if (!written) {
      for (const std::string& path : created_) std::ignore = disk_.remove(path);
      return tl::unexpected(written.error());
    }

    Screen screen(json_);
    screen.result(
        {{"event", "initialised"}, {"fingerprint", fleet.fingerprint()}, {"key", key_path}, {"fleet", fleet_path}},
        fmt::format("Created fleet {}.", fleet.fingerprint()));
    screen.say(fmt::format("  {} signs bundles: keep it here, and keep a backup.", key_path));
    screen.say(fmt::format("  {} lets a machine join: copy it to each one.", fleet_path));
    screen.say(fmt::format("Next: kestrel publish PATH --name NAME --fleet {}", fleet_path));
    return Exit::done;
  }

 private:
  Status create(const std::string& path, const std::string& text) {
    const auto file = KESTREL_TRY(disk_.open(path, disk::Access::create_private));
    created_.push_back(path);
    if ((KESTREL_TRY(file->stat()).mode & 0077) != 0) {
      return failure(Error::Kind::bad_input,
                     "other users could read {}, since its file system keeps no modes. Choose a folder on another one",
                     path);
    }
    KESTREL_TRY(file->write(0, as_bytes(text)));
    return file->sync();
  }

  host::PosixFileSystem disk_;
  std::string folder_;
  std::vector<host::HostPort> contacts_;
  bool json_ = false;
  std::vector<std::string> created_;
};

}  // namespace

std::unique_ptr<Command> init_command() { return std::make_unique<Init>(); }

}  // namespace kestrel::cli
