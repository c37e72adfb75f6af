#include "app/host/hung_path.hpp"

#include <filesystem>

#include "app/host/mounts.hpp"
#include "app/host/patience.hpp"

namespace kestrel::host {
namespace {

namespace fs = std::filesystem;

constexpr Duration kLinkPatience = 2s;
constexpr int kLinksMax = 40;  // as in the kernel

struct Walk {
  fs::path reached;
  int links_left = kLinksMax;

  void follow(const fs::path& path) {
    for (const fs::path& name : path) {
      if (name.empty() || name == ".") continue;
      reached = name == ".." ? reached.parent_path() : reached / name;
      if (links_left == 0) continue;
      const std::optional<fs::path> target = within(kLinkPatience, [link = reached] {
        std::error_code not_a_link;
        return fs::read_symlink(link, not_a_link);
      });
      if (!target) links_left = 0;
      if (!target || target->empty()) continue;
      --links_left;
      reached = reached.parent_path();
      follow(*target);
    }
  }
};

}  // namespace

store::DriveRecord locate_hung_folder(const std::string& given) {
  std::error_code no_working_folder;
  Walk walk;
  walk.follow(fs::absolute(given, no_working_folder));
  const std::vector<Mount> mounts = parse_mounts(read_mount_table());
  const Mount* holder = holder_of(mounts, walk.reached);
  return {given, walk.reached, holder != nullptr && holder->point != "/" ? holder->point : ""};
}

}  // namespace kestrel::host
