// Finds out who sent wrong mixes, and remembers whose recoded packets not to take.
//
// Wrong mixes from a complete holder convict it. Wrong recoded ones only cast doubt, since an honest relay passes on
// what it was sent. But then its own decoding fails, and it retracts the segment before it says that it holds it. So a
// relay that goes on to hold the segment with no retraction is convicted too.
#pragma once

#include <functional>
#include <map>

#include "assemble/piece.hpp"

namespace kestrel::assemble {

// Where findings against a peer go.
class Accuser {
 public:
  virtual ~Accuser() = default;
  // `until` is set if the peer is to be dropped and refused.
  virtual void accuse(Time now, const link::PeerId& peer, const link::Address& address, std::string reason,
                      std::optional<Time> until) = 0;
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

  // A blob failed its hash. Returns false if it takes the true bytes to tell whose fault that was.
  bool judge_at_once(Time now, const BlobId& blob, const Provenance& provenance);
  // Compares each packet of the evidence with the true bytes.
  void judge(Time now, const BlobId& blob, const Evidence& evidence, ByteView truth);
  // Decides the cases of relays that have since retracted or finished their segments.
  void review(Time now, const std::function<Testimony(const Case&)>& testimony_of);

  // For a while after its sentence, a convict is the last resort.
  [[nodiscard]] bool on_probation(Time now, const link::PeerId& peer) const;
  [[nodiscard]] bool takes_recoded(Time now, const link::PeerId& peer) const;
  [[nodiscard]] bool shuns(Time now, const link::PeerId& peer) const;
  [[nodiscard]] bool shuns_anyone(Time now) const { return now < last_sentence_ends_at_; }

 private:
  struct Record {
    Time doubted_until = kLongAgo, shunned_until = kLongAgo;
    int doubts = 0, convictions = 0;
  };
  Record& record_of(const link::PeerId& peer);
  void blame(Time now, const BlobId& blob, const Origin& origin);
  void convict(Time now, const Origin& origin, std::string reason);

  Accuser& accuser_;
  std::map<link::PeerId, Record> records_;
  std::vector<Case> cases_;
  Time last_sentence_ends_at_ = kLongAgo;
};

}  // namespace kestrel::assemble
