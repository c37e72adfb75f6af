// A holder's memory while many thin children each fetch a segment of their own.
#include <gmock/gmock.h>

#include <deque>

#include "swarm/serve/uploader.hpp"
#include "tests/assemble/workbench.hpp"
#include "tests/wire/stub_neighbour.hpp"

namespace kestrel::serve {
namespace {

class ThinCrowd : public testing::Test, protected assemble::testing::Workbench, Outputs {
 protected:
  static constexpr std::uint32_t kCrowd = 120, kLongBytes = 1'999'999;

  ThinCrowd() : Workbench(kCrowd, kLongBytes) {
    uploader.open(slot, version.head);
    for (std::uint32_t number = 0; number < kCrowd; ++number) {
      assembler.on_held(slot, {version.head.id(), {number}});
      wire::testing::StubNeighbour& stub = crowd.emplace_back(number + 1);
      stub.remote.address.way = link::kFirstStream;  // so that only its grant paces it
      stub.neighbour = std::make_shared<wire::Neighbour>(stub.id, stub.remote, stub);
      uploader.add(stub.neighbour);
    }
  }

  void submit(store::Request request) override { reads.push_back(std::move(request)); }
  SharedBytes lend(Bytes bytes) { return lent.emplace_back(std::make_shared<const Bytes>(std::move(bytes))); }
  void answer(const store::Request& request) {
    if (const auto* read = std::get_if<store::ReadSegment>(&request))
      return uploader.on_read(now, {read->version, read->blob, lend(content)});
    const auto& read = std::get<store::ReadGroups>(request);
    store::GroupsRead groups{read.version, read.ticket};
    for (const auto& [number, fingerprint] : std::span(read.groups).first(disk_fails ? 0 : read.groups.size())) {
      groups.groups.push_back(lend(code::gather(*read.layout, content, number)));
      EXPECT_EQ(crypto::fingerprint(*groups.groups.back()), fingerprint);
    }
    uploader.on_read(now, groups);
  }
  // The first child decodes what it is sent, and loses 30% of it. The others only keep their places.
  void take_turn() {
    wire::testing::StubNeighbour& first = crowd.front();
    for (const Bytes& message : std::exchange(first.sent, {})) {
      if (link::channel_of(message[0]) != link::Channel::data) continue;
      Reader in(message);
      const auto header = wire::DataHeader::read(in);
      settled = header.sequence + 1;
      Bytes row(decoder.layout().members(header.group).size());
      code::coefficients_from_seed(header.seed(first.remote.salt), row);
      if (message.size() > Headers::kBytes + decoder.layout().symbol_bytes()) code::keep_strip(in.u8(), row);
      if (!random.chance(0.3)) ++arrived, decoder.add({header.group, row, in.rest()});
    }
    for (std::uint32_t number = 0; number < kCrowd; ++number) {
      wire::Report report{.feedback = rate::Feedback{.grant = &crowd[number] == &first ? 2e5 : 2e3, .loss = {0.3, 1}},
                          .requests = {{.id = 0, .segment = number}}};
      if (&crowd[number] == &first) {
        report.feedback->sample.totals.settled = settled;
        report.requests[0].need.resize(decoder.layout().groups());
        decoder.shortfall(report.requests[0].need);
      } else {
        crowd[number].sent.clear();
      }
      uploader.on_report(now, crowd[number].id, report);
    }
    for (const Time end = now + 100ms; now < end; now += 10ms) {
      uploader.poll(now), uploader.trim_cache(now);
      for (const store::Request& request : std::exchange(reads, {})) answer(request);
      std::erase_if(lent, [](const SharedBytes& bytes) { return bytes.use_count() == 1; });
      std::size_t bytes = 0;
      for (const SharedBytes& each : lent) bytes += each->size();
      peak_bytes = std::max(peak_bytes, bytes);
    }
  }

  const Bytes content = assemble::testing::Version::content(0, kLongBytes);
  code::Decoder decoder{code::Layout::of({}, kLongBytes), true};
  std::uint16_t settled = 0;
  std::size_t peak_bytes = 0, arrived = 0;
  bool disk_fails = false;
  std::vector<store::Request> reads;
  std::vector<SharedBytes> lent;
  std::deque<wire::testing::StubNeighbour> crowd;
  link::UpCap up_cap;
  Uploader uploader{{}, up_cap, catalogue, assembler, random, *this};
};

TEST_F(ThinCrowd, IsServedExactlyFromABoundedMemoryAndWastesLittle) {
  for (int turn = 0; turn < 1000 && !decoder.full(); ++turn) take_turn();
  ASSERT_TRUE(decoder.full());
  Bytes solved = decoder.solve();
  solved.resize(kLongBytes);
  EXPECT_TRUE(solved == content);
  EXPECT_LT(arrived, 1.02 * decoder.rank());
  EXPECT_EQ(uploader.admission().children(), kCrowd);
  EXPECT_LT(peak_bytes, 112 << 20);
  EXPECT_LE(uploader.held_bytes(), 96 << 20);
  for (const auto& child : crowd) uploader.remove(child.id);
  EXPECT_EQ(uploader.held_bytes(), 0);
}

TEST_F(ThinCrowd, IsRefusedASegmentWhoseGroupsCanNoLongerBeRead) {
  disk_fails = true;
  for (int turn = 0; turn < 100; ++turn) take_turn();
  EXPECT_FALSE(decoder.full());
  const auto is_refusal = [](const wire::Note& note) { return std::holds_alternative<wire::RefuseNote>(note); };
  EXPECT_EQ(std::ranges::count_if(crowd.front().take_notes(now), is_refusal), 1);
}

}  // namespace
}  // namespace kestrel::serve
