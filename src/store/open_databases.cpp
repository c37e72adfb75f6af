#include "store/open_databases.hpp"

#include <mutex>

#include "bundle/names.hpp"
#include "disk/database_log.hpp"
#include "disk/files.hpp"
#include "store/dates.hpp"
#include "store/in_use.hpp"
#include "store/proof.hpp"
#include "store/survey.hpp"

namespace kestrel::store {
namespace {

constexpr std::uint64_t kLeastPageBytes = 512;

// SQLite refuses to begin a rollback journal for a file that has moved. So such a file has nothing to lose, unless it
// has been written already. It makes no such check for a write-ahead log.
bool could_lose_rows(disk::FileSystem& disk, const std::string& path) {
  const std::optional<disk::Journal> journal = disk::journal_of_database(disk, path);
  if (!journal) return false;
  const Result<disk::Stat> found = disk.stat(path);
  const bool written = !found || !is_stamped(*found) || coarsely_dated(*found);
  return journal == disk::Journal::write_ahead || written || disk::unfolded_log(disk, path).value_or(path);
}

}  // namespace

OpenDatabases::OpenDatabases(disk::FileSystem& disk, const std::string& top, const bundle::ParallelFor& parallel)
    : disk_(disk) {
  std::mutex mutex;
  for (std::vector level{top}; !level.empty();) {
    std::vector<std::string> next;
    for_each_entry(parallel, 0, static_cast<std::uint32_t>(level.size()), [&](std::uint32_t at) {
      const disk::Stat stat = disk.stat(level[at]).value_or(disk::Stat{});
      const bool may_be_one = stat.kind == disk::Kind::file && stat.size > 0 && stat.size % kLeastPageBytes == 0;
      if (stat.kind != disk::Kind::folder && !may_be_one) return;
      const auto entries =
          may_be_one ? std::vector<disk::Entry>{} : disk.list(level[at]).value_or(std::vector<disk::Entry>{});
      const std::scoped_lock lock(mutex);
      if (may_be_one) candidates_.push_back(level[at]);
      for (const disk::Entry& entry : entries) next.push_back(disk::join(level[at], entry.name));
    });
    level = std::move(next);
  }
}

Status OpenDatabases::allow_move() const {
  for (const std::string& path : candidates_) {
    if (!file_has_writer(disk_, path) || !could_lose_rows(disk_, path)) continue;
    return failure(
        Error::Kind::busy,
        "a program has the database {} open for writing, and could lose rows if it were replaced now. The peer "
        "goes on once that program has closed it. A program that opens it read-only holds nothing up",
        bundle::shown(path));
  }
  return {};
}

}  // namespace kestrel::store
