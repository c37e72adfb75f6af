// The members of a cast, as its caster knows them from their reports.
#pragma once

#include <deque>
#include <map>

#include "swarm/cast/cipher.hpp"

namespace kestrel::cast {

// The value that this share of them lie below. Zero if there are none.
double quantile(std::vector<double> values, double share);

class Audience {
 public:
  // `survival` stands until members have reported theirs.
  Audience(const link::Suite& suite, const crypto::Secret& key, double survival)
      : suite_(suite), key_(key), presumed_{.share = std::min(1 - survival, Hearing::kLossMax)}, loss_(presumed_) {}

  // Decrypts in place. Nothing unless it is a member's newest report.
  std::optional<Report> receive(Time now, const link::Address& from, const Envelope& envelope, ByteSpan datagram);
  // Drops those that have been silent for `patience`, and takes stock of the rest. One that may have had enough by that
  // counter gets only `short_patience`, since its word that it is leaving may have been lost.
  void review(Time now, Counter counter, Duration patience, Duration short_patience);

  [[nodiscard]] std::size_t size() const { return size_; }
  // The rest are as of the last review.
  // That of the middling member.
  [[nodiscard]] const rate::Loss& loss() const { return loss_; }
  [[nodiscard]] double lack() const { return lack_; }
  // The fastest cast for the middling member's processor, and for any that nearly keeps up with that and with `rate`.
  [[nodiscard]] double usable(double rate) const;
  // Whether its sender hears so much less than the rest that it says nothing about the channel.
  [[nodiscard]] bool is_from_deaf(const Report& report) const;
  // Whether its sender lacks much more than the rest.
  [[nodiscard]] bool is_from_behind(const Report& report) const;
  // Whether the middling member hears far more of the cast than the caster does of the reports.
  [[nodiscard]] bool hears_better() const;

 private:
  struct Member {
    Cipher cipher;
    Counter next_serial = 0;
    Time heard_at{};
    link::Address address;
    bool left = false, behind = false;
    Hearing hearing;
    double usable = rate::kUnlimited;
    double deaf_below = 0;  // a survival that has been far under the crowd's
    Counter end = 0;
    double lack = 0;  // as of that counter
  };

  const link::Suite& suite_;
  crypto::Secret key_;
  std::map<MemberId, Member> members_;
  std::size_t size_ = 0;
  // The latest to report in their turn. They are a fair sample, which those who hurry are not.
  std::deque<MemberId> sample_;
  rate::Loss presumed_, loss_;
  bool knows_loss_ = false;          // by more than presumption
  double reports_ = 0, missed_ = 0;  // the second lately, for each that arrived
  double lack_ = rate::kUnlimited;
};

}  // namespace kestrel::cast
