// Gathers a version's index: from its own saved pages, from those of earlier versions, with its edits, and the rest
// from the swarm.
#pragma once

#include "bundle/pages.hpp"
#include "records/page_file.hpp"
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
  [[nodiscard]] bool done() const { return refusal_ || assembler_.wanted().empty(); }
  // Requires done(). A failure is final: the publisher signed an index that must not be used.
  [[nodiscard]] Result<bundle::Index> finish() const;
  // Syncs what has come, in its time. Returns when to call again.
  Time step(Time now);
  void flush();

 private:
  // Pages that could not be read may be nowhere else, so this tries them now and then.
  Time read_again(Time now);
  // Adds those of these pages, and of the ones beneath them, that are at hand, and asks for the others.
  void seek(std::vector<BlobRef> pages);

  const Context& context_;
  SavedVersion& version_;
  bundle::IndexAssembler assembler_;
  records::ArrivingPages arriving_;
  bundle::Pages at_hand_;
  std::vector<BlobRef> awaiting_edits_;  // not asked for, since the page of edits may make them
  records::PacketsOfPages saved_;        // by an earlier process, until their pages are asked for
  std::optional<Error> refusal_;
  bool doubts_disk_ = false;  // it should have had more pages than were read
  Time read_at_ = kNever, sync_at_ = kNever;
};

}  // namespace kestrel::store
