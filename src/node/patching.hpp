// Passes news of patches to the store, which decides whether to use them, and tells it when they cannot be had.
#pragma once

#include <set>

#include "fetch/fetcher.hpp"
#include "serve/announcer.hpp"
#include "serve/uploader.hpp"

namespace kestrel::node {

// What a version's fetch is doing, with that of the patches which it waits for.
struct Activity {
  bool wanting;    // packets are wanted now
  Time gained_at;  // the latest useful one
};
Activity activity_of(const assemble::Assembly& version, const catalogue::Catalogue& catalogue,
                     const assemble::Assembler& assembler);

class Patching {
 public:
  Patching(const catalogue::Catalogue& catalogue, assemble::Assembler& assembler, const fetch::Fetcher& fetcher,
           serve::Announcer& announcer, serve::Outputs& outputs);

  // A neighbour has named a patch. Its version waits at once, since the store may take a moment to answer.
  void on_head(Time now, const bundle::SignedHead& patch);
  void on_deferred(Time now, wire::Slot slot, const store::Deferred& deferred);

  // Call it every second or so, for as long as waiting().
  void review(Time now);
  [[nodiscard]] bool waiting() const { return !hopeful_at_.empty(); }

 private:
  [[nodiscard]] bool has_hope(const assemble::Assembly& version, Time& hopeful_at, Time now) const;

  const catalogue::Catalogue& catalogue_;
  assemble::Assembler& assembler_;
  const fetch::Fetcher& fetcher_;
  serve::Outputs& outputs_;
  std::set<bundle::VersionId> heard_;
  std::map<wire::Slot, Time> hopeful_at_;  // of each deferred version: when its patches last seemed within reach
};

}  // namespace kestrel::node
