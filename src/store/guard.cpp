#include "store/guard.hpp"

#include <algorithm>

#include "store/proof.hpp"
#include "store/stoppers.hpp"

namespace kestrel::store {
namespace {

constexpr Duration kLookEvery = 1ms;
constexpr std::size_t kLooksAtOnce = 400;  // the pause between looks grows with each so many files

}  // namespace

Result<Guard> Guard::raise(disk::FileSystem& disk, std::span<const Database> databases, Duration patience) {
  Guard guard;
  std::vector<disk::File*> files;
  for (const Database& database : databases) {
    auto file = disk.open(database.path, disk::Access::read);
    if (file) {
      files.push_back(guard.files_.emplace_back(std::move(*file)).get());
      guard.barred_.push_back(database);
    } else if (file.error().kind == Error::Kind::denied) {
      guard.unreadable_.push_back(database);
    } else if (!means_absent(file.error())) {
      return tl::unexpected(file.error());
    }
  }
  if (!files.empty()) guard.barrier_ = files.front()->bar_writers(files, patience);
  return guard;
}

std::vector<Database> Guard::with(disk::Writers writers) const {
  std::vector<Database> found = writers == disk::Writers::unknown ? unreadable_ : std::vector<Database>{};
  for (std::size_t at = 0; at < barred_.size(); ++at) {
    if (barrier_->found(at) == writers) found.push_back(barred_[at]);
  }
  return found;
}

std::set<std::string> Guard::held() const {
  std::set<std::string> paths;
  for (std::size_t at = 0; at < barred_.size(); ++at) {
    if (barrier_->holds(at)) paths.insert(barred_[at].path);
  }
  return paths;
}

const Database* Guard::challenged(Duration time, const std::set<std::string>& ignored) {
  const auto matters = [&](const Database& database) { return !ignored.contains(database.path); };
  if (std::ranges::none_of(barred_, matters)) return nullptr;
  const Duration pause = kLookEvery * static_cast<int>(1 + barred_.size() / kLooksAtOnce);
  for (;; time -= pause) {
    for (std::size_t at = 0; at < barred_.size(); ++at) {
      if (matters(barred_[at]) && barrier_->challenged(at)) return &barred_[at];
    }
    if (time <= 0s) return nullptr;
    barrier_->keep_up(pause);
  }
}

std::vector<Database> Guard::all_challenged() {
  std::vector<Database> found;
  for (std::size_t at = 0; at < barred_.size(); ++at) {
    if (barrier_->challenged(at)) found.push_back(barred_[at]);
  }
  return found;
}

bool Guard::gave_way() {
  for (std::size_t at = 0; at < barred_.size(); ++at) {
    if (barrier_->gave_way(at)) return true;
  }
  return false;
}

const Database* Guard::reader_to_come(const std::set<std::string>& paths, Duration time) {
  std::vector<std::size_t> files;
  for (std::size_t at = 0; at < barred_.size(); ++at) {
    if (paths.contains(barred_[at].path)) files.push_back(at);
  }
  for (Duration pause = kLookEvery; !files.empty(); time -= pause, pause *= 2) {
    files = barrier_->with_new_readers(files);
    if (files.empty()) break;
    if (time <= 0s) return &barred_[files.front()];
    barrier_->keep_up(pause);
  }
  return nullptr;
}

void Guard::insure(const Guard& other, const std::function<std::string(const Database&)>& path_of,
                   const std::set<std::string>& logged, const disk::Heir::Will& first) {
  struct Lease {
    disk::Barrier* barrier;
    std::size_t at;
    std::string path;
    bool logged;
  };
  std::vector<disk::File*> files;
  std::vector<Lease> leases;
  for (const Guard* guard : std::array<const Guard*, 2>{this, &other}) {
    for (std::size_t at = 0; at < guard->barred_.size(); ++at) {
      if (!guard->barrier_->holds(at)) continue;
      const Database& database = guard->barred_[at];
      files.push_back(guard->files_[at].get());
      leases.push_back({guard->barrier_.get(), at, guard == this ? database.path : path_of(database),
                        logged.contains(database.path)});
    }
  }
  if (files.empty()) return;
  heir_ = files.front()->appoint_heir(files, [&](disk::FileSystem& disk) {
    if (first) first(disk);
    for (std::size_t file = 0; file < files.size(); ++file) {
      Lease& lease = leases[file];
      // Only once, since by the next call the reader may be a peer that has been started again.
      const bool looks = std::exchange(lease.logged, false);
      const Result<disk::Stat> found = files[file]->stat(), named = disk.stat(lease.path);
      if (found && named && found->inode == named->inode) continue;
      if (lease.barrier->challenged(lease.at) ||
          (looks && named && !lease.barrier->with_new_readers({lease.at}).empty()))
        std::ignore = force_stoppers(disk, lease.path);
    }
  });
}

void Guard::keep_up(Duration time) {
  if (barrier_) barrier_->keep_up(time);
}

void Guard::drop() {
  heir_.reset();
  barrier_.reset();
  barred_.clear();
  files_.clear();
}

}  // namespace kestrel::store
