#include "store/upgrade.hpp"

namespace kestrel::store {

Result<bool> earlier_switch_was_made(disk::FileSystem& /*disk*/, const std::string& /*state*/,
                                     const Ledger& /*ledger*/) {
  return false;
}

Status upgrade_workshop(const Context& /*context*/, const std::string& /*bundle_name*/,
                        std::span<const Ledger* const> /*ledgers*/) {
  return {};
}

}  // namespace kestrel::store
