// Sums up the names and times beneath a top, a little at a time, to tell whether a tree is worth another look.
#pragma once

#include "core/base/time.hpp"
#include "core/disk/file_system.hpp"

namespace kestrel::inspect {

class Glance {
 public:
  Glance(disk::FileSystem& disk, std::string top) : disk_(disk), top_(std::move(top)), todo_{top_} {}

  // Returns whether it is done. What cannot be looked at is left out.
  bool step();

  [[nodiscard]] const std::string& top() const { return top_; }
  [[nodiscard]] std::uint64_t sum() const { return sum_; }
  // Before the next one, so that they cost well under a percent of a core.
  [[nodiscard]] Duration pause() const { return std::max<Duration>(10s, 2ms * count_); }

 private:
  disk::FileSystem& disk_;
  std::string top_;
  std::vector<std::string> todo_;
  std::uint64_t sum_ = 0;
  std::int64_t count_ = 0;
};

}  // namespace kestrel::inspect
