// Programs that write to installed files, and the check that no peer ever loses what they wrote.
#pragma once

#include <list>

#include "sim/faults/trial.hpp"

namespace kestrel::sim {

// The files that programs find through OUT/NAME, by those paths, and without databases' logs.
std::vector<std::string> installed_files(MemoryDisk& disk);

class Programs {
 public:
  Programs(Trial& trial, std::uint64_t seed) : trial_(trial), random_(seed) {}
  Programs(const Programs&) = delete;
  Programs& operator=(const Programs&) = delete;
  ~Programs() = default;

  // Opens an installed file, and perhaps a database's log beside it. Writes now or later, once or a few times, and
  // closes them. Returns whether the host had such a file.
  bool start(std::uint32_t host);
  // Another fault may have destroyed what has been written on this host so far.
  void excuse(std::uint32_t host);
  // Each writes a last time, and ends. From now on an operator moves away each file that `status` says is no longer
  // restored, or holds up a withdrawal.
  void calm();
  // Has every replaced tree pruned, and then looks for every write.
  void check();

 private:
  struct Program {
    std::uint32_t host;
    std::unique_ptr<disk::File> file, log;
    std::vector<std::string> in_file, in_log;  // what it has written and synced

    void close() {
      file.reset();
      log.reset();
    }
  };

  void carry_on(Program& program, std::uint64_t writes_left);
  // Returns the mark, unless the disk refused it.
  std::optional<std::string> write_mark(disk::File& file, bool append);
  void follow_advice();
  // With its log.
  void move_away(std::uint32_t host, const std::string& path);
  [[nodiscard]] std::string find_loss(const Program& program);
  MemoryDisk& disk(std::uint32_t host) { return trial_.storage(host).disk; }

  Trial& trial_;
  Random random_;
  std::list<Program> programs_;
  std::map<std::pair<std::uint32_t, std::string>, int> restarts_;  // by host, and what `status` said
  std::uint64_t marks_ = 0, moves_ = 0;
};

}  // namespace kestrel::sim
