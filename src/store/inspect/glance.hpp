// Sums up the names and times beneath a top, a little at a time, to tell whether a tree is worth another look.
#pragma once

#include "core/base/time.hpp"
#include "core/disk/files.hpp"
#include "core/disk/pass.hpp"
#include "store/inspect/proof.hpp"

namespace kestrel::inspect {

class Glance {
 public:
  Glance(disk::FileSystem& disk, std::string top) : top_(std::move(top)), walk_(disk, top_) {}

  // Returns whether it is done.
  bool step() {
    constexpr int kStepEntries = 256;
    const disk::Pass pass;
    for (int done = 0; done < kStepEntries; ++done, ++count_) {
      if (!walk_.next()) return true;
      sum_ += Proof::digest(walk_.stat());
    }
    return false;
  }

  [[nodiscard]] const std::string& top() const { return top_; }
  [[nodiscard]] std::uint64_t sum() const { return sum_; }
  // Before the next one, so that they cost well under a percent of a core.
  [[nodiscard]] Duration pause() const { return std::max<Duration>(10s, 2ms * count_); }

 private:
  std::string top_;
  disk::Walk walk_;
  std::uint64_t sum_ = 0;
  std::int64_t count_ = 0;
};

}  // namespace kestrel::inspect
