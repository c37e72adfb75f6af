// Passes news of patches to the store, which decides whether to use them, and tells it when they cannot be had.
#pragma once

#include <set>

#include "swarm/cast/casts.hpp"
#include "swarm/fetch/fetcher.hpp"
#include "swarm/serve/announcer.hpp"
#include "swarm/serve/uploader.hpp"

namespace kestrel::node {

// A version's own patch, and the earlier ones that have been opened or are fetched for its sake.
std::vector<const assemble::Assembly*> patches_for(const assemble::Assembly& version,
                                                   const catalogue::Catalogue& catalogue,
                                                   const assemble::Assembler& assembler);

// What a version's fetch is doing, with that of the patches which it waits for.
struct Activity {
  bool wanting;                   // packets are wanted now
  Time gained_at;                 // the latest useful one
  std::uint64_t patch_bytes = 0;  // that have come
};
Activity activity_of(const assemble::Assembly& version, const catalogue::Catalogue& catalogue,
                     const assemble::Assembler& assembler);

class Patching {
 public:
  Patching(const catalogue::Catalogue& catalogue, assemble::Assembler& assembler, const fetch::Fetcher& fetcher,
           const cast::Casts& casts, serve::Announcer& announcer, serve::Outputs& outputs);

  // A neighbour has named a patch. Its version waits at once, since the store may take a moment to answer.
  void on_head(Time now, const bundle::SignedHead& patch);
  void on_deferred(Time now, wire::Slot slot, const store::Deferred& deferred);

  // Call it every second or so, for as long as waiting().
  void review(Time now);
  [[nodiscard]] bool waiting() const { return !hopeful_at_.empty(); }

 private:
  // The site has had the version, but not its patches.
  struct PassedBy {
    Time since;
    double patch_bytes;  // that had come by then
  };

  void tell_store(Time now, const bundle::SignedHead& patch);
  // Of those that answer and are dependable.
  bool any_parent(Time now, const bundle::VersionId& id, const std::function<bool(const fetch::Offer&)>& test) const;
  void review(Time now, const assemble::Assembly& version, Time& hopeful_at);
  void review_site(Time now, const assemble::Assembly& version);

  const catalogue::Catalogue& catalogue_;
  assemble::Assembler& assembler_;
  const fetch::Fetcher& fetcher_;
  const cast::Casts& casts_;
  serve::Outputs& outputs_;
  std::set<bundle::VersionId> heard_;
  Time reviewed_at_ = kLongAgo;
  std::map<wire::Slot, Time> hopeful_at_;  // of each deferred version: when its patches last seemed within reach
  std::map<wire::Slot, std::vector<bundle::SignedHead>> forgone_;  // by version: the patches that were not
  std::map<wire::Slot, PassedBy> passed_by_;
  std::set<wire::Slot> retried_;  // versions whose patches were taken up again, and have brought nothing since
};

}  // namespace kestrel::node
