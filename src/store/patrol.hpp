// Has a complete copy read again from the medium, slowly, soon after it completes and then once a day. That finds what
// no file's times show: a disk that stored other bytes than it was given, decay, and forged dates.
#pragma once

#include "store/proof.hpp"

namespace kestrel::store {

class Patrol {
 public:
  Patrol(disk::FileSystem& disk, const bundle::Index& index) : disk_(disk), index_(index) {}

  // Call while the copy at `top` is complete. When a segment is due, this drops it from the system's cache and makes
  // it a suspect. Returns when to come back. A read past the cache would not do: it would leave sound bytes there for
  // the next check to pass.
  Time step(Time now, const std::string& top, Proof& proof);

 private:
  disk::FileSystem& disk_;
  const bundle::Index& index_;
  std::uint32_t next_ = 0;  // segment
  Time due_at_ = kNever;
};

}  // namespace kestrel::store
