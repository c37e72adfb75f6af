#include "app/cli/places.hpp"

#include "app/cli/state_drive.hpp"
#include "app/host/access.hpp"
#include "app/host/system.hpp"
#include "core/disk/files.hpp"
#include "store/records/paths.hpp"

namespace kestrel::cli {
namespace {

constexpr const char* kServiceHome = "/var/lib/kestrel";

std::string xdg_folder(const char* variable, const char* in_home) {
  const std::string set = host::environment(variable);
  return (set.starts_with('/') ? set : host::environment("HOME") + in_home) + "/kestrel";
}

std::string nearest_existing(disk::FileSystem& disk, std::string path) {
  while (!disk.stat(path) && path != disk::parent_of(path)) path = disk::parent_of(path);
  return path;
}

// Or one of its hooks, or a command that is run as its user.
bool is_service() {
  return host::environment("HOME") == kServiceHome || host::environment("STATE_DIRECTORY") == kServiceHome;
}

bool belongs_to_service(disk::FileSystem& disk, const std::string& folder) {
  const auto found = disk.stat(disk::join(folder, ".")), home = disk.stat(disk::join(kServiceHome, "."));
  return found && home && found->owner == home->owner;
}

// This user's first. Root acts for the service too, and for whoever called sudo.
std::vector<std::string> caches_of_peers() {
  std::vector<std::string> caches{default_places().cache};
  if (!host::is_administrator()) return caches;
  for (const std::string& home : {std::string(kServiceHome), host::home_of(host::environment("SUDO_USER"))}) {
    if (!home.empty()) caches.push_back(disk::join(home, ".cache/kestrel"));
  }
  return caches;
}

}  // namespace

Places default_places() {
  const std::string cache = xdg_folder("XDG_CACHE_HOME", "/.cache");
  const std::string own_state = xdg_folder("XDG_STATE_HOME", "/.local/state"), traces = own_state + "-used";
  if (host::is_administrator() || is_service()) {
    const std::string credentials = host::is_administrator() ? "" : host::environment("CREDENTIALS_DIRECTORY");
    return {"/etc/kestrel/kestrel.toml",
            disk::join(credentials.empty() ? "/etc/kestrel" : credentials, "fleet.toml"),
            disk::join(kServiceHome, "state"),
            disk::join(kServiceHome, "bundles"),
            cache,
            traces};
  }
  const std::string settings = xdg_folder("XDG_CONFIG_HOME", "/.config");
  return {settings + "/kestrel.toml",
          settings + "/fleet.toml",
          own_state,
          xdg_folder("XDG_DATA_HOME", "/.local/share"),
          cache,
          traces};
}

Status check_writable(disk::FileSystem& disk, const std::string& folder, std::string_view option) {
  const std::string nearest = nearest_existing(disk, folder);
  const Result<disk::Stat> found = disk.stat(disk::join(nearest, "."));
  if (found && host::can_write_in(nearest)) return {};
  const bool denied = found || found.error().kind == Error::Kind::denied;
  return failure(Error::Kind::denied, "cannot write to {}: {} is {}. Fix that, or choose another folder with {}",
                 folder, nearest == folder ? "it" : nearest, denied ? "read-only for this user" : "not a folder",
                 option);
}

Status check_state_is_mounted(disk::FileSystem& disk, const std::string& state) {
  return check_state_drive(disk, state, caches_of_peers());
}

Status enter_state(disk::FileSystem& disk, const std::string& state, bool for_peer) {
  KESTREL_TRY(check_state_is_mounted(disk, state));
  note_state_drive(disk, state, default_places().cache);
  // A new folder is root's own, unless it is made in one of the service's.
  const bool inherited = disk.stat(state) || belongs_to_service(disk, nearest_existing(disk, state));
  if (host::is_administrator() && inherited) {
    KESTREL_TRY(host::become_owner_of(nearest_existing(disk, state)));
    // sudo keeps its caller's umask, and the peer would take the modes that this gives for the owner's wish.
    const auto running = disk.stat(records::paths::running(state));
    if (!host::is_administrator() || (running && for_peer)) {
      const std::uint32_t closed = running ? ~running->mode & 0044 : 0;
      host::set_creation_mask(0022 | closed | closed >> 2);
    }
  }
  return check_writable(disk, state, "--state");
}

}  // namespace kestrel::cli
