// The open files of a MemoryDisk.
#include "sim/disk_device.hpp"

namespace kestrel::sim {

using enum Error::Kind;
using Call = Device::Call;
using Edit = DiskImage::Edit;

namespace {

// No program runs while the store does, so none ever waits at it.
class MemoryBarrier final : public disk::Barrier {
 public:
  MemoryBarrier(std::vector<disk::Writers> found, bool leases) : found_(std::move(found)), leases_(leases) {}

  [[nodiscard]] disk::Writers found(std::size_t file) const override { return found_[file]; }
  [[nodiscard]] bool holds(std::size_t /*file*/) const override { return leases_; }
  bool challenged(std::size_t /*file*/) override { return false; }
  std::vector<std::size_t> with_new_readers(std::vector<std::size_t> /*files*/) override { return {}; }
  void keep_up(Duration /*time*/) override {}

 private:
  std::vector<disk::Writers> found_;
  bool leases_;
};

class MemoryFile final : public disk::File {
 public:
  MemoryFile(std::shared_ptr<Device> device, Device::Number inode, std::string path, bool writable, bool faulty)
      : device_(std::move(device)),
        inode_(inode),
        epoch_(device_->epoch),
        path_(std::move(path)),
        writable_(writable),
        faulty_(faulty) {
    device_->opened.insert(inode_);
    if (writable_) device_->opened_to_write.insert(inode_);
  }
  MemoryFile(const MemoryFile&) = delete;
  MemoryFile& operator=(const MemoryFile&) = delete;
  ~MemoryFile() override {
    const std::scoped_lock guard(device_->mutex);
    if (!alive()) return;
    device_->opened.erase(device_->opened.find(inode_));
    if (writable_) device_->opened_to_write.erase(device_->opened_to_write.find(inode_));
    if (holds_lock_) device_->locked.erase(inode_);
  }

  Result<std::size_t> read(std::uint64_t offset, ByteSpan out) override {
    const std::scoped_lock guard(device_->mutex);
    KESTREL_TRY(admit(Call::read));
    const std::size_t count = content().read(offset, out);
    if (faulty_) device_->counts.bytes_read += count;
    return count;
  }

  Result<disk::ReadBack> read_medium(std::uint64_t offset, ByteSpan out) {
    const std::scoped_lock guard(device_->mutex);
    KESTREL_TRY(admit(Call::read));
    if (device_->mapped.contains(inode_)) return disk::ReadBack{content().read(offset, out), true};
    const std::optional<std::size_t> count = device_->image.read_medium(inode_, offset, out);
    if (!count) return failure(io, "cannot read {}: input/output error", path_);
    if (faulty_) device_->counts.bytes_read += *count;
    if (faulty_) device_->counts.bytes_read_back += *count;
    return disk::ReadBack{*count};
  }

  Status write(std::uint64_t offset, ByteView bytes) override {
    const std::scoped_lock guard(device_->mutex);
    KESTREL_TRY(check_writable());
    Status status = admit(Call::change);
    if (!alive()) return status;
    if (!status) bytes = bytes.first(device_->random.below(bytes.size() + 1));
    while (content().growth(offset, bytes.size()) > device_->free_bytes()) {
      bytes = bytes.first(bytes.size() / 2);
      status = failure(no_space, "no space is left for {}", path_);
    }
    if (!bytes.empty()) edit({Edit::Kind::write, offset, to_bytes(bytes)});
    const MemoryDisk::Options& options = device_->options;
    if (faulty_ && !bytes.empty() && options.lying_write > 0 && path_.starts_with(options.lies_beneath) &&
        device_->random.chance(options.lying_write)) {
      device_->image[inode_].unsynced.back().bytes[device_->random.below(bytes.size())] ^= 0xff;
    }
    if (faulty_) device_->counts.bytes_written += bytes.size();
    return status;
  }

  Status resize(std::uint64_t size) override {
    KESTREL_TRY(check_writable());
    return change({Edit::Kind::resize, size, {}});
  }
  // It gives no blocks back.
  Status punch_hole(std::uint64_t offset, std::uint64_t size) override {
    KESTREL_TRY(check_writable());
    return change({Edit::Kind::write, offset, Bytes(size)});
  }
  Status set_mode(std::uint32_t mode) override { return change({Edit::Kind::set_mode, mode, {}}); }

  Status set_modified(std::int64_t modified_ns) override {
    return change({Edit::Kind::set_modified, static_cast<std::uint64_t>(modified_ns), {}});
  }

  bool begin_lease() override {
    const std::scoped_lock guard(device_->mutex);
    return admit(Call::look) && device_->options.leases && device_->opened.count(inode_) == 1;
  }
  bool end_lease() override { return true; }

  disk::Writers writers() override {
    const std::scoped_lock guard(device_->mutex);
    if (!admit(Call::look) || !device_->options.leases) return disk::Writers::unknown;
    return device_->opened_to_write.contains(inode_) ? disk::Writers::some : disk::Writers::none;
  }

  // Without leases it is as for root, who finds the writers in the process table.
  std::unique_ptr<disk::Barrier> bar_writers(std::span<File* const> files, Duration /*quiet*/) override {
    const std::scoped_lock guard(device_->mutex);
    std::vector<disk::Writers> found;
    for (File* file : files) {
      const bool open = device_->opened_to_write.contains(dynamic_cast<MemoryFile&>(*file).inode_);
      found.push_back(open ? disk::Writers::some : disk::Writers::none);
    }
    return std::make_unique<MemoryBarrier>(std::move(found), device_->options.leases);
  }

  Status sync() override {
    const std::scoped_lock guard(device_->mutex);
    Status status = admit(Call::sync);
    if (!alive()) return status;
    device_->image.flush_file(inode_, status ? 1 : device_->draw_share(), device_->random);
    if (!status) device_->writeback_failed = true;
    return status;
  }

  Result<disk::Stat> stat() override {
    const std::scoped_lock guard(device_->mutex);
    KESTREL_TRY(admit(Call::look));
    return device_->stat(inode_);
  }

  Status clone(std::uint64_t offset, File& from, std::uint64_t from_offset, std::uint64_t size) override {
    const std::scoped_lock guard(device_->mutex);
    KESTREL_TRY(check_writable());
    auto* source = dynamic_cast<MemoryFile*>(&from);
    if (source == nullptr || source->device_ != device_ || !device_->options.reflinks) {
      return failure(bad_input, "{} cannot share blocks with that file", path_);
    }
    KESTREL_TRY(source->admit(Call::look));
    KESTREL_TRY(admit(Call::change));
    const std::uint64_t rest = source->content().size() - std::min(from_offset, source->content().size());
    if (size > rest || (offset | from_offset | (size == rest ? 0 : size)) % SparseBytes::kBlockBytes != 0) {
      return failure(bad_input, "{} can share only whole blocks", path_);
    }
    Bytes bytes(size);
    bytes.resize(source->content().read(from_offset, bytes));
    edit({Edit::Kind::write, offset, std::move(bytes)});
    if (faulty_) device_->counts.bytes_cloned += size;
    return {};
  }

  Status lock() override {
    const std::scoped_lock guard(device_->mutex);
    KESTREL_TRY(admit(Call::look));
    if (!holds_lock_ && !device_->locked.insert(inode_).second) return failure(busy, "{} is locked", path_);
    holds_lock_ = true;
    return {};
  }

 private:
  [[nodiscard]] bool alive() const { return epoch_ == device_->epoch; }
  const SparseBytes& content() { return device_->image[inode_].body.bytes; }
  void edit(Edit edit) { device_->image.edit(inode_, std::move(edit), device_->now_ns()); }

  Status admit(Call call) {
    if (!alive()) return failure(io, "{} was open before the machine stopped", path_);
    return faulty_ ? device_->admit(call, path_) : Status{};
  }
  Status check_writable() const {
    if (!writable_) return failure(denied, "{} is open only for reading", path_);
    return {};
  }
  Status change(Edit wanted) {
    const std::scoped_lock guard(device_->mutex);
    KESTREL_TRY(admit(Call::change));
    edit(std::move(wanted));
    return {};
  }

  std::shared_ptr<Device> device_;
  Device::Number inode_;
  std::uint64_t epoch_;
  std::string path_;
  bool writable_, faulty_, holds_lock_ = false;
};

bool exclusive(disk::Access access) {
  return access == disk::Access::create_new || access == disk::Access::create_private;
}

}  // namespace

Result<std::unique_ptr<disk::File>> open_file(const std::shared_ptr<Device>& device, Device::Found found,
                                              const std::string& path, disk::Access access, bool faulty) {
  if (found.inode == DiskImage::kNowhere) {
    if (access != disk::Access::create && !exclusive(access)) return failure(not_found, "{} does not exist", path);
    if (faulty) KESTREL_TRY(device->admit(Call::change, path));
    if (device->free_bytes() == 0 || device->free_inodes() == 0)
      return failure(no_space, "no space is left for {}", path);
    const std::uint32_t mode = access == disk::Access::create_private ? 0600 : 0644;
    found.inode = device->image.create(disk::Kind::file, mode, found.place, device->now_ns());
  } else if (exclusive(access)) {
    return failure(exists, "{} already exists", path);
  }
  if (device->image[found.inode].kind != disk::Kind::file) return failure(bad_input, "{} is not a file", path);
  return std::make_unique<MemoryFile>(device, device->image.content(found.inode), path, access != disk::Access::read,
                                      faulty);
}

Result<disk::ReadBack> read_medium(const disk::Range& range) {
  return dynamic_cast<MemoryFile&>(*range.file).read_medium(range.offset, range.out);
}

}  // namespace kestrel::sim
