// A Fetcher between two neighbours that the test plays.
#pragma once

#include <gmock/gmock.h>

#include <set>

#include "swarm/fetch/fetcher.hpp"
#include "tests/assemble/workbench.hpp"
#include "tests/wire/stub_neighbour.hpp"

namespace kestrel::fetch {

using assemble::SegmentState;
using site::Reach;
using testing::ElementsAre;
using testing::IsEmpty;
using wire::Mark;
using wire::testing::StubNeighbour;
using Outcome = assemble::Assembler::Outcome;

// Four segments are wanted, and two neighbours have named their version.
class Fetching : public ::testing::Test, protected assemble::testing::Workbench {
 protected:
  static constexpr wire::Slot kTheirSlot = 5;

  explicit Fetching(std::uint32_t segments = 4, std::uint32_t bytes = kSegmentBytes) : Workbench(segments, bytes) {
    fetcher.open(slot, version.head);
    for (const StubNeighbour* stub : {&a, &b}) {
      fetcher.add(stub->neighbour);
      fetcher.on_head(stub->id, kTheirSlot, version.head, false);
      fetcher.on_note(now, stub->id, wire::StageNote{kTheirSlot, wire::Stage::indexed});
    }
  }

  void says(const StubNeighbour& stub, Mark mark, std::uint32_t first, std::uint32_t count) {
    fetcher.on_note(now, stub.id, wire::MarkNote{kTheirSlot, mark, true, first, count});
  }
  // Two rounds, since the first gives a new parent just one request.
  void plan(Reach reach = Reach::one_copy) {
    for (int round = 0; round < 2; ++round) {
      now += 16ms;
      a.remote.heard_at = b.remote.heard_at = now;
      fetcher.plan(now, {.reach = reach});
    }
  }
  [[nodiscard]] std::vector<wire::Request> requests_of(const StubNeighbour& stub) {
    wire::Report report;
    fetcher.fill(now, stub.id, report);
    return report.requests;
  }
  [[nodiscard]] std::set<std::uint32_t> segments_of(const StubNeighbour& stub) {
    std::set<std::uint32_t> segments;
    for (const wire::Request& request : requests_of(stub)) segments.insert(request.segment.value());
    return segments;
  }
  Outcome answer(const StubNeighbour& stub, const wire::Request& request, bool recoded) {
    const wire::DataHeader header{
        .recoded = recoded, .request = request.id, .sequence = sequences[stub.id]++, .stamp = rate::stamp_of(now)};
    code::Packet packet = mix(*request.segment);
    if (!recoded) {
      code::coefficients_from_seed(header.seed(stub.remote.salt), packet.coefficients);
      const Bytes blob = assemble::testing::Version::content(*request.segment, kSegmentBytes);
      code::encode(*code::Layout::of({}, kSegmentBytes), blob, 0, packet.coefficients, packet.payload);
    }
    Bytes message;
    Writer out(message);
    header.write(out);
    if (recoded) out.raw(packet.coefficients);
    out.raw(packet.payload);
    return fetcher.on_data(now, stub.id, message);
  }

  StubNeighbour a{1, 100ms}, b{2, 100ms};
  Fetcher fetcher{{}, catalogue, assembler, reputation, random, *this};
  std::map<link::ConnectionId, std::uint16_t> sequences;
};

}  // namespace kestrel::fetch
