// The open files of a MemoryDisk.
#include "sim/disk_device.hpp"

namespace kestrel::sim {

using enum Error::Kind;
using Call = Device::Call;
using Edit = DiskImage::Edit;
using Handle = Device::Handle;
using Lease = Handle::Lease;

namespace {

class MemoryBarrier final : public disk::Barrier {
 public:
  struct Post {
    std::shared_ptr<Handle> handle;
    disk::Writers found;
  };

  MemoryBarrier(std::shared_ptr<Device> device, std::vector<Post> posts)
      : device_(std::move(device)), posts_(std::move(posts)) {}
  MemoryBarrier(const MemoryBarrier&) = delete;
  MemoryBarrier& operator=(const MemoryBarrier&) = delete;
  ~MemoryBarrier() override {
    const auto guard = device_->begin_call(posts_.empty() || posts_[0].handle->faulty, "a barrier");
    for (const Post& post : posts_) post.handle->lease = Lease::none;
  }

  [[nodiscard]] disk::Writers found(std::size_t file) const override { return posts_[file].found; }
  bool challenged(std::size_t file) override {
    const Handle& handle = *posts_[file].handle;
    const auto guard = device_->begin_call(handle.faulty, "a barrier");
    return handle.lease != Lease::none && handle.challenged;
  }
  void keep_up(Duration /*time*/) override {}

 private:
  std::shared_ptr<Device> device_;
  std::vector<Post> posts_;
};

class MemoryFile final : public disk::File {
 public:
  MemoryFile(std::shared_ptr<Device> device, Device::Number inode, std::string path, std::shared_ptr<Handle> handle)
      : device_(std::move(device)),
        inode_(inode),
        path_(std::move(path)),
        handle_(std::move(handle)),
        entry_(device_->handles.emplace(inode_, handle_)) {}
  MemoryFile(const MemoryFile&) = delete;
  MemoryFile& operator=(const MemoryFile&) = delete;
  ~MemoryFile() override {
    const std::scoped_lock guard(device_->mutex);
    if (alive()) device_->handles.erase(entry_);
  }

  Result<std::size_t> read(std::uint64_t offset, ByteSpan out) override {
    const auto guard = begin_call();
    KESTREL_TRY(admit(Call::read));
    const std::size_t count = content().read(offset, out);
    if (handle_->faulty) device_->counts.bytes_read += count;
    return count;
  }

  Result<disk::ReadBack> read_medium(std::uint64_t offset, ByteSpan out) {
    const auto guard = begin_call();
    KESTREL_TRY(admit(Call::read));
    if (device_->mapped.contains(inode_)) return disk::ReadBack{content().read(offset, out), true};
    const std::optional<std::size_t> count = device_->image.read_medium(inode_, offset, out);
    if (!count) return failure(io, "cannot read {}: input/output error", path_);
    if (handle_->faulty) device_->counts.bytes_read += *count;
    if (handle_->faulty) device_->counts.bytes_read_back += *count;
    return disk::ReadBack{*count};
  }

  Status write(std::uint64_t offset, ByteView bytes) override {
    const auto guard = begin_call();
    KESTREL_TRY(check_writable());
    Status status = admit(Call::change);
    if (!alive() || waits()) return status;
    if (!status) bytes = bytes.first(device_->random.below(bytes.size() + 1));
    while (content().growth(offset, bytes.size()) > device_->free_bytes()) {
      bytes = bytes.first(bytes.size() / 2);
      status = failure(no_space, "no space is left for {}", path_);
    }
    if (!bytes.empty()) edit({Edit::Kind::write, offset, to_bytes(bytes)});
    const MemoryDisk::Options& options = device_->options;
    if (handle_->faulty && !bytes.empty() && options.lying_write > 0 && path_.starts_with(options.lies_beneath) &&
        device_->random.chance(options.lying_write)) {
      device_->image[inode_].unsynced.back().bytes[device_->random.below(bytes.size())] ^= 0xff;
    }
    if (handle_->faulty) device_->counts.bytes_written += bytes.size();
    return status;
  }

  Status resize(std::uint64_t size) override {
    KESTREL_TRY(check_writable());
    return change({Edit::Kind::resize, size, {}});
  }
  Status punch_hole(std::uint64_t offset, std::uint64_t size) override {
    KESTREL_TRY(check_writable());
    return change({Edit::Kind::punch, offset, Bytes(size)});
  }
  Status allocate(std::uint64_t size) override {
    const std::uint64_t end = content().size();
    return device_->options.gives_blocks ? write(end, Bytes(size - std::min(size, end))) : File::allocate(size);
  }
  bool has_all_blocks() override { return device_->options.gives_blocks && content().allocated() >= content().size(); }
  std::uint64_t taken_bytes() override { return content().allocated(); }
  Status set_mode(std::uint32_t mode) override { return change({Edit::Kind::set_mode, mode, {}}); }

  Status set_modified(std::int64_t modified_ns) override {
    return change({Edit::Kind::set_modified, static_cast<std::uint64_t>(modified_ns), {}});
  }

  bool begin_lease() override {
    const auto guard = begin_call();
    return admit(Call::look) && take(Lease::against_all);
  }
  bool end_lease() override {
    const auto guard = begin_call();
    handle_->lease = Lease::none;
    return !handle_->challenged;
  }

  disk::Writers writers() override {
    const auto guard = begin_call();
    if (!admit(Call::look) || !device_->options.leases) return disk::Writers::unknown;
    return is_in_use(Lease::against_writers) ? disk::Writers::some : disk::Writers::none;
  }
  bool has_other_handle() override {
    const auto guard = begin_call();
    return alive() && device_->options.leases && is_in_use(Lease::against_all);
  }

  std::unique_ptr<disk::Barrier> bar(std::span<File* const> files, disk::Bars bars) override {
    const auto guard = begin_call();
    const Lease lease = bars == disk::Bars::writers ? Lease::against_writers : Lease::against_all;
    const auto own = [](File* file) -> MemoryFile& { return dynamic_cast<MemoryFile&>(*file); };
    const auto in_use = std::ranges::find_if(
        files, [&](File* file) { return alive() && device_->options.leases && own(file).is_in_use(lease); });
    std::vector<MemoryBarrier::Post> posts;
    for (File* file : files) {
      const bool stands = in_use == files.end() && own(file).take(lease);
      posts.push_back({own(file).handle_, stands ? disk::Writers::none : disk::Writers::unknown});
    }
    if (in_use != files.end()) posts[in_use - files.begin()].found = disk::Writers::some;
    return std::make_unique<MemoryBarrier>(device_, std::move(posts));
  }

  Status sync() override {
    const auto guard = begin_call();
    Status status = admit(Call::sync);
    if (!alive() || waits()) return status;
    device_->image.flush_file(inode_, status ? 1 : device_->draw_share(), device_->random);
    if (!status) device_->writeback_failed = true;
    return status;
  }

  Result<disk::Stat> stat() override {
    const auto guard = begin_call();
    KESTREL_TRY(admit(Call::look));
    return device_->stat(inode_);
  }

  Status clone(std::uint64_t offset, File& from, std::uint64_t from_offset, std::uint64_t size) override {
    const auto guard = begin_call();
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
    if (handle_->faulty) device_->counts.bytes_cloned += size;
    return {};
  }

  Status lock() override {
    const auto guard = begin_call();
    KESTREL_TRY(admit(Call::look));
    if (any_other([](const Handle& other) { return other.locked; })) return failure(busy, "{} is locked", path_);
    handle_->locked = true;
    return {};
  }

 private:
  [[nodiscard]] bool alive() const { return handle_->alive; }
  std::unique_lock<std::mutex> begin_call() { return device_->begin_call(handle_->faulty, path_); }
  const SparseBytes& content() { return device_->image[inode_].body.bytes; }
  void edit(Edit edit) { device_->image.edit(inode_, std::move(edit), device_->now_ns()); }

  template <class Test>
  [[nodiscard]] bool any_other(Test test) const {
    const auto [first, end] = device_->handles.equal_range(inode_);
    return std::any_of(first, end, [&](const auto& it) { return it.second != handle_ && test(*it.second); });
  }
  [[nodiscard]] bool is_in_use(Lease lease) const {
    return (lease == Lease::against_writers && handle_->writable) ||
           any_other([&](const Handle& other) { return lease == Lease::against_all || other.writable; });
  }
  [[nodiscard]] bool waits() const {
    return any_other([&](const Handle& other) { return other.keeps_waiting(*handle_); });
  }
  bool take(Lease lease) {
    if (!alive() || !device_->options.leases || is_in_use(lease)) return false;
    handle_->lease = lease;
    handle_->challenged = false;
    return true;
  }

  Status admit(Call call) {
    if (!alive()) return failure(io, "{} was open before the machine stopped", path_);
    if (waits()) return failure(busy, "the open of {} still waits at a lease", path_);
    return handle_->faulty ? device_->admit(call, path_) : Status{};
  }
  Status check_writable() const {
    if (!handle_->writable) return failure(denied, "{} is open only for reading", path_);
    return {};
  }
  Status change(Edit wanted) {
    const auto guard = begin_call();
    KESTREL_TRY(admit(Call::change));
    edit(std::move(wanted));
    return {};
  }

  std::shared_ptr<Device> device_;
  Device::Number inode_;
  std::string path_;
  std::shared_ptr<Handle> handle_;
  decltype(Device::handles)::iterator entry_;  // while it is alive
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
  const Device::Number inode = device->image.content(found.inode);
  auto handle = std::make_shared<Handle>(Handle{.writable = access != disk::Access::read, .faulty = faulty});
  for (auto [other, end] = device->handles.equal_range(inode); other != end; ++other) {
    if (other->second->keeps_waiting(*handle)) other->second->challenged = true;
  }
  return std::make_unique<MemoryFile>(device, inode, path, std::move(handle));
}

Result<disk::ReadBack> read_medium(const disk::Range& range) {
  return dynamic_cast<MemoryFile&>(*range.file).read_medium(range.offset, range.out);
}

}  // namespace kestrel::sim
