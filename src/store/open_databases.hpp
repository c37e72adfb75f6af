// Keeps a tree in its place while a program has one of its SQLite databases open for writing.
//
// SQLite finds a database's log by its path, whenever it needs one. So a program that opened the database before a move
// can begin its log beside the next file of that name, or join that file's log. Its rows then fit neither file, and
// nothing that the peer does afterwards can part them.
#pragma once

#include "bundle/work.hpp"
#include "disk/file_system.hpp"

namespace kestrel::store {

class OpenDatabases {
 public:
  // Lists the files at or beneath `top` that may be databases, whoever put them there.
  OpenDatabases(disk::FileSystem& disk, const std::string& top, const bundle::ParallelFor& parallel = {});

  // Fails with `busy`, and names the file, if the tree must stay. It is quick, so call it just before the move.
  [[nodiscard]] Status allow_move() const;

 private:
  disk::FileSystem& disk_;
  std::vector<std::string> candidates_;
};

}  // namespace kestrel::store
