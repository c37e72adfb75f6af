#include "sim/engine/streams.hpp"

#include <algorithm>
#include <numeric>

namespace kestrel::sim {
namespace {

constexpr std::uint8_t kData = 0xf0, kAcknowledgment = 0xf1;  // no datagram of the link begins so
constexpr std::uint8_t kFromDialler = 2;
constexpr std::size_t kHeaderBytes = 5, kWindow = 64, kQueueMax = 256;
constexpr Duration kGivenUpAfter = 8s;  // as a lane is

Bytes segment_of(std::uint8_t kind, bool dialled, std::uint32_t number, ByteView datagram) {
  Bytes segment{static_cast<std::uint8_t>(kind | (dialled ? kFromDialler : 0))};
  Writer(segment).fixed(number);
  Writer(segment).raw(datagram);
  return segment;
}

std::uint8_t kind_of(ByteView segment) { return segment[0] & ~kFromDialler; }

}  // namespace

bool Streams::is_segment(ByteView bytes) {
  return bytes.size() >= kHeaderBytes && (kind_of(bytes) == kData || kind_of(bytes) == kAcknowledgment);
}

link::Address Streams::way_to(const link::Address& address, bool dialled) {
  const auto is_it = [&](const Stream& stream) { return stream.address == address && stream.dialled == dialled; };
  const auto index = std::ranges::find_if(streams_, is_it) - streams_.begin();
  if (index == std::ssize(streams_)) streams_.push_back({address, dialled});
  return address.by(static_cast<link::Way>(link::kFirstStream + index));
}

void Streams::send(Time now, const link::Address& to, ByteView datagram) {
  Stream& stream = streams_.at(to.way - link::kFirstStream);
  if (stream.queue.size() == kQueueMax) stream.queue.pop_front();
  stream.queue.push_back(to_bytes(datagram));
  pump(now, stream);
}

void Streams::pump(Time now, Stream& stream) {
  for (; !stream.queue.empty() && stream.flights.size() < kWindow; stream.queue.pop_front(), ++next_number_) {
    const Duration gap = stream.rtt * 3 / 2 + 50ms;
    const Flight flight{segment_of(kData, stream.dialled, next_number_, stream.queue.front()), now, now + gap, gap};
    transmit_(stream.address, stream.flights.emplace(next_number_, flight).first->second.segment);
  }
}

std::optional<Streams::Arrival> Streams::receive(Time now, const link::Address& from, ByteSpan segment) {
  const auto number = Reader(segment.subspan(1)).fixed<std::uint32_t>();
  const bool dialled = (segment[0] & kFromDialler) == 0;
  if (kind_of(segment) == kData) {
    transmit_(from, segment_of(kAcknowledgment, dialled, number, {}));
    return Arrival{way_to(from, dialled), segment.subspan(kHeaderBytes)};
  }
  Stream& stream = streams_[way_to(from, dialled).way - link::kFirstStream];
  if (const auto flight = stream.flights.extract(number))
    stream.rtt += (std::min(now - flight.mapped().first_at, 2 * stream.rtt) - stream.rtt) / 16;
  pump(now, stream);
  return std::nullopt;
}

Time Streams::poll(Time now) {
  Time due = kNever;
  for (Stream& stream : streams_) {
    std::erase_if(stream.flights, [&](const auto& it) { return now > it.second.first_at + kGivenUpAfter; });
    pump(now, stream);
    for (auto& [number, flight] : stream.flights) {
      if (now >= flight.again_at) {
        transmit_(stream.address, flight.segment);
        flight.again_at = now + flight.gap;
        flight.gap = flight.gap * 3 / 2;
      }
      due = std::min(due, flight.again_at);
    }
  }
  return due;
}

std::size_t Streams::backlog(link::Way way) const {
  const std::deque<Bytes>& queue = streams_.at(way - link::kFirstStream).queue;
  return std::transform_reduce(queue.begin(), queue.end(), std::size_t{0}, std::plus{}, std::mem_fn(&Bytes::size));
}

void Streams::drop_all() {
  for (Stream& stream : streams_) stream = {stream.address, stream.dialled};
}

}  // namespace kestrel::sim
