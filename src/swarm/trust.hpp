// Finds out who sent wrong mixes, and remembers whose recoded packets not to take.
//
// Wrong mixes from a complete holder convict it. Wrong recoded ones only cast doubt, since an honest relay passes on
// what it was sent. But then its own decoding fails, and it retracts the segment before it says that it holds it. So a
// relay that goes on to hold the segment with no retraction is convicted too.
#pragma once

#include "swarm/state.hpp"

namespace kestrel::swarm {

class Trust {
 public:
  explicit Trust(State& state) : state_(state) {}

  // A piece failed its hash. Returns false if it takes the true bytes to tell whose fault that was.
  bool judge_at_once(Time now, const Transfer& transfer, const Piece& piece);
  // Compares each packet of a piece's evidence with the true bytes.
  void judge(Time now, const Transfer& transfer, const Piece& piece, ByteView truth);
  // Decides the cases of relays that have since retracted or finished their segments.
  void review(Time now);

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
  struct Case {
    Provenance::Supplier relay;
    Slot slot;
    std::uint32_t segment;
  };
  Record& record_of(const link::PeerId& peer);
  void blame(Time now, const Transfer& transfer, const Piece& piece, const Provenance::Supplier& supplier);
  void convict(Time now, const Provenance::Supplier& supplier, std::string reason);
  // Returns whether the case is closed.
  bool decide(Time now, const Case& open);

  State& state_;
  std::map<link::PeerId, Record> records_;
  std::vector<Case> cases_;
  Time last_sentence_ends_at_ = kLongAgo;
};

}  // namespace kestrel::swarm
