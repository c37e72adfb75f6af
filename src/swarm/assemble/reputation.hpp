// Finds out who sent wrong mixes, and remembers whom not to rely on.
//
// A sender earns credit with each blob that passes its hash, and pays for each that it spoils. So a machine that flips
// a bit now and then is only named, and one that spoils blob after blob is shunned: it is asked only when nobody else
// can help. Blobs that pass end that early, and old offences are forgotten.
//
// Recoded packets have an account of their own, since an honest relay passes on what it was sent. But then its own
// decoding fails, and it retracts the segment before it says that it holds it. It does so too if it finds the segment
// on its disk. So only a relay that goes on to hold the segment, in the same offer and with no retraction, is at fault.
#pragma once

#include <functional>
#include <map>

#include "swarm/assemble/piece.hpp"

namespace kestrel::assemble {

// Where findings against a peer go.
class Accuser {
 public:
  virtual ~Accuser() = default;
  virtual void accuse(Time now, const link::PeerId& peer, const link::Address& address, std::string reason) = 0;
};

class Reputation {
 public:
  // A relay that recoded wrong mixes of a segment.
  struct Case {
    Origin relay;
    wire::Slot slot;
    std::uint32_t segment;
  };
  // What it has since said of that segment.
  enum class Testimony {
    pending,
    retracted,  // or it can no longer say
    held,
  };

  explicit Reputation(Accuser& accuser) : accuser_(accuser) {}

  // A blob passed its hash.
  void credit(const Provenance& provenance);
  // A blob failed its hash. Returns false if it takes the true bytes to tell whose fault that was.
  bool judge_at_once(Time now, const BlobId& blob, const Provenance& provenance);
  // Compares each packet of the evidence with the true bytes.
  void judge(Time now, const BlobId& blob, const Evidence& evidence, ByteView truth);
  // Decides the cases of relays that have since retracted or finished their segments.
  void review(Time now, const std::function<Testimony(const Case&)>& testimony_of);
  // Those who have been shunned since the last call.
  std::vector<link::PeerId> take_convicts() { return std::exchange(convicts_, {}); }

  [[nodiscard]] bool shuns(Time now, const link::PeerId& peer) const;
  // Until then it is not even the last resort, so that a liar cannot keep the link busy.
  [[nodiscard]] Time rests_until(const link::PeerId& peer) const;
  [[nodiscard]] bool takes_recoded(Time now, const link::PeerId& peer) const;
  [[nodiscard]] std::uint64_t convictions() const { return convictions_; }

 private:
  struct Account {
    int credit = 0;  // in blobs
    int sentences = 0;
    Time until = kLongAgo;  // the end of the latest

    void earn();
    // Returns whether it is overdrawn.
    bool pay();
    // Returns false if it is still serving one.
    bool sentence(Time now, Duration first);
  };
  struct Record {
    Account whole, recoded;
    bool has_delivered = false;
    int spoilt_in_a_row = 0;  // while it was shunned
    Time rests_until = kLongAgo, named_at = kLongAgo;
  };
  Record& record_of(const link::PeerId& peer);
  void blame(Time now, const BlobId& blob, const Origin& origin);
  void convict(Time now, const link::PeerId& peer);
  void name(Time now, const Origin& origin, std::string reason);

  Accuser& accuser_;
  std::map<link::PeerId, Record> records_;
  std::vector<Case> cases_;
  std::vector<link::PeerId> convicts_;
  std::uint64_t convictions_ = 0;
};

}  // namespace kestrel::assemble
