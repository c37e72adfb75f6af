// Carries out a plan in short steps while the patches arrive, and gives segments that have passed their signed hashes.
// One that fails is left out, and costs only its fetch.
//
// In a chain, what the earlier patches make goes to a scratch file, and nothing is checked before the end. With no
// such file it is made whenever it is read.
#pragma once

#include <deque>
#include <list>

#include "bundle/patch/plan.hpp"
#include "bundle/patch/record.hpp"
#include "bundle/recogniser.hpp"
#include "core/disk/file_system.hpp"

namespace kestrel::patch {

class Applier {
 public:
  struct Patch {
    const Table* table;
    ReadAt records;
    std::function<bool(const Range&)> arrived;
  };
  struct Made {
    std::uint32_t segment;
    SharedBytes plain;
    crypto::Fingerprint fingerprint;
  };

  // The tables, `target` and `scratch` must outlive it. The last may be null.
  Applier(std::vector<Patch> chain, const Plan& plan, ReadAt base, const bundle::Index& target, disk::File* scratch);

  // The size that the scratch file grows to.
  static std::uint64_t scratch_bytes(const Plan& plan);

  // Applies one block. Nothing if it must wait for more of the patches, or is done.
  std::optional<std::vector<Made>> step();
  // The segment has come some other way.
  void drop(std::uint32_t segment);

  [[nodiscard]] bool done() const { return wanted_.count() == 0 || (todo_.back().empty() && !job_); }
  // Processor time, in the bytes that could be patched in it.
  [[nodiscard]] double work_done() const { return work_done_; }
  [[nodiscard]] double work_left() const { return work_left_; }

 private:
  struct Job {
    const Part* part;
    Range rest;  // of the target
    std::optional<RecordReader> reader;
  };
  struct Unfinished {
    Bytes plain;
    std::uint64_t filled = 0;
  };

  struct Block {
    const Part* part;
    std::uint64_t offset;  // in that patch's target
    Bytes bytes;
  };

  [[nodiscard]] bool is_last() const { return step_ + 1 == chain_.size(); }
  [[nodiscard]] std::pair<std::uint32_t, std::uint32_t> segments_of(const Range& range) const;
  // Of the stream that a patch of the chain starts from.
  Status read_before(std::size_t step, std::uint64_t offset, ByteSpan out);
  // Of what a record of that patch makes.
  Status remake(std::size_t step, const Part& part, std::uint64_t offset, ByteSpan out);
  Job open(std::size_t step, const Part& part);
  bool start_job();
  Result<Bytes> advance(Job& job);
  Status keep(const Job& job, std::uint64_t offset, ByteView bytes);
  std::vector<Made> collect(std::uint64_t offset, ByteView bytes);

  std::vector<Patch> chain_;
  ReadAt base_;
  const bundle::Index& target_;
  disk::File* scratch_;
  std::map<const Part*, std::uint64_t> places_;  // of the records that have come: in the scratch file, if there is one
  std::vector<std::optional<Job>> remaking_;     // by patch
  std::list<Block> remade_;                      // the latest used first
  std::uint64_t remade_bytes_ = 0;
  std::uint64_t scratch_end_ = 0;

  std::vector<std::list<const Part*>> todo_;  // by patch
  std::size_t step_ = 0;
  std::deque<std::optional<Expansion>> bases_;  // by patch
  std::optional<Job> job_;
  Bitmap wanted_;
  std::map<std::uint32_t, Unfinished> unfinished_;  // segments that other records have parts of
  double work_done_ = 0, work_left_ = 0;
};

}  // namespace kestrel::patch
