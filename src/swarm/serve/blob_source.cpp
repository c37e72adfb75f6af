#include "swarm/serve/blob_source.hpp"

#include "core/code/encoder.hpp"
#include "swarm/serve/quota.hpp"

namespace kestrel::serve {
namespace {

using assemble::SegmentState;

constexpr std::size_t kChildReadsMax = 32;  // however fast it changes its requests
constexpr std::size_t kReadersMax = 16;     // the children whose reads are with the store at once

std::optional<bundle::BlobRef> blob_of(const assemble::Assembly& assembly, const wire::Request& request) {
  if (request.page) return assembly.fits_page(*request.page) ? request.page : std::nullopt;
  if (!assembly.blobs || !request.segment || *request.segment >= assembly.blobs->size()) return std::nullopt;
  return assembly.blob_of(*request.segment, request.form.plain);
}

}  // namespace

std::optional<Upload> BlobSource::upload_for(wire::Request request) const {
  const assemble::Assembly* assembly = assembler_.assemblies().find(request.slot);
  const auto blob = assembly == nullptr ? std::nullopt : blob_of(*assembly, request);
  if (!blob) return std::nullopt;
  Upload upload{.request = request, .version = assembly->head.id(), .blob = *blob};
  upload.layout = request.form.layout(assembly->head->geometry, *blob);
  upload.in_flight.resize(upload.layout->groups());
  return upload.restate(std::move(request)) ? std::optional(std::move(upload)) : std::nullopt;
}

bool BlobSource::supply(Child& child, Upload& upload, Effort effort) {
  if (upload.has_blob() || upload.reading) return true;
  const wire::Request& request = upload.request;
  if (!request.page && assembler_.at(request.slot).segments[*request.segment] != SegmentState::held)
    return can_recode(upload);
  if (effort == Effort::none) return true;
  upload.bytes = cache_.get(upload.blob);
  if (upload.bytes) upload.charge = account_.charge(upload.blob);
  if (request.page && request.mode == Mode::follow && catalogue_.versions().at(request.slot).stage == wire::Stage::head)
    return true;  // it is on its way
  if (upload.bytes || effort != Effort::disk || child.reads.size() >= kChildReadsMax) return true;
  // It came as its other blob, and cannot be read until it has been written.
  if (request.segment && !request.page && assembler_.is_unwritten(upload.version, *request.segment)) return true;
  upload.reading = true;
  upload.charge = account_.charge(upload.blob);
  child.reads.push_back(upload.blob);
  if (request.page) {
    outputs_.submit(store::ReadPage{upload.version, upload.blob, request.segment});
  } else if (Reads& reads = reads_[upload.version]; std::ranges::count(reads.all, upload.blob, &Read::blob) == 0) {
    reads.all.push_back({{upload.version, *request.segment, upload.blob}, child.neighbour->connection()});
    submit_next(reads);
  }
  return true;
}

void BlobSource::submit_next(Reads& reads) {
  std::set<link::ConnectionId> readers;
  for (std::size_t i = 0; i < reads.all.size(); ++i) {
    readers.insert(reads.all[i].child);
    if (readers.size() > kReadersMax) return;
    if (i == reads.submitted) outputs_.submit(reads.all[reads.submitted++].request);
  }
}

void BlobSource::on_read(Time now, const store::BlobRead& read) {
  if (read.bytes) cache_.put(now, read.blob, read.bytes);
  const auto found = reads_.find(read.version);
  if (found == reads_.end()) return;
  Reads& reads = found->second;
  const auto answered = std::ranges::find(reads.all, read.blob, &Read::blob);
  if (answered == reads.all.end()) return;
  if (std::cmp_less(answered - reads.all.begin(), reads.submitted)) --reads.submitted;
  reads.all.erase(answered);
  submit_next(reads);
  if (reads.all.empty()) reads_.erase(found);
}

void BlobSource::cut(Upload& upload, const rate::Loss& loss, std::size_t groups) {
  if (!upload.bytes || upload.request.page || groups * Excerpt::group_bytes(*upload.layout) >= upload.blob.bytes ||
      assembler_.is_unwritten(upload.version, *upload.request.segment))
    return;
  const SharedBytes blob = std::exchange(upload.bytes, nullptr);
  upload.charge.reset();
  upload.excerpt.emplace(*upload.layout, *blob);
  std::vector<SharedBytes> first;
  for (const auto& group : upload.excerpt->keep(next_groups(upload, loss, groups), account_, 0))
    first.push_back(std::make_shared<const Bytes>(code::gather(*upload.layout, *blob, group.number)));
  upload.excerpt->take(first);
}

void BlobSource::refill(link::ConnectionId child, Upload& upload, const rate::Loss& loss, std::size_t groups) {
  const std::uint64_t ticket = static_cast<std::uint64_t>(child) << 32 | excerpt_reads_;
  auto lacking = upload.excerpt->keep(next_groups(upload, loss, groups), account_, ticket);
  if (lacking.empty()) return;
  ++excerpt_reads_;
  outputs_.submit(store::ReadGroups{upload.version, *upload.request.segment, upload.blob, upload.layout,
                                    std::move(lacking), ticket});
}

bool BlobSource::can_recode(const Upload& upload) const {
  const wire::Request& request = upload.request;
  const code::Decoder* decoder = unfinished(upload);
  if (decoder == nullptr || request.mode == Mode::whole) return false;
  if (request.mode == Mode::follow) return true;
  for (std::uint32_t group = 0; group < request.need.size(); ++group) {
    if (request.need[group] > 0 && decoder->rank(group) > 0) return true;
  }
  return false;
}

const code::Decoder* BlobSource::unfinished(const Upload& upload) const {
  if (upload.has_blob() || upload.reading || upload.request.page) return nullptr;
  const assemble::Assembly& assembly = assembler_.at(upload.request.slot);
  const std::uint32_t segment = *upload.request.segment;
  if (assembly.segments[segment] != SegmentState::started) return nullptr;
  const assemble::Piece& piece = *assembly.pieces.at(segment);
  return piece.blob_id().form == upload.request.form ? &piece.decoder() : nullptr;
}

}  // namespace kestrel::serve
