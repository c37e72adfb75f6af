// Sees to it that no withdrawn version stays installed, whichever version is the target. A machine may hear of the
// withdrawal only through a later head's floor, hear of it with another output folder, or get the files back from a
// backup.
//
// The name alone proves nothing, since the user may take it after a withdrawal. What cannot be told from a withdrawn
// version stays too, but the withdrawal does not count as carried out.
#pragma once

#include "store/history.hpp"

namespace kestrel::store {

// Whether something has exactly this name. Where letter case is ignored, the path may lead to another bundle.
Result<bool> is_listed(disk::FileSystem& disk, const std::string& path);

// Why a withdrawal cannot take away what is at `path`.
Error cannot_remove(const std::string& path);

class Eviction {
 public:
  Eviction(const Context& context, History& history);

  // Does one short piece of work, and returns when to come back. A later time than `now` says that no withdrawn version
  // is installed. After a failure the next step tries again.
  Result<Time> step(Time now, const Ledger& target);

 private:
  // Another output folder than the peer's, locked for as long as this lives.
  struct Visit {
    Visit(const Context& home, const std::string& out, std::unique_ptr<disk::File> out_lock);

    std::unique_ptr<disk::File> lock;
    Config config;
    Context context;
    History history;
  };
  // Something under a bundle's name that has been found not to be the withdrawn version.
  struct Cleared {
    std::uint64_t digest = 0;
    Time until = kLongAgo;
  };

  // OUT/NAME in each output folder whose last version is withdrawn. The peer's own folder may have one whose record has
  // since moved to another, or to the past.
  [[nodiscard]] std::vector<std::string> suspects(const Ledger& target) const;
  // The record of the withdrawn version that is there.
  Result<std::optional<Ledger>> find_at(Time now, const std::string& path, const Ledger& target);
  // Returns whether it has been taken away.
  Result<bool> evict(const std::string& path, const Ledger& ledger, const Ledger& target);

  const Context& context_;
  History& history_;
  std::shared_ptr<const bundle::Index> empty_;
  std::optional<Visit> visit_;
  std::map<std::string, Cleared> cleared_;  // by path
  bool pruning_ = true;                     // an earlier process may have left off
  Time look_at_ = kLongAgo;
};

}  // namespace kestrel::store
