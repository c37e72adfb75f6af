#include "core/disk/ballast.hpp"

#include "core/base/random.hpp"
#include "core/disk/files.hpp"

namespace kestrel::disk {

std::uint64_t Ballast::measure() {
  if (bytes_ == 0) return 0;
  const Result<Stat> found = disk_.stat(path_);
  bytes_ = found.value_or(Stat{}).size;
  if (!found && found.error().kind != Error::Kind::not_found) bytes_.reset();  // its drive may come later
  return bytes();
}

void Ballast::resize(std::uint64_t bytes) {
  to_write_up_to_ = bytes > measure() && disk_.may_lack_modes(parent_of(path_)) ? bytes : 0;
  if (to_write_up_to_ > 0 || bytes == this->bytes() || (bytes > 0 && !possible_)) return;
  const Status changed = change(bytes);
  if (!changed && changed.error().kind == Error::Kind::bad_input) possible_ = false;
  if (!changed || bytes == 0) std::ignore = disk_.remove(path_);
  bytes_.reset();
  measure();
}

// Noise, which a disk that compresses cannot shrink.
void Ballast::catch_up(std::uint64_t bytes_max) {
  if (to_write_up_to_ == 0 || bytes_max == 0 || measure() >= to_write_up_to_) return;
  Random random(bytes());
  std::vector<std::uint64_t> noise(std::min(bytes_max, to_write_up_to_ - bytes()) / sizeof(std::uint64_t) + 1);
  std::ranges::generate(noise, [&] { return random.next(); });
  const ByteView view(reinterpret_cast<const std::uint8_t*>(noise.data()), noise.size() * sizeof(std::uint64_t));
  const auto file = disk_.open(path_, Access::create);
  if (!file || !(*file)->write(bytes(), view)) to_write_up_to_ = 0;
  bytes_.reset();
  measure();
}

// It is cut short even before its removal, since some file systems free a removed file's blocks only later.
Status Ballast::change(std::uint64_t bytes) {
  const Error refusal{Error::Kind::bad_input, "this file system gives no blocks ahead"};
  const auto file = KESTREL_TRY(disk_.open(path_, Access::create));
  if (bytes < this->bytes()) return file->resize(bytes);
  KESTREL_TRY(file->allocate(bytes));
  return file->has_all_blocks() ? Status{} : tl::unexpected(refusal);
}

}  // namespace kestrel::disk
