// Gathers a version's index: from its own saved pages, from those of earlier versions, with its edits, and the rest
// from the swarm.
#pragma once

#include "bundle/patch/index_gatherer.hpp"
#include "store/records/page_file.hpp"
#include "store/shared/context.hpp"

namespace kestrel::store {

class IndexFetch {
 public:
  IndexFetch(const Context& context, SavedVersion& version);

  // Takes all that the disk has, and asks for the next pages. May be tried again after a failure.
  Status start(const std::vector<VersionId>& earlier);
  void put(const BlobRef& page, const SharedBytes& bytes);
  void save(const SavePagePackets& request);

  // Whether there is nothing more to wait for.
  [[nodiscard]] bool done() const { return refusal_ || gatherer_.assembler().wanted().empty(); }
  // Requires done(). A failure is final: the publisher signed an index that must not be used.
  [[nodiscard]] Result<bundle::Index> finish() const;
  // Syncs what has come, in its time. Returns when to call again.
  Time step(Time now);
  void flush();

 private:
  // Pages that could not be read may be nowhere else, so this tries them now and then.
  Time read_again(Time now);
  void ask_for(const Result<std::vector<BlobRef>>& missing);

  const Context& context_;
  SavedVersion& version_;
  patch::IndexGatherer gatherer_;
  records::ArrivingPages arriving_;
  records::PacketsOfPages saved_;  // by an earlier process, until their pages are asked for
  std::optional<Error> refusal_;
  bool doubts_disk_ = false;  // it should have had more pages than were read
  Time read_at_ = kNever, sync_at_ = kNever;
};

}  // namespace kestrel::store
