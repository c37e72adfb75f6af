// The state of a MemoryDisk: what programs see, what the platter holds, and the changes between the two.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "core/base/random.hpp"
#include "core/disk/file_system.hpp"

namespace kestrel::sim {

// A sparse run of bytes. Copies share blocks until one of them is written.
class SparseBytes {
 public:
  static constexpr std::uint64_t kBlockBytes = 4096;

  [[nodiscard]] std::uint64_t size() const { return size_; }
  [[nodiscard]] std::uint64_t allocated() const { return blocks_.size() * kBlockBytes; }
  // The space that writing this range would add.
  [[nodiscard]] std::uint64_t growth(std::uint64_t offset, std::uint64_t count) const;
  [[nodiscard]] std::size_t read(std::uint64_t offset, ByteSpan out) const;
  void write(std::uint64_t offset, ByteView bytes);
  // Gives back the whole blocks of a range.
  void free(std::uint64_t offset, std::uint64_t count);
  void resize(std::uint64_t size);

 private:
  using Block = std::array<std::uint8_t, kBlockBytes>;
  Block& writable(std::uint64_t block);

  std::uint64_t size_ = 0;
  std::map<std::uint64_t, std::shared_ptr<Block>> blocks_;
};

// Copying one takes a snapshot. It checks nothing: MemoryDisk does.
class DiskImage {
 public:
  using Number = std::uint64_t;
  static constexpr Number kNowhere = 0, kRoot = 1;

  struct Place {
    Number folder = kNowhere;
    std::string name;
  };
  struct Move {
    Number inode = kNowhere;
    Place to;  // by default, removed
  };
  struct Body {
    SparseBytes bytes;
    std::uint32_t mode = 0, group = 0;
    std::int64_t modified_ns = 0, changed_ns = 0;
  };
  struct Edit {
    enum class Kind { write, punch, resize, set_mode, set_group, set_modified };
    Kind kind;
    std::uint64_t value;  // an offset, a size, a mode, a group or a time
    Bytes bytes;
  };
  struct Inode {
    disk::Kind kind = disk::Kind::folder;
    std::string target;
    std::map<std::string, Number> entries;
    Body body, durable_body;
    std::vector<Edit> unsynced;
    std::set<std::uint64_t> bad_blocks;  // which the medium cannot read
    Number file = kNowhere;              // if this is only a hard link: the inode that has all but its name
    std::uint32_t names = 0;
    Place place, durable_place;
    std::uint64_t durable_serial = 0;  // of the change of names that set durable_place
  };

  DiskImage();

  Inode& operator[](Number inode) { return inodes_.at(inode); }
  // The inode itself, unless it is a hard link.
  [[nodiscard]] Number content(Number inode) const;
  [[nodiscard]] std::uint64_t used_bytes() const { return used_bytes_; }
  [[nodiscard]] std::uint64_t used_inodes() const;
  // What the medium would give once the unsynced changes had reached it. Nothing if the range has a bad block.
  std::optional<std::size_t> read_medium(Number number, std::uint64_t offset, ByteSpan out);

  Number create(disk::Kind kind, std::uint32_t mode, const Place& place, std::int64_t now_ns);
  void link(Number file, const Place& place, std::int64_t now_ns);
  // One change of names, which a power cut keeps whole or not at all.
  void move(std::vector<Move> moves, std::int64_t now_ns);
  void edit(Number number, Edit edit, std::int64_t now_ns);

  // Each of these makes a share `keep` of the unsynced changes durable, and forgets the others.
  void flush_file(Number number, double keep, Random& random);
  void flush_files(double keep, Random& random);
  void flush_all(double keep, Random& random);
  void flush_names(Number folder, double keep, Random& random);
  // Forgets all that is not durable.
  void reload();

 private:
  struct NameChange {
    std::uint64_t serial;
    std::vector<Move> moves;
    std::vector<Number> folders;
  };
  void commit(const NameChange& change);

  std::map<Number, Inode> inodes_;
  std::vector<NameChange> unsynced_names_;
  Number last_inode_ = kRoot;
  std::uint64_t last_serial_ = 0, used_bytes_ = 0;
};

}  // namespace kestrel::sim
