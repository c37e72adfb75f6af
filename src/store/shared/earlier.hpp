// A tree that OUT/NAME shows, or once did.
#pragma once

#include "store/shared/context.hpp"

namespace kestrel::store {

struct Earlier {
  std::string top;
  // The rest comes from the record of the version that it holds, and is empty if there is none.
  std::shared_ptr<const bundle::Index> index;
  bool is_private = false;
  std::int64_t stamp_ns = 0;
  inspect::Stamps stamps;
  std::int64_t proven_ns = 0;  // 0 where the file system's times are not to be trusted
  std::optional<bundle::SignedHead> head;

  static Earlier of(disk::FileSystem& disk, std::string top, const Ledger& ledger,
                    std::shared_ptr<const bundle::Index> index) {
    const std::int64_t proven_ns = disk.may_lack_modes(top) ? 0 : ledger.proven_ns;
    return {std::move(top), std::move(index), ledger.head->is_private, ledger.stamp_ns, ledger.stamps,
            proven_ns,      ledger.head};
  }
};

}  // namespace kestrel::store
