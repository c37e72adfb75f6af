#include "swarm/serve/blob_source.hpp"

namespace kestrel::serve {
namespace {

using assemble::SegmentState;

constexpr std::size_t kChildReadsMax = 32;  // however fast it changes its requests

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
  if (upload.bytes || upload.reading) return true;
  const wire::Request& request = upload.request;
  if (!request.page && assembler_.at(request.slot).segments[*request.segment] != SegmentState::held)
    return can_recode(upload);
  if (effort == Effort::none) return true;
  upload.bytes = cache_.get(upload.blob);
  if (request.page && request.mode == Mode::follow && catalogue_.versions().at(request.slot).stage == wire::Stage::head)
    return true;  // it is on its way
  if (upload.bytes || effort != Effort::disk || child.reads.size() >= kChildReadsMax) return true;
  // It came as its other blob, and cannot be read until it has been written.
  if (request.segment && !request.page && assembler_.is_unwritten(upload.version, *request.segment)) return true;
  upload.reading = true;
  child.reads.push_back(upload.blob);
  if (request.page) {
    outputs_.submit(store::ReadPage{upload.version, upload.blob, request.segment});
  } else {
    outputs_.submit(store::ReadSegment{upload.version, *request.segment, upload.blob});
  }
  return true;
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
  if (upload.bytes || upload.reading || upload.request.page) return nullptr;
  const assemble::Assembly& assembly = assembler_.at(upload.request.slot);
  const std::uint32_t segment = *upload.request.segment;
  if (assembly.segments[segment] != SegmentState::started) return nullptr;
  const assemble::Piece& piece = *assembly.pieces.at(segment);
  return piece.blob_id().form == upload.request.form ? &piece.decoder() : nullptr;
}

}  // namespace kestrel::serve
