// A swarm with two neighbours that send anything, and a store that answers late or loses things. It must never hand
// the store wrong bytes, nor lose track of a segment.
#include <cstdlib>

#include "core/base/overloaded.hpp"
#include "tests/node/mixes.hpp"

using namespace kestrel;
using namespace kestrel::wire;
using namespace kestrel::node::testing;

namespace {

constexpr std::uint32_t kSegments = 6, kSegmentBytes = 100;
constexpr code::Geometry kGeometry{.symbol_bytes = 16, .own = 4, .borrowed = 1};

class Play {
 public:
  Play() {
    open();
    rig_.a.offer(version()), rig_.b.offer(version(), Mark::started);
  }

  void step(Reader& in) {
    const std::uint8_t choice = in.u8();
    Puppet& puppet = choice >= 128 ? rig_.a : rig_.b;
    if (puppet.open.empty()) return;
    switch (choice % 8) {
      case 0:
        if (const ByteView message = in.raw(in.u8()); !message.empty()) puppet.say(to_bytes(message));
        break;
      case 1:
        puppet.tell(parse_notes(in.raw(in.u8() % 32)).value_or(std::vector<Note>{}));
        break;
      case 2:
        puppet.tell({}, Report::parse(in.raw(in.u8())).value_or(Report{}).requests);
        break;
      case 3:
        send_mixes(puppet, in.u8());
        break;
      case 4:
        answer();
        break;
      case 5:
        rig_.subject.notify(store::Lost{version().head.id(), {in.u8() % kSegments}});
        break;
      case 6:
        puppet.listen(in.u8() * 20ms);
        break;
      default:
        if (in.u8() == 0) newest_ = 1, open();
        puppet.offer(version(), static_cast<Mark>(choice / 8 % kMarkKinds));
    }
    puppet.listen(5ms);
    check();
  }

 private:
  [[nodiscard]] const Version& version() const {
    static const std::array kVersions{Version(kSegments, kSegmentBytes, "maps", 1, kGeometry),
                                      Version(kSegments, kSegmentBytes, "maps", 2, kGeometry)};
    return kVersions.at(newest_);
  }

  void open() {
    store::Planned plan = version().plan();
    plan.held.set(0), plan.saved.set(1);
    rig_.subject.open(version(), plan);
  }

  void send_mixes(Puppet& puppet, std::uint8_t how) {
    if (puppet.requests.empty()) return;
    const Request& request = puppet.requests[how / 32 % puppet.requests.size()];
    const Bytes blob =
        Version::content(request.segment.value_or(0) + (how / 16 % 2), kSegmentBytes);  // perhaps another's
    for (int left = how % 8; left >= 0; --left) {
      puppet.say(
          mix_of(blob, kGeometry, {.recoded = (how & 8) != 0, .request = request.id, .sequence = sequence_++}, puppet));
    }
  }

  void answer() {
    Subject& peer = rig_.subject;
    const auto truth = [](std::uint32_t segment) { return Version::content(segment, kSegmentBytes); };
    const auto reply = Overloaded{
        [&](const store::PutSegment& put) {
          if (*put.bytes != truth(put.segment)) std::abort();
          peer.notify(store::Stored{put.version, put.segment});
        },
        [&](const store::ReadSegment& read) {
          peer.notify(store::BlobRead{read.version, read.blob, std::make_shared<const Bytes>(truth(read.segment))});
        },
        [&](const store::ReadPage& read) {
          peer.notify(store::BlobRead{read.version, read.blob});
        },
        [&](const store::Recall& recall) {
          peer.notify(store::Recalled{recall.version, recall.segment});
        },
        [](const auto&) {},
    };
    for (const store::Request& request : std::exchange(peer.requests, {})) std::visit(reply, request);
  }

  void check() const {
    const assemble::Assembly& assembly = rig_.assembly();
    for (std::uint32_t segment = 0; segment < kSegments; ++segment) {
      const std::array places{rig_.marks(Mark::held).test(segment), assembly.segments.unopened().test(segment),
                              assembly.pieces.contains(segment)};
      if (std::ranges::count(places, true) != 1) std::abort();
    }
  }

  Rig rig_{true};
  std::size_t newest_ = 0;
  std::uint16_t sequence_ = 0;
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  Play play;
  Reader in({data, size});
  for (int steps = 0; steps < 64 && in.left() > 0; ++steps) play.step(in);
  return 0;
}
