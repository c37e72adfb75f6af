#include "app/host/stocked_file_system.hpp"

#include <fcntl.h>
#include <sys/statvfs.h>

#include "app/host/fd.hpp"
#include "core/disk/files.hpp"

namespace kestrel::host {
namespace {

constexpr std::array kStockedFiles{"1", "2", "3", "4", "5", "6"};
constexpr const char* kStockedFolder = "folder";
constexpr off_t kStockedBytes = 12 << 10;  // a ledger has nine copies of its head

}  // namespace

void StockedFileSystem::fill() {
  struct statvfs found {};
  if (::statvfs(disk::parent_of(stock_).c_str(), &found) < 0 || found.f_bfree == found.f_bavail) return;
  for (const std::string& folder : {stock_, disk::join(stock_, kStockedFolder)})
    std::ignore = PosixFileSystem::make_private_folder(folder);
  for (const char* name : kStockedFiles) {
    const Fd file(::open(disk::join(stock_, name).c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0644));
    if (file) std::ignore = ::fallocate(file.get(), FALLOC_FL_KEEP_SIZE, 0, kStockedBytes);
  }
}

Result<std::unique_ptr<disk::File>> StockedFileSystem::open(const std::string& path, disk::Access access) {
  const auto take = [&](const char* name) {
    const std::string file = disk::join(stock_, name);  // a power cut may have put it back with bytes in it
    return stat(file).value_or(disk::Stat{}).size == 0 && rename_to_free(file, path).has_value();
  };
  const bool is_taken = access == disk::Access::create_new && std::ranges::any_of(kStockedFiles, take);
  return PosixFileSystem::open(path, is_taken ? disk::Access::write : access);
}

Status StockedFileSystem::make_private_folder(const std::string& path) {
  return rename_to_free(disk::join(stock_, kStockedFolder), path) ? Status{}
                                                                  : PosixFileSystem::make_private_folder(path);
}

}  // namespace kestrel::host
