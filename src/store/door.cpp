#include "store/door.hpp"

#include "store/paths.hpp"

namespace kestrel::store {

Status make_door(const Context& context, const std::string& bundle_name) {
  return disk::make_folders(context.disk, paths::door(context.config.out, bundle_name));
}

Status make_behind_door(const Context& context, const std::string& folder, bool /*is_private*/) {
  return context.disk.make_folder(folder);
}

Status close_door_to_match(const Context& /*context*/, const std::string& /*bundle_name*/, const Earlier& /*tree*/) {
  return {};
}

}  // namespace kestrel::store
