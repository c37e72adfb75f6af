// A peer among neighbours that have the keys of its casts, and seal anything under them. It hears a cast of a version
// that it lacks, and casts one that it holds. It must never hand the store wrong bytes, nor accuse anyone.
#include <cstdlib>

#include "core/base/overloaded.hpp"
#include "swarm/cast/calls.hpp"
#include "swarm/cast/caster.hpp"
#include "tests/node/mixes.hpp"

using namespace kestrel;
using namespace kestrel::node::testing;

namespace {

constexpr std::uint32_t kSegments = 6, kSegmentBytes = 100;
constexpr code::Geometry kGeometry{.symbol_bytes = 16, .own = 4, .borrowed = 1};
const Version kLacked(kSegments, kSegmentBytes, "maps", 1, kGeometry),
    kHeld(kSegments, kSegmentBytes, "forms", 1, kGeometry);

class Play final : public cast::Outputs {
 public:
  // Its own cast is of the version that it holds, or `onward` of the one that it is receiving.
  explicit Play(bool onward) {
    rig_.subject.open(kLacked, kLacked.plan());
    store::Planned plan = kHeld.plan();
    plan.held.set_range(0, kSegments, true);
    rig_.subject.open(kHeld, plan);
    rig_.a.say(cast::encode(heard_));
    wait(20ms);
    caster_.emplace(
        rig_.net.now,
        cast::Caster::Settings{.invitation = own_,
                               .slot = rig_.subject.swarm.catalogue().find((onward ? kLacked : kHeld).head.id())->slot,
                               .towards = link::testing::address_of(1),
                               .members = 4,
                               .link = 1e5,
                               .survival = 0.7,
                               .direct = 1e6,
                               .round_trip = 5ms,
                               .cap = rate::kUnlimited},
        *suite_, rig_.subject.swarm.assembler(), *this);
  }

  void step(Reader& in) {
    const std::uint8_t choice = in.u8();
    switch (choice % 8) {
      case 0:
        choice < 128 ? hear(link::Kind::cast_tick, in.raw(in.u8() % 32)) : hear_probing(choice, in.raw(in.u8() % 96));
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
        hear(link::Kind::cast_data, in.raw(in.u8() % 48));
        break;
      case 3:
        hear_mixes(in.u8(), choice >= 128);
        break;
      case 4:
        report(choice / 64, choice % 16 < 8 ? to_bytes(in.raw(in.u8())) : draw_report(in).encode(1000));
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
  void tell(Time /*now*/, link::ConnectionId /*connection*/, const cast::Notice& /*notice*/) override {}
  void unicast(const link::Address& /*to*/, ByteView /*datagram*/) override {}
  void on_announced(Time /*now*/, const link::Address& /*from*/, ByteView /*head*/, bool /*has_pass*/) override {}
  void on_heard(Time /*now*/, const link::Address& /*peer*/, ByteView /*word*/) override {}
  void submit(store::Request request) override { rig_.subject.requests.push_back(std::move(request)); }

  void deliver(Bytes datagram) {
    rig_.subject.swarm.on_cast_datagram(rig_.net.now, link::testing::address_of(1), datagram);
    rig_.subject.attend();
  }
  void hear(link::Kind kind, ByteView message) {
    if (message.empty()) return;
    deliver(to_bytes(cast::Cipher(*suite_, heard_).seal({kind, heard_.id, counter_++}, message)));
  }
  void hear_probing(std::uint8_t how, ByteView message) {
    constexpr std::array kKinds{link::Kind::cast_call, link::Kind::cast_answer, link::Kind::cast_probe};
    if (!message.empty()) deliver(to_bytes(calls_.seal(kKinds.at(how / 8 % kKinds.size()), heard_.id, message)));
  }
  void report(std::uint8_t member, ByteView message) {
    if (message.empty() || !caster_) return;
    const cast::Envelope envelope{link::Kind::cast_report, own_.id, counter_++, member};
    Bytes datagram = to_bytes(cast::Cipher::of_member(*suite_, own_.key, member).seal(envelope, message));
    caster_->on_report(rig_.net.now, link::testing::address_of(member), envelope, datagram);
  }

  // One that parses, so that its figures reach the plan and the pace.
  static cast::Report draw_report(Reader& in) {
    const auto amount = [&] { return std::exp2(in.u8() / 8.0) - 1; };
    const std::uint8_t flags = in.u8();
    cast::Report report{.in_turn = flags % 2 == 0, .end = in.u8(), .echo = in.u8()};
    report.hearing = {amount(), in.u8() / 255.0, 1 + amount()};
    report.lack = static_cast<std::uint32_t>(amount());
    report.stretch = {in.u8(), in.u8(), amount() / 1e3, amount() / 1e3, amount() / 1e3, amount() / 1e3, amount()};
    report.direct = {in.u8(), amount() / 1e3};
    report.runs.push_back({in.u8() % 8U, in.u8() % 8U});
    report.needs.push_back({{in.u8() % 8U}, wire::GroupCounts(flags / 64, in.u8() % 8), flags % 4 < 2});
    return report;
  }

  // Of the segment that they name, or of the next.
  void hear_mixes(std::uint8_t how, bool recoded) {
    const std::uint32_t segment = how % kSegments;
    const Bytes blob = Version::content(segment + how / 128, kSegmentBytes);
    const auto layout = code::Layout::of(kGeometry, blob.size());
    for (std::uint32_t packet = 0; packet <= how / 8U % 16; ++packet) {
      const auto group = static_cast<std::uint8_t>(packet % layout->groups());
      Bytes message;
      Writer out(message);
      cast::DataHeader{.name = cast::Name::of({.segment = segment}), .group = group, .recoded = recoded}.write(out);
      const Bytes coefficients =
          to_bytes(cast::Coefficients(heard_.key).of(counter_ + (recoded ? how : 0), *layout, {.group = group}));
      if (recoded) out.raw(coefficients);
      message.resize(message.size() + kGeometry.symbol_bytes);
      code::encode(*layout, blob, group, coefficients, ByteSpan(message).last(kGeometry.symbol_bytes));
      hear(link::Kind::cast_data, message);
    }
  }

  void wait(Duration duration) {
    rig_.net.run(duration);
    if (caster_) caster_->poll(rig_.net.now);
    Subject& peer = rig_.subject;
    const auto truth = [](std::uint32_t segment) { return Version::content(segment, kSegmentBytes); };
    const auto reply = Overloaded{
        [&](const store::PutSegment& put) {
          if (*put.bytes != truth(put.segment)) std::abort();
          peer.notify(store::Stored{put.version, put.segment});
        },
        [&](const store::ReadSegment& read) {
          const store::BlobRead bytes{read.version, read.blob, std::make_shared<const Bytes>(truth(read.segment))};
          peer.notify(bytes);
          if (caster_) caster_->on_read(bytes);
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
  const cast::Invitation own_{.id = 4, .key = {2}, .version = kHeld.head.id()};
  std::optional<cast::Caster> caster_;
  cast::CallCipher calls_{*suite_, config_.fleet_secret};
  cast::Counter counter_ = 0;
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  Play play(size % 2 == 1);
  Reader in({data, size});
  for (int steps = 0; steps < 64 && in.left() > 0; ++steps) play.step(in);
  return 0;
}
