// Finds the bytes of a new version in local files: whole segments by their hashes, then whole files and duplicates,
// then chunks.
//
// Nothing on the disk is trusted. Every byte handed out has just been read and has passed a hash that the new
// version's index commits to, so local files may change or vanish at any time, and that costs only a download.
#pragma once

#include <deque>
#include <set>

#include "bundle/chunk_list.hpp"
#include "bundle/lookalikes.hpp"
#include "bundle/recogniser.hpp"

namespace kestrel::bundle {

// For one thread at a time. Call step() until planned(). From then on call decide() until it has no work, and again
// after each settle().
class Reuse {
 public:
  // `missing` marks the segments to look for. Earlier copies are preferred. Does no I/O.
  Reuse(disk::FileSystem& disk, std::shared_ptr<const Index> index, Bitmap missing, std::vector<LocalCopy> copies);

  // The version's own files may have been an earlier version's, and still have its bytes where they lack their own.
  void look_in_place() { looks_in_place_ = true; }

  // Reads a few MB of the copies.
  void step();
  // True from the start if every copy has an index.
  [[nodiscard]] bool planned() const { return unknown_.empty(); }
  [[nodiscard]] bool surveyed() const { return planned() && (surveyed_ == dropped_.size() || reusable_.count() == 0); }

  // Segments that the copies should hold whole, and that are not settled.
  [[nodiscard]] const Bitmap& local() const { return local_; }
  // Those that must not be fetched yet. What they may repeat is still to be read, or to arrive.
  [[nodiscard]] const Bitmap& undecided() const { return undecided_; }
  // Those of the others that the copies may have a part of. Each needs its list of chunks fetched.
  [[nodiscard]] const Bitmap& reusable() const { return reusable_; }

  [[nodiscard]] bool awaits_any() const { return !waiters_.empty(); }
  [[nodiscard]] bool can_decide() const { return !decidable_.empty(); }
  // Returns a segment that was undecided, if one could be decided now. It may have become local or reusable.
  std::optional<std::uint32_t> decide();
  // The segment is `held` in the version's own files, or has been left to the swarm.
  void settle(std::uint32_t segment, bool held);
  // It was local, and is to be copied once more.
  void unsettle(std::uint32_t segment) { local_.set(segment); }

  // Whether a copy has stopped answering. It is then not asked until this has been called.
  bool take_hang() { return !std::exchange(hung_, {}).empty(); }
  // A local segment, or null if it must be fetched after all.
  [[nodiscard]] SharedBytes read_whole(std::uint32_t segment, Recogniser* recogniser = nullptr) const;
  struct Source {
    const LocalCopy* copy;  // its index is never null here
    std::uint64_t offset;   // in that index's stream
  };
  // For whoever wants to clone the blocks of a local segment, if they lie together in another tree.
  [[nodiscard]] std::optional<Source> source_of(std::uint32_t segment) const;

  struct Range {
    std::uint32_t offset;  // within the segment's blob
    Bytes bytes;
  };
  // What the copies have of a reusable segment's blob, which may be all or none: in order, with touching ranges
  // joined. `chunk_list` has passed its hash. Before surveyed() it finds less.
  [[nodiscard]] std::vector<Range> read_parts(std::uint32_t segment, ByteView chunk_list);

  struct Stretch {
    CopyPlace start;
    std::uint32_t bytes;
    bool has_gaps = false;
  };
  // All that it reads of the copies for a segment, and so no more than that is long. Nothing while that cannot be
  // told, as when the segment is reusable and `chunk_list` is null.
  [[nodiscard]] std::optional<std::vector<Stretch>> sources_of(std::uint32_t segment, const SharedBytes& chunk_list);
  // Until then they may be any of these: the segments of the copies that the new version lacks.
  [[nodiscard]] const std::vector<Stretch>& dropped() const { return dropped_; }
  [[nodiscard]] const std::vector<LocalCopy>& copies() const { return copies_; }

 private:
  using Place = CopyPlace;
  struct KnownChunk {
    ChunkHash hash;
    Place place;
  };

  void offer(const BlobRef& plain, Place place);
  void cut_unknown_copy();
  void finish_plan();
  [[nodiscard]] bool has_promising_lookalikes(std::uint32_t segment) const;
  // The earlier segments that it is worth waiting for. `depths` has how long a chain each of those waits for.
  std::set<std::uint32_t> sources_to_await(std::uint32_t segment, std::vector<std::uint8_t>& depths) const;
  void leave_undecided(std::uint32_t segment, const std::set<std::uint32_t>& awaited);
  // What its lookalikes make of a segment, and what its duplicates add to that. Zeros stand for the rest.
  [[nodiscard]] std::vector<Bytes> read_guesses(std::uint32_t segment) const;
  [[nodiscard]] bool has_guesses(std::uint32_t segment) const;
  void survey(const Stretch& stretch);
  [[nodiscard]] std::optional<Place> find_surveyed(const Chunk& chunk);
  [[nodiscard]] Bytes read(Place place, std::size_t bytes) const;

  // Returns whether the copy has answered.
  bool attempt(std::size_t copy, const std::function<void(disk::FileSystem&)>& task) const;

  disk::FileSystem& disk_;
  mutable std::set<std::size_t> hung_;  // copies
  std::shared_ptr<const Index> index_;
  std::vector<LocalCopy> copies_;
  Bitmap missing_, local_, undecided_, reusable_;
  Bitmap guessed_;                            // segments that their lookalikes make whole
  std::optional<std::uint16_t> own_;          // among the copies
  std::vector<std::uint32_t> by_hash_;        // the segments, in order of their plain hashes
  std::vector<std::optional<Place>> places_;  // of each segment that a copy has, or will have, in one piece
  std::map<std::uint32_t, Lookalike> lookalikes_;
  std::map<std::uint32_t, int> misses_;  // by entry: the segments within it that its lookalike failed, less the others

  std::multimap<std::uint32_t, std::uint32_t> waiters_;  // for each missing segment, the undecided ones that repeat it
  std::map<std::uint32_t, std::size_t> awaited_;         // for each of those, how many it still waits for
  std::deque<std::uint32_t> decidable_;
  bool looks_in_place_ = false;

  std::vector<std::uint16_t> unknown_;  // copies that came without an index and are not yet cut, last first
  std::uint64_t cut_bytes_ = 0;         // of the one in hand
  std::vector<Stretch> dropped_;
  std::size_t surveyed_ = 0;  // of those
  std::vector<KnownChunk> chunks_;
  bool chunks_sorted_ = true;
};

}  // namespace kestrel::bundle
