// A few bytes that this user's later processes can read until the machine restarts. They need no disk.
#pragma once

#include <string>

#include "base/bytes.hpp"
#include "host/fd.hpp"

namespace kestrel::host {

// It does what the system allows.
class MemoryNote {
 public:
  explicit MemoryNote(std::string_view subject);

  [[nodiscard]] Bytes read() const;
  void append(ByteView bytes) const;
  void remove() const;

 private:
  [[nodiscard]] Fd open(int flags) const;

  std::string name_;
};

}  // namespace kestrel::host
