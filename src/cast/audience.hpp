// The members of a cast, as its caster knows them from their reports.
#pragma once

#include <map>

#include "cast/cipher.hpp"

namespace kestrel::cast {

// The value that this share of them lie below. Zero if there are none.
double quantile(std::vector<double> values, double share);

class Audience {
 public:
  struct Heard {
    Report report;
    bool lagging;  // the member hears so much less than the rest that they do not wait for it
  };
  // What the probes have shown, for the middling member. Rates are zero if unknown.
  struct Finding {
    std::size_t members = 0;  // that have timed the multicast
    double link = 0;
    double cast = 0, direct = 0;  // useful bytes a second, with the channel to itself
    double bar = 0;
  };

  Audience(const link::Suite& suite, const crypto::Secret& key) : suite_(suite), key_(key) {}

  // Decrypts in place. Nothing unless it is a member's newest report.
  std::optional<Heard> receive(Time now, const Envelope& envelope, ByteSpan datagram);
  // Drops those that have been silent for that long, and takes stock of the rest.
  void review(Time now, Duration patience);
  // A new train begins with that counter, and what earlier ones showed no longer counts.
  void start_afresh(Counter first);
  [[nodiscard]] Finding finding() const;

  [[nodiscard]] std::size_t size() const { return size_; }
  // These are as of the last review.
  [[nodiscard]] std::size_t urgent() const { return urgent_; }
  // The share of packets that reach those who hear badly, but do not lag.
  [[nodiscard]] double survival() const { return survival_; }
  // That, over the mean, as far as it can be believed of figures that are of different ages.
  [[nodiscard]] double spread() const { return std::clamp(survival_ / (mean_survival_ + 1e-9), 0.95, 1.0); }

 private:
  struct Member {
    Cipher cipher;
    Counter next_serial = 0;
    Time heard_at{};
    bool left = false, urgent = false;
    Timing cast, direct;
    double bar = 0;
    double sent = 0, heard = 0;  // lately
  };

  [[nodiscard]] double survival_of(const Member& member) const;

  const link::Suite& suite_;
  crypto::Secret key_;
  std::map<MemberId, Member> members_;
  std::size_t size_ = 0, urgent_ = 0;
  Counter first_ = 0;
  double mean_survival_ = 1, survival_ = 1;
};

}  // namespace kestrel::cast
