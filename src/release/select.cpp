#include "release/select.hpp"

#include "bundle/names.hpp"

namespace kestrel::release {

Result<std::vector<store::BundleStatus>> select(disk::FileSystem& disk, const std::string& state,
                                                const crypto::PublicKey& publisher, const std::string& name) {
  std::vector<store::BundleStatus> bundles = KESTREL_TRY(store::read_bundles(disk, state, publisher));
  if (!name.empty()) std::erase_if(bundles, [&](const auto& known) { return known.newest.head->name != name; });
  if (bundles.empty()) return no_bundle(state, name);
  return bundles;
}

tl::unexpected<Error> no_bundle(const std::string& state, const std::string& name) {
  return failure(Error::Kind::not_found, "the state folder {} knows no bundle{} from this fleet's publisher",
                 bundle::shown(state), name.empty() ? "" : " named " + bundle::shown(name));
}

}  // namespace kestrel::release
