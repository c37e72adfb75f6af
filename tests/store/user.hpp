// A user's programs, which write marks through OUT/NAME, and the search for those marks.
#pragma once

#include <list>

#include "sim/memory_disk.hpp"

namespace kestrel::store {

class User {
 public:
  explicit User(sim::MemoryDisk& disk) : disk_(disk) {}

  // Each of these begins a program, which does nothing if its file or folder is missing.
  enum class Way : std::uint8_t {
    append,  // to the file
    commit,  // to the file and to its log, which it names after the file's real path, as SQLite does from 3.39
    save,    // a longer copy, by renaming it over the path
  };
  // One that lingers keeps its files open, and writes again in `finish`.
  void begin(Way way, const std::string& path, bool lingers = false);
  // Lets the programs go on that have been waiting at a lease. Returns whether one wrote.
  bool carry_on();
  void finish();

  // The first mark that was synced and is in no file beneath `folder`, or whose log is not beside that file.
  [[nodiscard]] std::optional<std::string> find_loss(const std::string& folder) const;
  [[nodiscard]] bool is_last_mark_gone(const std::string& folder) const;
  // What a file held before the first mark.
  static Bytes without_marks(Bytes bytes);

 private:
  struct Program {
    Way way;
    std::string path;
    bool lingers;
    std::unique_ptr<disk::File> file, log;
    std::vector<std::string> marks;

    void close() {
      file.reset();
      log.reset();
    }
  };
  // False while its open is waiting.
  bool write(Program& program);

  sim::MemoryDisk& disk_;
  std::list<Program> programs_;
  int marks_ = 0;
};

}  // namespace kestrel::store
