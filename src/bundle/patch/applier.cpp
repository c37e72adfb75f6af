#include "bundle/patch/applier.hpp"

#include "bundle/patch/make.hpp"
#include "core/disk/files.hpp"

namespace kestrel::patch {
namespace {

// Beyond this many, only records that continue one are applied.
constexpr std::size_t kUnfinishedMax = 8;
constexpr std::uint64_t kRemadeBytesMax = 24 << 20;  // a few dictionaries
constexpr double kDeflateWork = 15;  // deflating a byte takes about this many times as long as patching one

double work_of(const Part& part) {
  if (part.kind != Part::Kind::record) return 0;
  return static_cast<double>(part.target.size) + kDeflateWork * static_cast<double>(part.deflated_bytes);
}

}  // namespace

Applier::Applier(std::vector<Patch> chain, const Plan& plan, ReadAt base, const bundle::Index& target,
                 disk::File* scratch)
    : chain_(std::move(chain)), base_(std::move(base)), target_(target), scratch_(scratch), wanted_(plan.segments) {
  for (const std::vector<const Part*>& parts : plan.parts) {
    todo_.emplace_back(parts.begin(), parts.end());
    for (const Part* part : parts) work_left_ += work_of(*part);
  }
  remaking_.resize(chain_.size());
  bases_.resize(chain_.size());
}

std::uint64_t Applier::scratch_bytes(const Plan& plan) {
  std::uint64_t bytes = 0;
  for (const std::vector<const Part*>& parts : std::span(plan.parts).first(plan.parts.size() - 1)) {
    for (const Part* part : parts) bytes += part->target.size;
  }
  return bytes;
}

Applier::Job Applier::open(std::size_t step, const Part& part) {
  const Table& table = *chain_[step].table;
  if (!bases_[step])
    bases_[step].emplace(std::bind_front(&Applier::read_before, this, step), table.base_bytes, table.members);
  Job job{&part, part.target};
  if (part.kind == Part::Kind::record) job.reader.emplace(part, chain_[step].records, *bases_[step]);
  return job;
}

Status Applier::remake(std::size_t step, const Part& part, std::uint64_t offset, ByteSpan out) {
  const auto has_it = [&](const Block& it) {
    return it.part == &part && it.offset <= offset && offset < it.offset + it.bytes.size();
  };
  while (!out.empty()) {
    if (const auto block = std::ranges::find_if(remade_, has_it); block != remade_.end()) {
      remade_.splice(remade_.begin(), remade_, block);
      const ByteView rest = ByteView(block->bytes).subspan(offset - block->offset);
      const std::size_t size = std::min(rest.size(), out.size());
      std::ranges::copy(rest.first(size), out.begin());
      offset += size, out = out.subspan(size);
      continue;
    }
    std::optional<Job>& job = remaking_[step];
    if (!job || job->part != &part || job->rest.offset > offset) job.emplace(open(step, part));
    Result<Bytes> bytes =
        job->reader->done() ? failure(Error::Kind::bad_input, "a record ends too soon") : job->reader->next();
    if (!bytes) return job.reset(), tl::unexpected(bytes.error());
    for (; remade_bytes_ > kRemadeBytesMax; remade_.pop_back()) remade_bytes_ -= remade_.back().bytes.size();
    remade_bytes_ += bytes->size();
    const Block& block = remade_.emplace_front(&part, job->rest.offset, std::move(*bytes));
    job->rest = Range::between(block.offset + block.bytes.size(), job->rest.end());
  }
  return {};
}

Status Applier::read_before(std::size_t step, std::uint64_t offset, ByteSpan out) {
  if (step == 0) return base_(offset, out);
  const Range range{offset, out.size()};
  for (const Part& part : chain_[step - 1].table->parts_of(range)) {
    const Range some = range.within(part.target);
    const ByteSpan into = out.subspan(some.offset - offset, some.size);
    if (part.kind == Part::Kind::copy) {
      KESTREL_TRY(read_before(step - 1, part.origin_of(some).offset, into));
    } else if (const auto place = places_.find(&part); place != places_.end()) {
      KESTREL_TRY(scratch_ == nullptr
                      ? remake(step - 1, part, some.offset, into)
                      : disk::read_exactly(*scratch_, place->second + some.offset - part.target.offset, into));
    } else {
      return failure(Error::Kind::not_found, "no patch gives these bytes");
    }
  }
  return {};
}

std::pair<std::uint32_t, std::uint32_t> Applier::segments_of(const Range& range) const {
  return {target_.segment_at(range.offset), target_.segment_at(range.end() - 1) + 1};
}

void Applier::drop(std::uint32_t segment) {
  wanted_.set(segment, false);
  unfinished_.erase(segment);
}

bool Applier::start_job() {
  for (; !is_last(); ++step_) {
    std::erase_if(todo_[step_], [&](const Part* part) {
      if (scratch_ != nullptr || !chain_[step_].arrived(part->record)) return false;
      work_left_ -= work_of(*part);
      return places_.emplace(part, 0).second;
    });
    if (!todo_[step_].empty()) break;
    if (scratch_ != nullptr) bases_[step_].reset();
  }
  if (!is_last() && scratch_ == nullptr) return false;
  std::list<const Part*>& todo = todo_[step_];
  for (auto next = todo.begin(); next != todo.end();) {
    const Part& part = **next;
    const auto [first, end] = is_last() ? segments_of(part.target) : std::pair(0U, wanted_.size());
    if (wanted_.find(true, first) >= end) {
      work_left_ -= work_of(part);
      next = todo.erase(next);
      continue;
    }
    const bool fits =
        unfinished_.size() < kUnfinishedMax || unfinished_.contains(first) || unfinished_.contains(end - 1);
    if (!fits || (part.kind == Part::Kind::record && !chain_[step_].arrived(part.record))) {
      ++next;
      continue;
    }
    job_.emplace(open(step_, part));
    todo.erase(next);
    return true;
  }
  return false;
}

// A copy goes a segment at a time, and passes over those that are not wanted.
Result<Bytes> Applier::advance(Job& job) {
  if (job.reader) return job.reader->next();
  const std::uint32_t segment = wanted_.find(true, target_.segment_at(job.rest.offset));
  const std::uint64_t start = segment < wanted_.size() ? target_.segments[segment].offset : job.rest.end();
  job.rest = Range::between(std::max(job.rest.offset, start), job.rest.end());
  if (job.rest.size == 0) return Bytes{};
  Bytes bytes(job.rest.within(range_of(target_.segments[segment])).size);
  KESTREL_TRY(read_before(step_, job.part->origin_of(job.rest).offset, bytes));
  return bytes;
}

Status Applier::keep(const Job& job, std::uint64_t offset, ByteView bytes) {
  const Range& target = job.part->target;
  KESTREL_TRY(scratch_->write(scratch_end_ + offset - target.offset, bytes));
  if (offset + bytes.size() == target.end())
    places_[job.part] = std::exchange(scratch_end_, scratch_end_ + target.size);
  return {};
}

std::vector<Applier::Made> Applier::collect(std::uint64_t offset, ByteView bytes) {
  std::vector<Made> made;
  if (bytes.empty()) return made;
  const Range range{offset, bytes.size()};
  const auto [first, end] = segments_of(range);
  for (auto at = wanted_.find(true, first); at < end; at = wanted_.find(true, at + 1)) {
    const bundle::Segment& segment = target_.segments[at];
    const Range some = range.within(range_of(segment));
    Unfinished& one = unfinished_[at];
    one.plain.resize(segment.plain.bytes);
    std::ranges::copy(bytes.subspan(some.offset - offset, some.size), &one.plain[some.offset - segment.offset]);
    one.filled += some.size;
    if (one.filled < segment.plain.bytes) continue;
    if (const auto fingerprint = bundle::check(segment.plain, one.plain))
      made.push_back({at, std::make_shared<const Bytes>(std::move(one.plain)), *fingerprint});
    drop(at);
  }
  return made;
}

std::optional<std::vector<Applier::Made>> Applier::step() {
  if (done() || (!job_ && !start_job())) return std::nullopt;
  Job& job = *job_;
  const Result<Bytes> bytes = advance(job);
  const Range given{job.rest.offset, bytes ? bytes->size() : 0};
  const bool failed = !bytes || (!is_last() && !keep(job, given.offset, *bytes));
  const Range passed = failed ? job.rest : given;
  std::vector<Made> made;
  if (is_last() && !failed) made = collect(given.offset, *bytes);
  if (is_last() && failed && passed.size > 0) {
    for (auto [at, end] = segments_of(passed); at < end; ++at) drop(at);
  }
  const double work =
      work_of(*job.part) * static_cast<double>(passed.size) / static_cast<double>(job.part->target.size);
  work_done_ += work;
  work_left_ -= work;
  job.rest = Range::between(passed.end(), job.rest.end());
  if (job.rest.size == 0) job_.reset();
  return made;
}

}  // namespace kestrel::patch
