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

  // `survival` stands until members have reported theirs.
  Audience(const link::Suite& suite, const crypto::Secret& key, double survival)
      : suite_(suite), key_(key), mean_survival_(survival), survival_(survival) {}

  // Decrypts in place. Nothing unless it is a member's newest report.
  std::optional<Heard> receive(Time now, const Envelope& envelope, ByteSpan datagram);
  // Drops those that have been silent for that long, and takes stock of the rest.
  void review(Time now, Duration patience);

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
    Timing cast;
    double sent = 0, heard = 0;  // lately
  };

  [[nodiscard]] double survival_of(const Member& member) const;

  const link::Suite& suite_;
  crypto::Secret key_;
  std::map<MemberId, Member> members_;
  std::size_t size_ = 0, urgent_ = 0;
  double mean_survival_ = 1, survival_ = 1;
};

}  // namespace kestrel::cast
