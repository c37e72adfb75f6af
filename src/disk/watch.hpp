// Hears from the system when programs on this machine open or change the files of one tree.
//
// It misses a write through a memory mapping, though not the opening before it, and a write by way of another name for
// the file, unless that name's folder is watched too.
#pragma once

#include <map>
#include <string>

#include "base/result.hpp"

namespace kestrel::disk {

class Watch {
 public:
  struct News {
    // By tag and name, which is empty for the watched path itself: whether it has changed, or was only opened.
    std::map<std::pair<std::uint32_t, std::string>, bool> names;
    // A watched path may lead elsewhere now, or news has been lost. Only a new Watch can be relied on.
    bool broken = false;
  };

  virtual ~Watch() = default;

  // Watches a file, or a folder and those names in it that begin with `prefix`. Follows no link at the end. Fails with
  // no_space when the system allows no more.
  virtual Status add(const std::string& path, std::uint32_t tag, const std::string& prefix = "") = 0;
  // All that has happened from the last call up to this one.
  virtual News take() = 0;
  // How many Watches this file system has given out that still exist.
  [[nodiscard]] virtual std::size_t count() const = 0;
};

}  // namespace kestrel::disk
