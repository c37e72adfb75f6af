// Drives the reuse of local files for one download: whole segments to copy, and known parts of the others.
#pragma once

#include <deque>

#include "bundle/reuse.hpp"
#include "store/shared/context.hpp"

namespace kestrel::store {

class Salvage {
 public:
  Salvage(const Context& context, const VersionId& version, std::shared_ptr<const bundle::Index> index,
          const Bitmap& held, std::vector<bundle::LocalCopy> copies);

  // Call step() until planned(), then start() once.
  [[nodiscard]] bool planned() const { return reuse_.planned(); }
  // Fills in `local` and `reusable`, and returns the lists of chunks to fetch.
  PagesWanted start(Planned& plan);
  // Reads some of the local files. False if none are left to read.
  bool step();

  // The segments that are still to be copied.
  [[nodiscard]] const Bitmap& local() const { return local_; }
  [[nodiscard]] std::optional<bundle::Reuse::Whole> read_whole(std::uint32_t segment) const;
  // The segment is held, or has been left to the swarm.
  void settle(std::uint32_t segment);
  // A failed sync has lost its copy.
  void copy_again(std::uint32_t segment) { local_.set(segment); }

  void put_list(const BlobRef& page, const SharedBytes& bytes);
  // Takes an answer that lacks only `known`, and sends it once the segment's list of chunks is here.
  void recall(Recalled answer);
  // Sends that answer now, if its list is what it waits for.
  void hurry(std::uint32_t segment);
  // Sends one waiting answer if it can, and returns when to come back.
  Time poll(Time now);

 private:
  [[nodiscard]] bool ready(std::uint32_t segment) const;

  const Context& context_;
  VersionId version_;
  std::shared_ptr<const bundle::Index> index_;
  bundle::Reuse reuse_;
  Bitmap local_, reusable_;
  std::map<BlobRef, SharedBytes> lists_;  // null while wanted
  std::deque<Recalled> waiting_;
};

}  // namespace kestrel::store
