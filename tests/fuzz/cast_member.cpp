// A peer among neighbours that have the keys of its casts, and seal anything under them. It hears a cast of a version
// that it lacks, and casts one that it holds. It must never hand the store wrong bytes, nor accuse anyone.
#include <cstdlib>

#include "base/overloaded.hpp"
#include "cast/cipher.hpp"
#include "tests/node/mixes.hpp"

using namespace kestrel;
using namespace kestrel::node::testing;

namespace {

constexpr std::uint32_t kSegments = 6, kSegmentBytes = 100;
constexpr code::Geometry kGeometry{.symbol_bytes = 16, .own = 4, .borrowed = 1};
const Version kLacked(kSegments, kSegmentBytes, "maps", 1, kGeometry),
    kHeld(kSegments, kSegmentBytes, "forms", 1, kGeometry);

class Play {
 public:
  Play() {
    rig_.subject.open(kLacked, kLacked.plan());
    store::Planned plan = kHeld.plan();
    plan.held.set_range(0, kSegments, true);
    rig_.subject.open(kHeld, plan);
    rig_.a.say(cast::encode(heard_));
    for (Puppet* puppet : {&rig_.a, &rig_.b})
      puppet->say(cast::encode(cast::Wish{.version = kHeld.head.id(), .bar = 1}));
    wait(20ms);
    if (!own_) std::abort();
  }

  void step(Reader& in) {
    const std::uint8_t choice = in.u8();
    switch (choice % 8) {
      case 0:
        hear(choice < 128 ? link::Kind::cast_tick : link::Kind::cast_call, in.raw(in.u8() % 32));
        break;
      case 1:
        hear(link::Kind::cast_tick, cast::Tick{.stage = cast::Tick::Stage::running,
                                               .whole = true,
                                               .end = counter_,
                                               .port = 1,
                                               .rate = 1e6,
                                               .gap = 20ms}
                                        .encode());
        break;
      case 2:
        hear(choice < 192 ? link::Kind::cast_data : link::Kind::cast_probe, in.raw(in.u8() % 48));
        break;
      case 3:
        hear_mixes(in.u8());
        break;
      case 4:
        report(choice / 64, in.raw(in.u8()));
        break;
      case 5:
        if (const auto notice = cast::parse_notice(in.raw(in.u8() % 128))) rig_.b.say(cast::encode(*notice));
        break;
      case 6:
        counter_ += in.u8() << (choice / 8 % 24);
        break;
      default:
        wait(choice / 8 * 20ms);
    }
    wait(2ms);
    if (!rig_.subject.accusations.empty()) std::abort();
  }

 private:
  void deliver(cast::Cipher cipher, const cast::Envelope& envelope, ByteView message) {
    if (message.empty()) return;
    Bytes datagram = to_bytes(cipher.seal(envelope, message));
    rig_.subject.swarm.on_cast_datagram(rig_.net.now, link::testing::address_of(1), datagram);
    rig_.subject.attend();
  }
  void hear(link::Kind kind, ByteView message) {
    deliver({*suite_, heard_.key}, {kind, heard_.id, counter_++}, message);
  }
  void report(cast::MemberId member, ByteView message) {
    deliver(cast::Cipher::of_member(*suite_, own_->key, member),
            {link::Kind::cast_report, own_->id, counter_++, member}, message);
  }

  // Of the segment that they name, or of the next.
  void hear_mixes(std::uint8_t how) {
    const std::uint32_t segment = how % kSegments;
    const Bytes blob = Version::content(segment + how / 128, kSegmentBytes);
    const auto layout = code::Layout::of(kGeometry, blob.size());
    for (std::uint32_t packet = 0; packet <= how / 8U % 16; ++packet) {
      const auto group = static_cast<std::uint8_t>(packet % layout->groups());
      Bytes message;
      Writer out(message);
      cast::DataHeader{.name = cast::Name::of({.segment = segment}), .group = group}.write(out);
      message.resize(message.size() + kGeometry.symbol_bytes);
      code::encode(*layout, blob, group, cast::Coefficients(heard_.key).of(counter_, *layout, group),
                   ByteSpan(message).last(kGeometry.symbol_bytes));
      hear(link::Kind::cast_data, message);
    }
  }

  void wait(Duration duration) {
    rig_.net.run(duration);
    for (const Bytes& message : std::exchange(rig_.a.messages, {})) {
      const auto notice = cast::parse_notice(message);
      const auto* invitation = notice ? std::get_if<cast::Invitation>(&*notice) : nullptr;
      if (invitation != nullptr && invitation->version == kHeld.head.id()) own_ = *invitation;
    }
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

  Rig rig_{true, "hall"};
  const link::EndpointConfig config_ = config_for(1, "");
  std::unique_ptr<link::Suite> suite_ = config_.cryptography.suite(config_);
  const cast::Invitation heard_{.id = 2, .key = {1}, .version = kLacked.head.id(), .caster = {1}};
  std::optional<cast::Invitation> own_;
  cast::Counter counter_ = 0;
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  Play play;
  Reader in({data, size});
  for (int steps = 0; steps < 64 && in.left() > 0; ++steps) play.step(in);
  return 0;
}
