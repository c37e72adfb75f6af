// What peers tell each other while a cast is being chosen. See docs/internals/formats/cast.md.
//
// These datagrams are sealed under the fleet's secret, so that a crowd can answer before any of it has been sent a key.
#pragma once

#include <map>

#include "swarm/cast/cipher.hpp"

namespace kestrel::cast {

// From a holder to the group: "I could cast this version", or "I do."
struct Call {
  enum class Stage : std::uint8_t {
    asking,
    timing,  // trains are about to follow, so unicast is to pause
    casting,
    over,
    present,  // no holder's: a peer shows its neighbours that it shares their LAN
  };
  Stage stage = Stage::asking;
  bool whole = false;   // it holds the whole version
  bool capped = false;  // its --up is what limits its cast
  Outlook outlook;
  std::uint16_t port = 0;            // for answers
  std::uint16_t limit = UINT16_MAX;  // a peer whose lot is higher does not answer
  std::uint8_t serial = 0;           // within a probe, from 1
  std::uint32_t members = 0;
  double strength = 0;  // of a cast that runs, against its rivals
  Bytes word{};         // of a candidate for gateway, from site::Site

  [[nodiscard]] bool asks() const { return stage <= Stage::timing; }
  [[nodiscard]] Bytes encode() const;
  static std::optional<Call> parse(ByteView message);
};

// Of those who answer a call, only so many are asked to go on.
constexpr std::size_t kWitnessesMax = 16;
// Between the calls of a probe on a LAN.
constexpr Duration kCallGapMax = 50ms;
// A rival takes a cast over if it is this many times as strong.
constexpr double kTakeOverRatio = 2;
// Packets that seem faster were held up and let go at once.
constexpr double kTrainRateMax = 250e6 / 8;

// One of a burst of full-sized datagrams, whose spacing shows the rate of the path.
struct TrainPacket {
  bool direct = false;  // to one member, and not to the group
  std::uint8_t train = 0, place = 0;
  bool narrow = false;  // as long as a narrow cast's data

  [[nodiscard]] Bytes encode() const;
  static std::optional<TrainPacket> parse(ByteView message);
};

// What unicast gives a peer from one side.
struct Unicast {
  double goodput = 0;     // useful bytes a second
  Duration tested{};      // for which it has had work enough to show what it can do
  bool keeps_up = false;  // with what a holder has
};

// By then the members of a switched LAN pass on more than one link could carry.
constexpr Duration kTestTime = 400ms;

// From a peer that has heard a call, and lacks the version.
struct Answer {
  MemberId caller = 0;
  Unicast unicast;
  bool fresh = false;       // it has next to nothing of the version
  bool paused = false;      // it has heard that trains are to follow
  bool wide = false;        // it has heard a packet of full size
  std::uint8_t missed = 0;  // the latest call that it has not heard
  double rival = 0;         // the strength of a cast that it hears already
  // The useful bytes a second of the latest trains, or zero, and the share of the group's that arrived.
  double cast = 0, direct = 0, survival = 0;
  Dozing dozing{};  // by an earlier cast, or else by these calls and trains

  [[nodiscard]] Bytes encode() const;
  static std::optional<Answer> parse(ByteView message);
};

// Each run of a peer seals under a key of its own, which follows from the fleet's secret and a random number.
class CallCipher {
 public:
  CallCipher(link::Suite& suite, const crypto::Secret& fleet_secret);

  // From now on it hears, and is heard by, only those that have given the same.
  void set_secret(const crypto::Secret& secret);
  // Valid until the next call.
  ByteView seal(link::Kind kind, CastId id, ByteView message);
  // Decrypts in place. Empty for a forgery, for this peer's own datagrams, and for a call that is replayed.
  ByteView open(const Envelope& envelope, ByteSpan datagram);

  [[nodiscard]] MemberId own() const { return own_; }
  static std::uint16_t lot_of(MemberId peer) { return static_cast<std::uint16_t>(peer >> 48); }

 private:
  const link::Suite& suite_;
  crypto::Secret key_;
  MemberId own_;
  Cipher cipher_;
  Counter sealed_ = 0;
  std::map<MemberId, Counter> latest_calls_;
};

}  // namespace kestrel::cast
