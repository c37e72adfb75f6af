// Keeps what a user added to or changed in a bundle's folder, under OUT/_aside, and says so. Replaces nothing there.
#pragma once

#include "store/context.hpp"

namespace kestrel::store {

// The folders that hold what was set aside from one bundle, oldest first. None if they cannot be listed.
std::vector<std::string> list_aside(disk::FileSystem& disk, const std::string& out, const std::string& bundle_name);

class Aside {
 public:
  Aside(const Context& context, std::string bundle_name);

  // Both are durable on return. `relative` is a path in the bundle, and empty for its top.
  Status move(const std::string& top, const std::string& relative);
  Status copy(disk::File& file, const std::string& relative);

 private:
  // A free name whose folders exist.
  Result<std::string> place_for(const std::string& relative);
  // False if something else has one of the names.
  Result<bool> make_way(const std::string& path);
  void announce(const std::string& relative, const std::string& place);

  const Context& context_;
  std::string bundle_name_;
  std::string batch_;  // a folder that this object made
  std::uint64_t kept_ = 0;
};

}  // namespace kestrel::store
