#include "sim/disk_image.hpp"

#include <utility>

namespace kestrel::sim {

namespace {

constexpr std::uint64_t kSectorBytes = 512;

// Calls visit(unit's number, offset in the unit, offset in the range, count) for each unit that the range touches.
template <class Visit>
void for_each_unit(std::uint64_t unit, std::uint64_t offset, std::uint64_t size, Visit visit) {
  for (std::uint64_t done = 0; done < size;) {
    const std::uint64_t within = (offset + done) % unit;
    const std::uint64_t count = std::min(size - done, unit - within);
    visit((offset + done) / unit, within, done, count);
    done += count;
  }
}

void apply(const DiskImage::Edit& edit, DiskImage::Body& body) {
  using enum DiskImage::Edit::Kind;
  if (edit.kind == write || edit.kind == punch) body.bytes.write(edit.value, edit.bytes);
  if (edit.kind == punch) body.bytes.free(edit.value, edit.bytes.size());
  if (edit.kind == resize) body.bytes.resize(edit.value);
  if (edit.kind == set_modified) body.modified_ns = static_cast<std::int64_t>(edit.value);
  if (edit.kind == set_group) body.group = static_cast<std::uint32_t>(edit.value);
  if (edit.kind == set_mode) body.mode = static_cast<std::uint32_t>(edit.value);
}

// The file's new length may reach the platter without the sectors beneath it.
void tear(const DiskImage::Edit& write, SparseBytes& bytes, double keep, Random& random) {
  if (random.chance(keep)) bytes.resize(std::max(bytes.size(), write.value + write.bytes.size()));
  for_each_unit(kSectorBytes, write.value, write.bytes.size(), [&](auto, auto, auto at, auto count) {
    if (random.chance(keep)) bytes.write(write.value + at, ByteView(write.bytes).subspan(at, count));
  });
}

}  // namespace

std::uint64_t SparseBytes::growth(std::uint64_t offset, std::uint64_t count) const {
  std::uint64_t added = 0;
  for_each_unit(kBlockBytes, offset, count,
                [&](auto block, auto...) { added += blocks_.contains(block) ? 0 : kBlockBytes; });
  return added;
}

std::size_t SparseBytes::read(std::uint64_t offset, ByteSpan out) const {
  if (offset >= size_) return 0;
  out = out.first(std::min<std::uint64_t>(out.size(), size_ - offset));
  for_each_unit(kBlockBytes, offset, out.size(), [&](auto block, auto within, auto at, auto count) {
    const auto found = blocks_.find(block);
    if (found == blocks_.end()) {
      std::fill_n(out.data() + at, count, 0);
    } else {
      std::copy_n(found->second->data() + within, count, out.data() + at);
    }
  });
  return out.size();
}

void SparseBytes::write(std::uint64_t offset, ByteView bytes) {
  for_each_unit(kBlockBytes, offset, bytes.size(), [&](auto block, auto within, auto at, auto count) {
    std::copy_n(bytes.data() + at, count, writable(block).data() + within);
  });
  if (!bytes.empty()) size_ = std::max(size_, offset + bytes.size());
}

void SparseBytes::free(std::uint64_t offset, std::uint64_t count) {
  const std::uint64_t first = divide_up(offset, kBlockBytes), end = (offset + count) / kBlockBytes;
  if (first < end) blocks_.erase(blocks_.lower_bound(first), blocks_.lower_bound(end));
}

void SparseBytes::resize(std::uint64_t size) {
  blocks_.erase(blocks_.lower_bound(divide_up(size, kBlockBytes)), blocks_.end());
  if (size < size_ && blocks_.contains(size / kBlockBytes)) {
    std::ranges::fill(std::span(writable(size / kBlockBytes)).subspan(size % kBlockBytes), 0);
  }
  size_ = size;
}

SparseBytes::Block& SparseBytes::writable(std::uint64_t block) {
  std::shared_ptr<Block>& slot = blocks_[block];
  if (slot.use_count() != 1) slot = slot ? std::make_shared<Block>(*slot) : std::make_shared<Block>();
  return *slot;
}

DiskImage::DiskImage() { inodes_[kRoot].body.mode = inodes_[kRoot].durable_body.mode = 0755; }

DiskImage::Number DiskImage::create(disk::Kind kind, std::uint32_t mode, const Place& place, std::int64_t now_ns) {
  Inode& inode = inodes_[++last_inode_];
  inode.kind = kind;
  inode.body = inode.durable_body = {.mode = mode, .modified_ns = now_ns, .changed_ns = now_ns};
  move({{last_inode_, place}}, now_ns);
  return last_inode_;
}

DiskImage::Number DiskImage::content(Number inode) const {
  const Number file = inodes_.at(inode).file;
  return file == kNowhere ? inode : file;
}

void DiskImage::link(Number file, const Place& place, std::int64_t now_ns) {
  Inode& name = inodes_[++last_inode_];
  name.kind = disk::Kind::file;
  name.file = content(file);
  move({{last_inode_, place}}, now_ns);
}

std::uint64_t DiskImage::used_inodes() const {
  return static_cast<std::uint64_t>(std::ranges::count_if(inodes_, [](const auto& it) { return it.second.names > 0; }));
}

std::optional<std::size_t> DiskImage::read_medium(Number number, std::uint64_t offset, ByteSpan out) {
  const Inode& inode = inodes_.at(number);
  const auto bad = inode.bad_blocks.lower_bound(offset / SparseBytes::kBlockBytes);
  if (bad != inode.bad_blocks.end() && *bad * SparseBytes::kBlockBytes < offset + out.size()) return std::nullopt;
  if (inode.unsynced.empty()) return inode.durable_body.bytes.read(offset, out);
  Body body = inode.durable_body;
  for (const Edit& edit : inode.unsynced) apply(edit, body);
  return body.bytes.read(offset, out);
}

void DiskImage::move(std::vector<Move> moves, std::int64_t now_ns) {
  NameChange change{++last_serial_, std::move(moves), {}};
  const auto entries_of = [&](Number number) -> auto& {
    Inode& folder = inodes_.at(number);
    folder.body.modified_ns = folder.body.changed_ns = now_ns;
    change.folders.push_back(number);
    return folder.entries;
  };
  for (const Move& one : change.moves) {
    const Place& from = inodes_.at(one.inode).place;
    if (from.folder != kNowhere) entries_of(from.folder).erase(from.name);
  }
  for (const Move& one : change.moves) {
    Inode& inode = inodes_.at(one.inode);
    Inode& named = inodes_.at(content(one.inode));
    if (std::exchange(inode.place, one.to).folder == kNowhere) ++named.names;
    named.body.changed_ns = now_ns;
    if (one.to.folder == kNowhere) {
      if (--named.names == 0) used_bytes_ -= named.body.bytes.allocated();
    } else {
      entries_of(one.to.folder)[one.to.name] = one.inode;
    }
  }
  unsynced_names_.push_back(std::move(change));
}

void DiskImage::edit(Number number, Edit edit, std::int64_t now_ns) {
  Inode& inode = inodes_.at(number);
  const std::uint64_t before = inode.body.bytes.allocated();
  apply(edit, inode.body);
  if (inode.names > 0) used_bytes_ += inode.body.bytes.allocated() - before;
  inode.body.changed_ns = now_ns;
  if (edit.kind <= Edit::Kind::resize) inode.body.modified_ns = now_ns;
  inode.unsynced.push_back(std::move(edit));
}

void DiskImage::flush_file(Number number, double keep, Random& random) {
  Inode& inode = inodes_.at(number);
  for (const Edit& edit : std::exchange(inode.unsynced, {})) {
    if (keep < 1 && edit.kind == Edit::Kind::write && random.chance(0.5)) {
      tear(edit, inode.durable_body.bytes, keep, random);
    } else if (random.chance(keep)) {
      apply(edit, inode.durable_body);
    }
  }
  if (random.chance(keep)) {
    inode.durable_body.modified_ns = inode.body.modified_ns;
    inode.durable_body.changed_ns = inode.body.changed_ns;
  }
}

void DiskImage::flush_files(double keep, Random& random) {
  for (const auto& [number, inode] : inodes_) flush_file(number, keep, random);
}

void DiskImage::flush_all(double keep, Random& random) {
  flush_files(keep, random);
  for (const NameChange& change : std::exchange(unsynced_names_, {})) {
    if (random.chance(keep)) commit(change);
  }
}

void DiskImage::flush_names(Number folder, double keep, Random& random) {
  std::erase_if(unsynced_names_, [&](const NameChange& change) {
    if (std::ranges::count(change.folders, folder) == 0) return false;
    if (keep == 1 || random.chance(keep)) commit(change);
    return true;
  });
}

void DiskImage::commit(const NameChange& change) {
  for (const Move& one : change.moves) {
    Inode& inode = inodes_.at(one.inode);
    if (inode.durable_serial > change.serial) continue;
    inode.durable_place = one.to;
    inode.durable_serial = change.serial;
  }
}

void DiskImage::reload() {
  unsynced_names_.clear();
  for (auto& [number, inode] : inodes_) inode.entries.clear();
  for (auto& [number, inode] : inodes_) {
    inode.unsynced.clear();
    inode.body = inode.durable_body;
    inode.place = inode.durable_place;
    inode.names = 0;
    const auto folder = inodes_.find(inode.place.folder);
    if (folder == inodes_.end()) continue;
    // If the older owner's removal was lost, the name is still its newer owner's.
    Number& owner = folder->second.entries[inode.place.name];
    if (owner == kNowhere || inodes_.at(owner).durable_serial < inode.durable_serial) owner = number;
  }
  std::set<Number> reachable;
  used_bytes_ = 0;
  for (std::vector<Number> todo{kRoot}; !todo.empty();) {
    const Number number = todo.back();
    todo.pop_back();
    reachable.insert(number);
    Inode& named = inodes_.at(content(number));
    if (number != kRoot && named.names++ == 0) used_bytes_ += named.body.bytes.allocated();
    for (const auto& [name, child] : inodes_.at(number).entries) todo.push_back(child);
  }
  for (auto& [number, inode] : inodes_) {
    if (!reachable.contains(number)) inode.place = inode.durable_place = {};
  }
  std::erase_if(inodes_, [&](const auto& it) { return it.second.names == 0 && !reachable.contains(it.first); });
}

}  // namespace kestrel::sim
