#include "store/server.hpp"

#include <utility>

#include "bundle/chunk_list.hpp"
#include "bundle/names.hpp"
#include "bundle/packing.hpp"
#include "bundle/stream.hpp"
#include "store/shelf.hpp"

namespace kestrel::store {

void Server::offer(const VersionId& version, std::shared_ptr<Location> location) {
  const std::scoped_lock lock(mutex_);
  locations_[version] = std::move(location);
  lists_.erase(version);
}

void Server::offer_list(const VersionId& version, const BlobRef& page, SharedBytes bytes) {
  const std::scoped_lock lock(mutex_);
  lists_[version][page] = std::move(bytes);
}

SharedBytes Server::find_list(const VersionId& version, const BlobRef& page) {
  const std::scoped_lock lock(mutex_);
  const auto lists = lists_.find(version);
  return lists != lists_.end() && lists->second.contains(page) ? lists->second.at(page) : nullptr;
}

void Server::withdraw(const VersionId& version) {
  const std::scoped_lock lock(mutex_);
  locations_.erase(version);
  lists_.erase(version);
}

std::shared_ptr<Location> Server::find(const VersionId& version) {
  const std::scoped_lock lock(mutex_);
  const auto found = locations_.find(version);
  return found == locations_.end() ? nullptr : found->second;
}

std::vector<Server::Doubt> Server::take_doubts() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(doubts_, {});
}

SharedBytes Server::read(const VersionId& version, Location& location, std::uint32_t segment) {
  const bundle::Segment& wanted = location.index->segments[segment];
  auto plain = std::make_shared<Bytes>(wanted.plain.bytes);
  std::shared_lock gate(location.gate);
  const Status filled = bundle::read_stream(disk_, location.top, location.index->tree, wanted.offset, *plain);
  gate.unlock();
  if (filled && wanted.plain.matches(*plain)) return plain;

  std::unique_lock lock(mutex_);
  doubts_.push_back({version, segment});
  lock.unlock();
  outputs_.wake(Lane::work);
  return {};
}

SharedBytes Server::pack(Location& location, std::uint32_t segment, const SharedBytes& plain) {
  if (!plain) return nullptr;
  SharedBytes blob = blob_to_serve(disk_, location.shelf, *location.index, segment, plain);
  if (!blob && !location.told_of_packer.exchange(true)) {
    const std::shared_lock gate(location.gate);
    outputs_.notify(Remark{fmt::format(
        "parts of {} are served uncompressed, since they were compressed by zstd {} and this program has {}",
        bundle::shown(location.top), location.index->packer, bundle::packer())});
  }
  return blob;
}

void Server::answer(const ReadSegment& request) {
  BlobRead answer{request.version, request.blob};
  const auto location = find(request.version);
  if (location && request.segment < location->index->segments.size()) {
    const bundle::Segment& segment = location->index->segments[request.segment];
    if (request.blob == segment.plain) {
      answer.bytes = read(request.version, *location, request.segment);
    } else if (request.blob == segment.blob) {
      const SharedBytes plain = read(request.version, *location, request.segment);
      answer.bytes = pack(*location, request.segment, plain);
      answer.only_plain = plain && !answer.bytes;
    }
  }
  outputs_.notify(std::move(answer));
}

void Server::answer(const ReadPage& request) {
  BlobRead answer{request.version, request.blob, find_list(request.version, request.blob)};
  if (const auto location = find(request.version); location && !answer.bytes) {
    const bundle::Index& index = *location->index;
    if (const auto page = index.pages.find(request.blob); page != index.pages.end()) {
      answer.bytes = page->second;
    } else if (request.of_segment && *request.of_segment < index.segments.size() &&
               index.segments[*request.of_segment].chunk_list == request.blob) {
      const SharedBytes plain = read(request.version, *location, *request.of_segment);
      const SharedBytes blob = pack(*location, *request.of_segment, plain);
      answer.only_plain = plain && !blob;
      Bytes list = blob ? bundle::make_chunk_list(index.segments[*request.of_segment], *plain, *blob) : Bytes{};
      if (blob && request.blob.matches(list)) answer.bytes = std::make_shared<const Bytes>(std::move(list));
    }
  }
  outputs_.notify(std::move(answer));
}

}  // namespace kestrel::store
