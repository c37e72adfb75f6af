#include "store/claim.hpp"

#include "bundle/names.hpp"
#include "store/installing/renewal.hpp"
#include "store/records/former_drives.hpp"
#include "store/records/ledger.hpp"
#include "store/records/links_folders.hpp"
#include "store/records/paths.hpp"
#include "store/records/pointer.hpp"
#include "store/records/records.hpp"
#include "store/records/state_folder.hpp"
#include "store/records/trust_files.hpp"
#include "store/records/used_seeds.hpp"

namespace kestrel::store {
namespace {

// Whoever can read a file can lock it, so nobody else may.
Result<std::unique_ptr<disk::File>> lock(disk::FileSystem& disk, const std::string& folder, disk::Access access,
                                         std::string_view role) {
  auto opened = disk.open_beneath(folder, records::paths::lock(""), disk::Access::write);
  if (!opened && opened.error().kind == Error::Kind::not_found && access == disk::Access::create) {
    opened = disk.open_beneath(folder, records::paths::lock(""), disk::Access::create_private);
    if (!opened && opened.error().kind == Error::Kind::exists) return lock(disk, folder, disk::Access::write, role);
  }
  auto file = KESTREL_TRY(std::move(opened));
  if (const auto found = file->stat(); found && (found->mode & 0077) != 0) {
    std::ignore = file->set_mode(found->mode & 0700);
  }
  const Status locked = file->lock();
  if (locked) return file;
  if (locked.error().kind != Error::Kind::busy) return tl::unexpected(locked.error());
  return failure(Error::Kind::busy,
                 "another peer is running with the same {} folder, and has locked {}: stop it, or use another", role,
                 bundle::shown(records::paths::lock(folder)));
}

// Anybody may read this one, and so hold its lock. The caller has the state folder, so that is no peer.
Result<std::unique_ptr<disk::File>> open_sign_of_life(disk::FileSystem& disk, const std::string& state) {
  auto file = KESTREL_TRY(disk.open(records::paths::running(state), disk::Access::create));
  if (file->lock() || !disk.remove(records::paths::running(state))) return file;
  return disk.open(records::paths::running(state), disk::Access::create);
}

// Resolves a path whose last parts may not exist yet.
Result<std::string> resolve_new(disk::FileSystem& disk, std::string path) {
  while (path.size() > 1 && path.back() == '/') path.pop_back();
  auto resolved = disk.resolve(path);
  const std::string parent = disk::parent_of(path), name = disk::name_of(path);
  if (resolved || resolved.error().kind != Error::Kind::not_found || parent == path) return resolved;
  const std::string folder = KESTREL_TRY(resolve_new(disk, parent));
  if (name == "..") return disk::parent_of(folder);
  return name == "." ? folder : disk::join(folder, name);
}

// If the output folder cannot be asked: what the last start found out, or else what is known without it.
std::optional<DriveRecord> recall_hung_drive(disk::FileSystem& disk, const Config& config) {
  auto record = config.hung_out ? DriveRecord::read(disk, config.state) : std::nullopt;
  return record && record->given_out == config.out ? record : config.hung_out;
}

Status resolve_paths(disk::FileSystem& disk, Config& config, const std::optional<DriveRecord>& known) {
  config.state = KESTREL_TRY(resolve_new(disk, config.state));
  config.out = known ? known->out : KESTREL_TRY(resolve_new(disk, config.out));
  if (!config.links.empty()) {
    config.links = KESTREL_TRY(resolve_new(disk, config.links));
  } else {
    const bool is_peer = config.only_name.empty() && !config.visits;
    config.links = is_peer ? records::default_links(config.state) : records::read_last_links(disk, config.state);
  }
  for (std::string& seed : config.seed_from) seed = KESTREL_TRY(disk.resolve(seed));
  std::ranges::copy(config.hung_seeds, std::back_inserter(config.seed_from));
  for (const std::string& seed : config.seed_from) {
    if (records::paths::within(config.state, seed) || records::paths::within(config.out, seed)) {
      return failure(Error::Kind::bad_input,
                     "the state and output folders must lie outside the seed {}, which is never changed",
                     bundle::shown(seed));
    }
  }
  return {};
}

void note_seeds(disk::FileSystem& disk, const Config& config) {
  std::ignore = records::note_given_seeds(disk, config.state, config.seed_from, config.hung_seeds);
  for (const SealedSeed& seed : config.sealed_seeds)
    std::ignore = records::note_used_seed(disk, config.state, seed.name, seed.copy.top, seed.number);
}

Result<std::unique_ptr<disk::File>> take_out(disk::FileSystem& disk, const std::string& out) {
  // If the workshop were closed only later, and by a user outside that group, it would stop passing the group on.
  constexpr std::uint32_t kSetGroupId = 02000;
  const bool passes_group_on = (disk.stat(out).value_or(disk::Stat{}).mode & kSetGroupId) != 0;
  KESTREL_TRY(disk::make_own_folder(disk, out, records::paths::workshop(out), passes_group_on));
  return lock(disk, records::paths::workshop(out), disk::Access::create, "output");
}

// Whether a peer of this user's has run on both folders. It then waits for an output folder that has become read-only.
bool has_used(disk::FileSystem& disk, const Config& config) {
  const auto found = disk.stat(records::paths::lock(records::paths::workshop(config.out)));
  return found && found->owner == disk.user().id && records::peer_has_run(disk, config.state);
}

// Every call in the folder fails with this error, which must not pass for the fault of one file.
Result<std::unique_ptr<disk::File>> as_outage(Result<std::unique_ptr<disk::File>> taken) {
  if (!taken && taken.error().kind == Error::Kind::denied) taken.error().kind = Error::Kind::io;
  return taken;
}

// Its path could not be resolved at the start. If it leads elsewhere, neither its drive nor its neighbours are known.
Result<std::unique_ptr<disk::File>> take_unseen_out(disk::FileSystem& disk, const std::string& out) {
  const std::string resolved = KESTREL_TRY(resolve_new(disk, out));
  if (resolved == out) return take_out(disk, out);
  return failure(Error::Kind::io, "{} answers again, and leads to {}. Start the peer again", bundle::shown(out),
                 bundle::shown(resolved));
}

// Making or removing a version's folder is not one step. One without a ledger may also be a publication that is under
// way, but not for a day. One that has its label stays, to tell of the damage.
void remove_abandoned_folders(disk::FileSystem& disk, const std::string& state, std::int64_t now_ns) {
  constexpr std::int64_t kAbandonedAfterNs = std::chrono::nanoseconds(24h).count();
  for (const disk::Entry& entry : disk.list(records::paths::versions(state)).value_or(std::vector<disk::Entry>{})) {
    const std::string folder = disk::join(records::paths::versions(state), entry.name);
    const auto found = disk.stat(folder);
    if (!found || entry.name.size() != 2 * sizeof(VersionId) || found->modified_ns > now_ns - kAbandonedAfterNs)
      continue;
    const auto names = disk.list(folder);
    const auto counts = [](const disk::Entry& it) {
      return it.name == records::paths::ledger("") || it.name.find(records::paths::kLabelMark) != std::string::npos;
    };
    if (names && std::ranges::none_of(*names, counts)) std::ignore = disk::remove_tree(disk, folder);
  }
}

// An earlier release kept the records of past versions apart. Only those that tell of another output folder still
// count.
void forget_past(disk::FileSystem& disk, const Config& config) {
  const std::string past = disk::join(config.state, "past");
  const auto entries_of = [&](const std::string& it) { return disk.list(it).value_or(std::vector<disk::Entry>{}); };
  for (const disk::Entry& bundle : entries_of(past)) {
    const std::string records = disk::join(past, bundle.name);
    for (const disk::Entry& version : entries_of(records::paths::versions(records))) {
      const auto ledger = records::read_saved_ledger(disk, records, version.name, records::Unreadable::skip);
      if (!ledger || !ledger->in_out() || ledger->path == records::paths::installed(config.out, ledger->head)) continue;
      std::ignore = disk.rename_to_free(records::paths::version(records, ledger->head.id()),
                                        records::paths::version(config.state, ledger->head.id()));
    }
  }
  if (disk.stat(past) && disk.sync_folder(records::paths::versions(config.state)))
    std::ignore = disk::remove_tree(disk, past);
}

Result<crypto::Secret> load_identity(disk::FileSystem& disk, const Config& config) {
  const std::string path = records::paths::identity(config.state);
  const auto [identity, sound] = KESTREL_TRY(records::read_identity(disk, config.state));
  if (identity && sound && records::has_latest_format(disk, path)) return *identity;
  const Status saved = records::save_identity(disk, config.state, identity.value_or(config.fresh_identity));
  // A peer that joined under an identity which it then lost would be two machines to the fleet.
  if (!saved && !identity) return tl::unexpected(saved.error());
  return identity.value_or(config.fresh_identity);
}

}  // namespace

Result<Claim> Claim::take(disk::FileSystem& disk, Config& config) {
  const std::string given_out = config.out;
  const auto hung = recall_hung_drive(disk, config);
  KESTREL_TRY(resolve_paths(disk, config, hung));
  KESTREL_TRY(records::check_state_format(disk, config.state));
  Claim claim;
  auto existing = lock(disk, config.state, disk::Access::write, "state");
  if (existing || existing.error().kind != Error::Kind::not_found) claim.state_lock_ = KESTREL_TRY(std::move(existing));

  const auto missing = hung ? hung : DriveRecord::find_missing(disk, config.state, given_out, config.out);
  auto drive = missing ? missing : DriveRecord::find(disk, given_out, config.out);
  const std::optional<DriveRecord> last =
      config.only_name.empty() ? std::nullopt : DriveRecord::read(disk, config.state);
  if (drive && last && last->out == drive->out) drive->given_out = last->given_out;  // as the peer spells it
  if (drive) config.out = drive->out;
  claim.drive_ = std::make_unique<Drive>(
      disk, config.state, drive.value_or(DriveRecord{given_out, config.out, ""}),
      [&disk, out = config.out, links = config.links, unseen = hung.has_value(), is_first = true]() mutable {
        auto taken = as_outage(unseen ? take_unseen_out(disk, out) : take_out(disk, out));
        if (taken) std::ignore = records::restore_pointers(disk, out, links);  // before any job can switch one
        if (taken && std::exchange(is_first, false)) restore_links(disk, out);
        return taken;
      });
  if (const Status attached = missing ? Status{} : claim.drive_->attach(); !attached) {
    const bool waits = attached.error().kind == Error::Kind::io && config.only_name.empty() && has_used(disk, config);
    if (!waits) return tl::unexpected(attached.error());
  }
  KESTREL_TRY(disk::make_own_folder(disk, config.state, records::paths::versions(config.state)));
  if (!claim.state_lock_) claim.state_lock_ = KESTREL_TRY(lock(disk, config.state, disk::Access::create, "state"));
  claim.running_ = KESTREL_TRY(open_sign_of_life(disk, config.state));
  std::ignore = claim.running_->set_mode(0644 & ~disk.creation_mask());  // which tells root's commands the peer's umask
  if (const auto started = claim.running_->stat()) remove_abandoned_folders(disk, config.state, started->changed_ns);
  claim.show_running();
  forget_past(disk, config);
  // An import must leave none, or each clone of a disk that it has loaded would be the same peer.
  if (config.only_name.empty()) claim.identity_ = KESTREL_TRY(load_identity(disk, config));
  if (config.only_name.empty() && !config.visits) {
    std::ignore = records::note_last_links(disk, config.state, config.links);
    note_seeds(disk, config);
  }
  claim.drive_->note_identity();
  // A drive that has the state folder too takes this record with it.
  const bool apart = drive && !drive->mount_point.empty() && !records::paths::within(config.state, drive->mount_point);
  records::FormerDrives drives(disk, config.state);
  // An import may have another output folder than the peer, whose drive must not be forgotten.
  if (last && last->out != config.out) {
    if (apart && !missing)
      KESTREL_TRY(drives.add(config.out, drive->mount_point, drives.identify(config.out, drive->mount_point, 0)));
    return claim;
  }
  // A full disk must not keep a peer from serving.
  std::ignore = DriveRecord::save(disk, config.state, apart ? drive : std::nullopt, /*answers=*/!hung);
  if (apart) claim.drive_->keep_recorded();
  std::ignore = drives.add_unrecorded(config.out);
  if (config.seed_guard) claim.drive_->doubt_former_drives(config.seed_guard);
  return claim;
}

bool Claim::waits_for_out(disk::FileSystem& disk, const Config& config) {
  const Result<std::string> out = resolve_new(disk, config.out);
  return has_used(disk, config) || (out && DriveRecord::find_missing(disk, config.state, config.out, *out));
}

void Claim::show_running() { shown_ = shown_ || running_->lock(); }

}  // namespace kestrel::store
