// How well one parent keeps its word: when to leave it alone for a while, and when to name it.
#pragma once

#include "core/base/time.hpp"

namespace kestrel::fetch {

class Reliability {
 public:
  // Any data packet came.
  void on_packet() {
    ever_sent_ = true;
    forgive();
  }
  void on_useful_packet(bool finished_blob) {
    stalls_ = 0;
    if (finished_blob) broken_offers_ = 0;
  }
  // It has long been silent, though it owes packets.
  void on_stall() { ++stalls_; }
  // Its failures so far have an innocent explanation.
  void forgive();

  // It has spoilt too many blobs.
  void set_shunned(bool shunned) { shunned_ = shunned; }

  void rest_until(Time time) { rests_until_ = time; }
  // Gives it no requests for a while, four times as long for each recent failing. `broke_offer` says that it answered,
  // but did not deliver what it offers.
  void back_off(Time now, bool broke_offer, Duration longest);
  // The stall or refusal just now will count as a failure if the parent soon shows that it hears this peer.
  void question(Time now);
  // `hears` says that it has confirmed every note. Returns true once, when it has failed often enough to be named.
  bool review(Time now, bool hears);

  [[nodiscard]] bool resting(Time now) const { return now < rests_until_; }
  [[nodiscard]] bool shunned() const { return shunned_; }
  // Whether to count on what it offers.
  [[nodiscard]] bool dependable() const {
    return stalls_ <= kStallsBorne && broken_offers_ <= kBrokenOffersBorne && !shunned_;
  }
  [[nodiscard]] int failings() const { return stalls_ + broken_offers_; }
  [[nodiscard]] bool suspected() const { return failures_ > 0; }
  // It has failed without ever sending anything, and only another request can show whether to name it.
  [[nodiscard]] bool on_trial() const { return suspected() && !ever_sent_ && !named_ && failings() <= kTrialsMax; }
  // One that has stalled very often is likely cut off.
  [[nodiscard]] bool worth_questioning() const;

 private:
  static constexpr int kStallsBorne = 1, kBrokenOffersBorne = 2, kTrialsMax = 2;

  Time rests_until_ = kLongAgo;
  int stalls_ = 0;         // since its latest useful packet
  int broken_offers_ = 0;  // since it last finished a blob
  bool ever_sent_ = false, shunned_ = false;
  int failures_ = 0;             // stalls and refusals since its latest packet, while it surely heard this peer
  Time failing_since_ = kNever;  // the first of those
  bool named_ = false;           // for them
  Time questioned_until_ = kLongAgo;
};

}  // namespace kestrel::fetch
