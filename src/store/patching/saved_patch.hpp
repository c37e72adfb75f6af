// One patch that this peer has open: it is served as far as it is here, and fetched as far as it is wanted.
//
// To the Node it is one more version. It keeps no ledger: its segments are checked by their hashes when it is opened.
#pragma once

#include "bundle/pages.hpp"
#include "bundle/patch/range.hpp"
#include "store/records/packet_log.hpp"
#include "store/shared/context.hpp"

namespace kestrel::store {

class SavedPatch {
 public:
  // Sends its Opened. Unless its index is given, that is fetched. Does no I/O.
  SavedPatch(const Context& context, bundle::SignedHead head, std::optional<bundle::Index> index);
  SavedPatch(const SavedPatch&) = delete;
  SavedPatch& operator=(const SavedPatch&) = delete;
  ~SavedPatch() = default;

  [[nodiscard]] const bundle::SignedHead& head() const { return head_; }
  [[nodiscard]] patch::Range table() const;

  // False if the request is about another version, and so has not been answered.
  bool handle(const Request& request);
  void doubt(std::uint32_t segment) { doubts_.push_back(segment); }
  // Does one short piece of work, and returns when to come back.
  Time step(Time now);
  void flush();
  // Sends its Closed, and deletes it. Nothing else may be called afterwards.
  void remove();

  // The disk has refused it, so it can only be removed.
  [[nodiscard]] bool failed() const { return failed_; }
  [[nodiscard]] bool awaits_index() const { return arriving_.has_value(); }
  // Of all of it. One that was found on the disk counts as whole until it has been checked.
  [[nodiscard]] std::uint64_t bytes_missing() const;
  // Whether it is known what is here. The next two and read() require that.
  [[nodiscard]] bool planned() const { return planned_; }
  [[nodiscard]] bool holds(const patch::Range& range) const;
  // What it would take to hold these too.
  [[nodiscard]] std::uint64_t bytes_missing(const patch::RangeSet& ranges) const;
  // Takes the place of what was wanted.
  void want(const patch::RangeSet& ranges);
  // The same for the table, and at most so many of the first bytes.
  void want_opening(std::uint64_t record_bytes);
  Status read(std::uint64_t offset, ByteSpan out) const;

  // What this process has fetched of it: from when it could first be asked for, to the latest segment.
  struct Fetched {
    std::uint64_t bytes = 0;
    Time began_at = kNever, ended_at = kLongAgo;
  };
  [[nodiscard]] const Fetched& fetched() const { return fetched_; }

 private:
  void take(const PutPage& request);
  void take(const PutSegment& request);
  void take(const SavePackets& request);
  void take(const DiscardPackets& request);
  void take(const Recall& request);

  Result<Time> advance(Time now);
  Status open();
  [[nodiscard]] Bitmap segments_of(const patch::RangeSet& ranges) const;
  void check(std::uint32_t segment);
  void announce_plan(const Bitmap& in_hand);
  Status commit();

  const Context& context_;
  bundle::SignedHead head_;
  std::string folder_;
  std::optional<bundle::IndexAssembler> arriving_;  // until the index is saved
  std::shared_ptr<const bundle::Index> index_;
  std::unique_ptr<disk::File> data_;
  std::optional<records::PacketLog> packets_;
  patch::RangeSet ranges_wanted_;
  Bitmap held_, wanted_;
  std::uint32_t checked_ = 0;  // segments, before it is planned
  std::vector<std::uint32_t> doubts_;
  bool planned_ = false, failed_ = false, unsaved_ = false;
  Time commit_at_ = kNever;
  Fetched fetched_;
  std::uint64_t put_bytes_ = 0;  // since the last step
};

}  // namespace kestrel::store
