#include "bundle/segment_index.hpp"

#include <utility>

namespace kestrel::bundle {

void SegmentIndex::add(const Index& index, ReadSegment source) {
  for (std::uint32_t at = 0; at < index.segments.size(); ++at)
    places_.emplace(index.segments[at].plain, std::pair(sources_.size(), at));
  sources_.push_back(std::move(source));
}

Result<SharedBytes> SegmentIndex::read(const BlobRef& plain) const {
  Result<SharedBytes> bytes = failure(Error::Kind::not_found, "no copy has that segment");
  for (auto [place, end] = places_.equal_range(plain); place != end && !bytes; ++place)
    bytes = sources_[place->second.first](place->second.second);
  return bytes;
}

Result<ByteView> PlainStream::some(std::uint64_t offset, std::uint64_t size) {
  const std::uint32_t at = index_->segment_at(offset);
  if (std::exchange(segment_, at) != at) plain_ = read_(at);
  if (!plain_) return tl::unexpected(plain_.error());
  const ByteView rest = ByteView(**plain_).subspan(offset - index_->segments[at].offset);
  return rest.first(std::min<std::uint64_t>(size, rest.size()));
}

Status PlainStream::operator()(std::uint64_t offset, ByteSpan out) {
  if (offset + out.size() > index_->tree.total_bytes()) return failure(Error::Kind::damaged, "a version is too short");
  Status all;
  for (std::uint64_t at = offset; at < offset + out.size(); at = index_->segments[*segment_].end()) {
    const Result<ByteView> part = some(at, offset + out.size() - at);
    if (part) std::ranges::copy(*part, out.subspan(at - offset).begin());
    if (!part) all = tl::unexpected(part.error());
  }
  return all;
}

}  // namespace kestrel::bundle
