// A publisher's copy in OUT/NAME may lose segments that no other machine has yet. This gives them back from the files
// that the version was published from, and has them served from there meanwhile.
//
// It stands between a Download and the Node, and answers what the one asks of the other as a neighbour would.
#pragma once

#include "store/download.hpp"

namespace kestrel::store {

class OriginFeed final : private Outputs {
 public:
  OriginFeed(const Context& context, const Ledger& ledger, std::shared_ptr<Location> location);

  // The one to give the Download.
  [[nodiscard]] const Context& context() const { return overheard_; }
  // Does one short piece of work, and returns when to come back.
  Result<Time> step(Time now, Download& download);
  // A read of a segment that the Download lacks has failed.
  void doubt(std::uint32_t segment);

 private:
  void notify(Notice notice) override;
  void wake(Lane lane) override { outputs_.wake(lane); }
  void want(std::uint32_t segment, bool fetch);

  Outputs& outputs_;
  Context overheard_;
  const Ledger& ledger_;
  std::shared_ptr<Location> location_;
  std::string snapshot_;
  PutBack reader_;
  Bitmap settled_;  // all but the segments to look for
  Bitmap taken_;    // of the others, those that the Download would take
  Bitmap offered_;  // segments that the Node serves on this feed's word
  bool blocked_ = false;
  Time look_at_ = kLongAgo;
};

}  // namespace kestrel::store
