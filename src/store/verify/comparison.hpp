// Holds a copy on the disk against its index, once, and lists all that differs.
#pragma once

#include "bundle/index.hpp"
#include "bundle/work.hpp"
#include "core/base/time.hpp"
#include "core/disk/file_system.hpp"

namespace kestrel::verify {

struct Difference {
  enum class Kind : std::uint8_t {
    missing,
    extra,
    differs,
    unchecked,  // nothing is known against the file, but some of it could not be read from the medium
    doubtful,   // it shares a failed segment with a file that differs, and the index has no hash to clear it
  };
  Kind kind;
  std::string path;    // raw bytes, starting with the bundle's own path: print it with bundle::shown
  std::string detail;  // what differs, or what kept it from being checked
  bool operator==(const Difference&) const = default;
};
std::string_view to_string(Difference::Kind kind);

// Waits for that long. If it is empty, nothing is waited for.
using Pause = std::function<void(Duration)>;

// Is told which segments had wrong content or could not be read, if any had.
using OnFlaws = std::function<void(std::vector<std::uint32_t>)>;

// In order of path. A missing or extra folder is named, and its contents are not.
std::vector<Difference> compare(disk::FileSystem& disk, const std::string& top, const bundle::Index& index,
                                const bundle::ParallelFor& parallel = {}, const bundle::OnProgress& progress = {},
                                const Pause& pause = {}, const OnFlaws& on_flaws = {});

// The same for names, kinds, sizes and databases' logs alone. It reads no content.
std::vector<Difference> compare_names(disk::FileSystem& disk, const std::string& top, const bundle::Index& index);

}  // namespace kestrel::verify
