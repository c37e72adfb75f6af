// A few bytes that their own disk does not take. They are kept in memory, which needs no disk, and on the system's
// disk, which outlasts a restart.
#pragma once

#include <string>

#include "app/host/fd.hpp"
#include "core/base/bytes.hpp"

namespace kestrel::host {

// It does what the system allows. Only `owner` and root can read or write it.
class SpareNote {
 public:
  SpareNote(std::string_view subject, std::uint32_t owner);

  // The content of each copy that there is.
  [[nodiscard]] std::vector<Bytes> read() const;
  void append(ByteView bytes) const;
  void remove() const;

 private:
  [[nodiscard]] Fd open(const std::string& path, int flags) const;

  std::uint32_t owner_;
  std::vector<std::string> paths_;
};

}  // namespace kestrel::host
