#include "app/host/access.hpp"

#include <grp.h>
#include <linux/limits.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <pwd.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>

#include "app/host/fd.hpp"

namespace kestrel::host {
namespace {

constexpr const char* kListAttribute = "system.posix_acl_access";
constexpr const char* kDefaultListAttribute = "system.posix_acl_default";
// By disk::AccessRule::Kind.
constexpr std::array<std::uint16_t, 4> kTags{ACL_USER, ACL_GROUP_OBJ, ACL_GROUP, ACL_OTHER};

// It can be read only by setting it, so that happens before there is a second thread.
std::atomic<std::uint32_t> process_mask = []() noexcept {  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)
  const mode_t mask = ::umask(0);
  ::umask(mask);
  return mask;
}();

bool means_no_list(int error) { return error == ENODATA || error == EOPNOTSUPP; }

}  // namespace

std::uint32_t creation_mask() { return process_mask; }

void set_creation_mask(std::uint32_t mask) {
  ::umask(mask);
  process_mask = mask;
}

bool lacks_until_restart(std::uint32_t group) {
  passwd user{}, *found = nullptr;
  std::vector<char> text(1 << 14);
  ::getpwuid_r(::geteuid(), &user, text.data(), text.size(), &found);
  if (found == nullptr || ::group_member(group) != 0 || ::getegid() == group) return false;
  std::vector<gid_t> groups(NGROUPS_MAX);
  int count = NGROUPS_MAX;
  return ::getgrouplist(user.pw_name, ::getegid(), groups.data(), &count) >= 0 &&
         std::count(groups.begin(), groups.begin() + count, group) > 0;
}

Result<disk::AccessList> read_access_list(const std::string& path, bool passed_on) {
  const char* attribute = passed_on ? kDefaultListAttribute : kListAttribute;
  ssize_t size = ::lgetxattr(path.c_str(), attribute, nullptr, 0);
  Bytes bytes(std::max<ssize_t>(size, 0));
  if (size > 0) size = ::lgetxattr(path.c_str(), attribute, bytes.data(), bytes.size());
  if (size < 0 && !means_no_list(errno)) return system_failure("read the access list of", path);
  disk::AccessList list;
  Reader in(ByteView(bytes).first(std::max<ssize_t>(size, 0)));
  for (in.fixed<std::uint32_t>(); in.left() >= sizeof(posix_acl_xattr_entry);) {
    const auto tag = in.fixed<std::uint16_t>();
    const auto kind = std::ranges::find(kTags, tag) - kTags.begin();
    const auto bits = in.fixed<std::uint16_t>();
    const auto id = in.fixed<std::uint32_t>();
    if (tag == ACL_MASK && passed_on) {  // it follows the rules that it limits
      for (disk::AccessRule& rule : list) rule.bits &= bits;
    }
    if (kind == std::ssize(kTags) || (tag == ACL_OTHER && !passed_on)) continue;
    list.push_back({static_cast<disk::AccessRule::Kind>(kind), id, bits});
  }
  return list;
}

Status write_access_list(const std::string& path, const disk::AccessList& list) {
  if (list.empty()) {
    if (::lremovexattr(path.c_str(), kListAttribute) == 0 || means_no_list(errno)) return {};
    return system_failure("remove the access list of", path);
  }
  struct stat found {};
  if (::lstat(path.c_str(), &found) < 0) return system_failure("find", path);
  Bytes bytes;
  Writer out(bytes);
  out.fixed<std::uint32_t>(POSIX_ACL_XATTR_VERSION);
  const auto add = [&](std::uint16_t tag, std::uint32_t bits, std::uint32_t id = ACL_UNDEFINED_ID) {
    out.fixed(tag);
    out.fixed(static_cast<std::uint16_t>(bits & 07));
    out.fixed(id);
  };
  add(ACL_USER_OBJ, found.st_mode >> 6);
  for (const disk::AccessRule& rule : list) add(kTags.at(static_cast<std::size_t>(rule.kind)), rule.bits, rule.id);
  add(ACL_MASK, found.st_mode >> 3);
  add(ACL_OTHER, found.st_mode);
  if (::lsetxattr(path.c_str(), kListAttribute, bytes.data(), bytes.size(), 0) == 0) return {};
  return system_failure("set the access list of", path);
}

}  // namespace kestrel::host
