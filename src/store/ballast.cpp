#include "store/ballast.hpp"

#include "disk/files.hpp"

namespace kestrel::store {

std::uint64_t Ballast::measure() {
  if (bytes_ != 0) bytes_ = disk_.stat(path_).value_or(disk::Stat{}).size;
  return bytes();
}

void Ballast::resize(std::uint64_t bytes) {
  if (bytes == measure() || (bytes > 0 && !possible_)) return;
  const Status changed = change(bytes);
  if (!changed && changed.error().kind == Error::Kind::bad_input) possible_ = false;
  if (!changed || bytes == 0) std::ignore = disk_.remove(path_);
  bytes_.reset();
  measure();
}

// It is cut short even before its removal, since some file systems free a removed file's blocks only later.
Status Ballast::change(std::uint64_t bytes) {
  const Error refusal{Error::Kind::bad_input, "this file system gives no blocks ahead"};
  if (disk_.may_lack_modes(disk::parent_of(path_))) return tl::unexpected(refusal);  // FAT would write them all
  const auto file = KESTREL_TRY(disk_.open(path_, disk::Access::create));
  if (bytes < this->bytes()) return file->resize(bytes);
  KESTREL_TRY(file->allocate(bytes));
  return file->has_all_blocks() ? Status{} : tl::unexpected(refusal);
}

}  // namespace kestrel::store
