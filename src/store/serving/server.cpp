#include "store/serving/server.hpp"

#include <utility>

#include "bundle/chunk_list.hpp"
#include "bundle/names.hpp"
#include "bundle/packing.hpp"
#include "bundle/stream.hpp"
#include "core/base/recycling.hpp"
#include "core/code/encoder.hpp"
#include "core/disk/files.hpp"
#include "store/records/shelf_files.hpp"
#include "store/records/snapshot.hpp"
#include "store/serving/groups.hpp"
#include "store/shared/guarded.hpp"

namespace kestrel::store {
namespace {

// `publish` keeps a packed segment's list of chunks behind its blob.
SharedBytes shelved_list(disk::FileSystem& disk, const Location& location, std::uint32_t number) {
  const bundle::Segment& segment = location.index->segments[number];
  const auto file = disk.open(records::on_shelf(location.shelf.folder, number), disk::Access::read);
  Bytes list(segment.chunk_list.bytes);
  const bool is_kept = file && disk::read_exactly(**file, segment.blob.bytes, list) && segment.chunk_list.matches(list);
  return is_kept ? std::make_shared<const Bytes>(std::move(list)) : nullptr;
}

}  // namespace

Planned only_served(const VersionId& version, const bundle::Index& index, const Bitmap& held) {
  const Bitmap none(held.size());
  return {version, std::make_shared<const std::vector<BlobRef>>(index.blobs()), held, none, none, none};
}

std::shared_ptr<Location> Server::offer(const VersionId& version, std::shared_ptr<const bundle::Index> index,
                                        std::string top, const std::string& folder, std::string origin) {
  Indexed indexed{version, index->plain_blobs()};
  auto location = std::make_shared<Location>();
  location->index = std::move(index);
  location->top = std::move(top);
  location->origin = std::move(origin);
  location->shelf.folder = records::shelf_in(folder);
  std::unique_lock lock(mutex_);
  for (const auto& [id, other] : locations_)
    location->recogniser.inherit(*location->index, other->recogniser, *other->index);
  locations_[version] = location;
  lists_.erase(version);
  lock.unlock();
  outputs_.notify(std::move(indexed));
  return location;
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

void Server::doubt(const ReadAgain& request) {
  const std::shared_ptr<Location> location = find(request.version);
  const std::scoped_lock lock(mutex_);
  for (const std::uint32_t segment : request.segments) {
    if (location && segment < location->index->segments.size()) doubts_.push_back({request.version, segment});
  }
}

std::vector<Server::Doubt> Server::take_doubts() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(doubts_, {});
}

bool Server::is_out_of_reach(const Doubt& doubt) {
  const std::shared_ptr<Location> location = find(doubt.version);
  if (!location) return false;
  const auto fails = [index = location->index, top = location->top, doubted = doubt.segment](disk::FileSystem& disk) {
    const auto is_shut = [&](std::uint32_t segment) {
      return std::ranges::any_of(index->slices(segment), [&](const bundle::Slice& slice) {
        const auto file = bundle::open_entry(disk, top, index->tree, slice.entry, disk::Access::read);
        return !file && (file.error().kind == Error::Kind::io || file.error().kind == Error::Kind::denied);
      });
    };
    // What can still be served may be what the fleet lacks.
    constexpr std::size_t kSamples = 64;
    const std::size_t segments = index->segments.size();
    for (std::size_t segment = 0; segment < segments; segment += divide_up(segments, kSamples)) {
      if (!is_shut(static_cast<std::uint32_t>(segment))) return false;
    }
    return is_shut(doubted);
  };
  return guarded(location->guard, disk_, location->top, fails).value_or(false);
}

SharedBytes Server::read(Location& location, std::uint32_t segment) {
  const bundle::Segment& wanted = location.index->segments[segment];
  constexpr std::int64_t kCreditForEachByte = 8, kCreditMax = 256 << 20;
  if (location.cache_credit < kCreditMax) location.cache_credit += kCreditForEachByte * wanted.plain.bytes;
  for (const std::string* top : {&location.origin, &location.top}) {
    std::shared_lock gate(location.gate);
    if (top->empty()) continue;
    const auto plain = std::make_shared<Bytes>(recycled(wanted.plain.bytes));  // a read that hangs keeps it
    const auto fill = [index = location.index, from = *top, offset = wanted.offset, plain](disk::FileSystem& disk) {
      return bundle::read_stream(disk, from, index->tree, offset, *plain).has_value();
    };
    const bool filled = guarded(location.guard, disk_, *top, fill).value_or(false);
    gate.unlock();
    if (filled && location.recogniser.matches(segment, wanted.plain, *plain)) return share(std::move(*plain));
  }
  const std::shared_lock gate(location.gate);
  if (location.snapshot.empty()) return nullptr;
  return records::read_snapshot(disk_, location.snapshot, wanted).value_or(nullptr);
}

SharedBytes Server::read(const VersionId& version, Location& location, std::uint32_t segment) {
  if (SharedBytes plain = read(location, segment)) return plain;
  std::unique_lock lock(mutex_);
  doubts_.push_back({version, segment});
  lock.unlock();
  outputs_.wake(Lane::work);
  return {};
}

SharedBytes Server::pack(Location& location, std::uint32_t segment, const SharedBytes& plain, bool often) {
  if (!plain) return nullptr;
  SharedBytes blob = bundle::pack(location.index->segments[segment], plain);
  if (blob && blob != plain) location.shelf.on_packed(disk_, *location.index, segment, *blob, often);
  if (!blob && !location.told_of_packer.exchange(true)) {
    const std::shared_lock gate(location.gate);
    outputs_.notify(Remark{fmt::format(
        "parts of {} are served uncompressed, since they were compressed by zstd {} and this program has {}",
        bundle::shown(location.top), location.index->packer, bundle::packer())});
  }
  return blob;
}

BlobRead Server::read(const ReadSegment& request) {
  BlobRead answer{request.version, request.blob};
  const auto location = find(request.version);
  if (!location || request.segment >= location->index->segments.size()) return answer;
  const bundle::Segment& segment = location->index->segments[request.segment];
  if (request.blob == segment.plain) answer.bytes = read(request.version, *location, request.segment);
  if (request.blob == segment.plain || request.blob != segment.blob) return answer;
  answer.bytes = location->shelf.take(disk_, *location->index, request.segment);
  if (answer.bytes) return answer;
  const SharedBytes plain = read(request.version, *location, request.segment);
  answer.bytes = pack(*location, request.segment, plain, request.often);
  answer.only_plain = plain && !answer.bytes;
  return answer;
}

void Server::answer(const ReadSegment& request) { outputs_.notify(read(request)); }

std::vector<SharedBytes> Server::read_in_place(const ReadGroups& request) {
  const auto location = find(request.version);
  if (!location || request.segment >= location->index->segments.size()) return {};
  const std::shared_lock gate(location->gate);
  const std::string top = location->origin.empty() ? location->top : location->origin;
  const std::string shelved = records::on_shelf(location->shelf.folder, request.segment);
  const auto read_all = [request, index = location->index, top, shelved](disk::FileSystem& disk) {
    const bundle::Segment& segment = index->segments[request.segment];
    const auto read_run = [&](std::size_t offset, ByteSpan out) {
      if (request.blob == segment.plain)
        return bundle::read_stream(disk, top, index->tree, segment.offset + offset, out).has_value();
      const auto file = disk.open(shelved, disk::Access::read);
      return file && disk::read_exactly(**file, offset, out);
    };
    std::vector<SharedBytes> groups;
    for (const auto& [number, fingerprint] : request.groups) {
      Bytes group = code::gather(*request.layout, request.blob.bytes, number, read_run);
      if (crypto::fingerprint(group) != fingerprint) return std::vector<SharedBytes>{};
      groups.push_back(std::make_shared<const Bytes>(std::move(group)));
    }
    return groups;
  };
  if (top.empty()) return {};
  return guarded(location->guard, disk_, top, read_all).value_or(std::vector<SharedBytes>{});
}

// Only a whole read looks into damage, turns to the snapshot, or packs a blob.
void Server::answer(const ReadGroups& request) {
  GroupsRead answer{request.version, request.ticket, read_in_place(request)};
  if (answer.groups.empty())
    answer = groups_of(request, read({request.version, request.segment, request.blob, true}).bytes);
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
      answer.bytes = shelved_list(disk_, *location, *request.of_segment);
      if (answer.bytes) return outputs_.notify(std::move(answer));
      const SharedBytes plain = read(request.version, *location, *request.of_segment);
      const bool may_be_kept = plain && index.segments[*request.of_segment].packed();
      SharedBytes blob = may_be_kept ? location->shelf.take(disk_, index, *request.of_segment) : nullptr;
      if (!blob) blob = pack(*location, *request.of_segment, plain, false);
      answer.only_plain = plain && !blob;
      Bytes list = blob ? bundle::make_chunk_list(index.segments[*request.of_segment], *plain, *blob) : Bytes{};
      if (blob && request.blob.matches(list)) answer.bytes = std::make_shared<const Bytes>(std::move(list));
    }
  }
  outputs_.notify(std::move(answer));
}

}  // namespace kestrel::store
