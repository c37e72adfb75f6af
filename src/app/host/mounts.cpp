#include "app/host/mounts.hpp"

#include <charconv>
#include <iterator>
#include <sstream>

#include "app/host/system.hpp"
#include "store/records/paths.hpp"

namespace kestrel::host {
namespace {

using records::paths::within;

constexpr std::size_t kTableBytesMax = 64 << 20;

// The kernel writes a space, and the like, as a backslash and three octal digits.
std::string unescaped(std::string_view text) {
  std::string plain;
  for (std::size_t i = 0; i < text.size(); ++i) {
    auto letter = static_cast<unsigned char>(text[i]);
    if (letter == '\\' && i + 3 < text.size()) {
      std::from_chars(text.data() + i + 1, text.data() + i + 4, letter, 8);
      i += 3;
    }
    plain += static_cast<char>(letter);
  }
  return plain;
}

// `path` must lie within `from`.
std::string moved(const std::string& path, const std::string& from, const std::string& to) {
  return path == from ? to : disk::join(to, path.substr(from.size() + (from.ends_with('/') ? 0 : 1)));
}

}  // namespace

bool Mount::is_local_disk() const {
  constexpr std::array kWithoutDevice{"overlay", "zfs", "ubifs", "jffs2"};
  return !device.starts_with("0:") || source.starts_with("/dev/") || std::ranges::count(kWithoutDevice, type) > 0;
}

std::vector<Mount> parse_mounts(std::string_view text) {
  std::vector<Mount> mounts;
  std::istringstream lines{std::string(text)};
  for (std::string line; std::getline(lines, line);) {
    std::istringstream in(line);
    const std::vector<std::string> words{std::istream_iterator<std::string>(in), {}};
    const auto dash = std::ranges::find(words, "-");
    if (dash - words.begin() < 6 || words.end() - dash < 3) continue;
    const std::string of_disk = fmt::format(",{},", words.back());
    const auto has = [&](std::string_view option) { return of_disk.find(option) != std::string::npos; };
    const auto names_master = [](const std::string& word) { return word.starts_with("master:"); };
    const bool shut_down = has(",emergency_ro,") || has(",shutdown,");
    mounts.push_back({words[2], unescaped(words[3]), unescaped(words[4]), dash[1], dash[2], words[5].starts_with("ro"),
                      has(",ro,") || shut_down, words.back(), shut_down,
                      std::any_of(words.begin() + 6, dash, names_master), words[5]});
  }
  return mounts;
}

std::string read_mount_table(std::string_view process) {
  return read_input(fmt::format("/proc/{}/mountinfo", process), kTableBytesMax).value_or("");
}

// Of the mounts above a path, one that was made later, or deeper, hides the rest.
const Mount* holder_of(const std::vector<Mount>& mounts, const std::string& path) {
  const Mount* holder = nullptr;
  for (const Mount& mount : mounts) {
    if (within(path, mount.point) && (holder == nullptr || mount.point.size() >= holder->point.size())) holder = &mount;
  }
  return holder;
}

std::vector<Mount> without_self_binds(const std::vector<Mount>& mounts) {
  std::vector<Mount> kept;
  for (const Mount& mount : mounts) {
    const Mount* above = mount.point == "/" ? nullptr : holder_of(mounts, disk::parent_of(mount.point));
    if (above == nullptr || above->device != mount.device ||
        moved(mount.point, above->point, above->root) != mount.root)
      kept.push_back(mount);
  }
  return kept;
}

std::vector<std::string> other_paths_of(const std::vector<Mount>& mounts, const std::string& path) {
  std::vector<std::string> others;
  const auto add_others_of = [&](const std::string& shown) {
    const Mount* holder = holder_of(mounts, shown);
    if (holder == nullptr) return;
    const std::string inner = moved(shown, holder->point, holder->root);
    for (const Mount& mount : mounts) {
      if (&mount == holder || mount.device != holder->device || !within(inner, mount.root)) continue;
      std::string other = moved(inner, mount.root, mount.point);
      if (holder_of(mounts, other) == &mount) others.push_back(std::move(other));
    }
  };
  add_others_of(path);
  for (const Mount& mount : mounts) {
    if (mount.point != path && within(mount.point, path)) add_others_of(mount.point);
  }
  return others;
}

}  // namespace kestrel::host
