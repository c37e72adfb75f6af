// Drives the reuse of local files for one download: whole segments to copy, and known parts of the others.
#pragma once

#include <deque>

#include "bundle/patch/range.hpp"
#include "bundle/reuse.hpp"
#include "store/records/page_file.hpp"
#include "store/serving/server.hpp"
#include "store/shared/context.hpp"
#include "store/staging/sharing.hpp"

namespace kestrel::store {

// What a download has yet to take from one tree.
struct Use {
  std::shared_ptr<const bundle::Index> index;  // whose stream the ranges are of
  patch::RangeSet wanted;
  patch::RangeSet doubtful;  // a list of chunks that has not come may name these
};
using Uses = std::map<std::string, Use>;  // by top

class Salvage {
 public:
  // `location` is where the version is staged, and has the `held` segments. It and the other bundles join `copies`.
  Salvage(const Context& context, const SavedVersion& version, const Location& location, const Bitmap& held,
          std::vector<bundle::LocalCopy> copies);

  // Call step() until planned(), then start() once.
  [[nodiscard]] bool planned() const;
  // The segments that are neither `held` nor in a copy. Nothing if a copy has no index, or some repeat others.
  [[nodiscard]] std::optional<Bitmap> novel(const Bitmap& held) const;
  // Fills in `local` and `reusable`, and returns the lists of chunks to fetch.
  PagesWanted start(Planned& plan);
  // Reads some of the local files. False if none need be read now, which it never is `at_once` while any are unread.
  bool step(bool at_once = false);

  // For all but the `held` segments. The wanted bytes are never more than those lack.
  [[nodiscard]] Uses uses(const Bitmap& held);
  // If not, that is empty.
  [[nodiscard]] bool may_take_more(const Bitmap& held) const;
  [[nodiscard]] bool awaits_lists() const;

  // The segments that are still to be copied.
  [[nodiscard]] const Bitmap& local() const { return reuse_.local(); }
  // Whether a step may add to those.
  [[nodiscard]] bool is_deciding() const { return reuse_.can_decide(); }
  [[nodiscard]] SharedBytes read_whole(std::uint32_t segment) const { return reuse_.read_whole(segment, &recogniser_); }
  // Whether that has failed because a copy does not answer. The next call then asks it again.
  bool take_hang() { return reuse_.take_hang(); }
  // Where a local segment's blocks could be shared from.
  [[nodiscard]] std::optional<Origin> origin_of(std::uint32_t segment) const;
  // The segment is held, or has been left to the swarm.
  void settle(std::uint32_t segment, bool held);
  // A failed sync has lost its copy.
  void copy_again(std::uint32_t segment) { reuse_.unsettle(segment); }

  // If the disk `has_room`, the list is kept there for the next process, until `end`.
  void put_list(const BlobRef& page, const SharedBytes& bytes, bool has_room = false);
  void end() { arriving_.remove_lists(); }
  // Takes an answer that lacks only `known`, and sends it once the segment's list of chunks is here.
  void recall(Recalled answer);
  // Sends that answer now, if its list is what it waits for.
  void hurry(std::uint32_t segment);
  // Sends one waiting answer if it can, and returns when to come back.
  Time poll(Time now);

 private:
  void want_list(std::uint32_t segment, PagesWanted& wanted);
  [[nodiscard]] bool ready(std::uint32_t segment) const;

  const Context& context_;
  VersionId version_;
  std::shared_ptr<const bundle::Index> index_;
  bundle::Recogniser& recogniser_;
  bundle::Reuse reuse_;
  std::map<BlobRef, SharedBytes> lists_;                                  // null while wanted
  std::map<std::uint32_t, std::vector<bundle::Reuse::Stretch>> sources_;  // by segment, once they are known
  records::ArrivingPages arriving_;
  bundle::Pages saved_lists_;  // by an earlier process
  Time sync_at_ = kNever;
  std::deque<Recalled> waiting_;
  bool started_ = false;
  std::uint64_t decided_bytes_ = 0;
};

}  // namespace kestrel::store
