// Chooses what each packet of a cast carries, from what the members say that they need.
//
// A blob's first pass sends enough for all but a few members, and those few then report. Nobody reports what has
// arrived, so neither the work nor the memory grows with the audience. Whatever would hold up the others waits until
// they are served: a second pass for a latecomer, and the repairs of a member that hears much less than the rest.
#pragma once

#include <deque>
#include <map>

#include "base/bitmap.hpp"
#include "cast/messages.hpp"

namespace kestrel::cast {

// What the caster has to send from.
class Supply {
 public:
  virtual ~Supply() = default;
  [[nodiscard]] virtual const Bitmap& held() const = 0;
  // Null if that is no blob of the version, or not one that is held.
  [[nodiscard]] virtual std::shared_ptr<const code::Layout> layout(const Blob& blob) const = 0;
  enum class State : std::uint8_t { ready, coming, failed };
  // Whether its bytes are in memory. If not, they are sent for.
  virtual State prepare(Time now, const Blob& blob) = 0;
};

class Plan {
 public:
  // How the cast is going.
  struct Conditions {
    double survival = 1;  // at the members that it is paced for
    double packets_per_second = 0;
    std::size_t members = 0;
    Duration round_trip{};
    bool ending = false;  // most members lack only their last repairs
    bool pads = true;     // when it has nothing else to send
  };
  struct Choice {
    const Blob& blob;
    const code::Layout& layout;
    std::uint32_t group;
  };

  explicit Plan(Supply& supply) : supply_(supply), wanted_(supply.held().size()), passed_(wanted_.size()) {}

  void set_conditions(const Conditions& conditions) { conditions_ = conditions; }
  void on_report(Time now, MemberId member, bool lagging, const Report& report);
  // What the packet with that counter is to be, if there is anything to send. It is valid until the next call.
  std::optional<Choice> next(Time now, Counter counter);
  // Forgets what is old.
  void trim(Time now);

  // Whether nothing is under way, not even a read.
  [[nodiscard]] bool idle() const { return ring_.empty(); }
  [[nodiscard]] bool in_first_pass() const {
    return std::ranges::count(ring_, Rank::first, [](const Entry* entry) { return entry->second.rank; }) > 0;
  }
  // The repairs and pages that are under way.
  [[nodiscard]] std::size_t urgent() const {
    return std::ranges::count(ring_, Rank::urgent, [](const Entry* entry) { return entry->second.rank; });
  }
  // Whether it knows of little more that anyone needs.
  [[nodiscard]] bool asking() const;

 private:
  enum class Rank : std::uint8_t { urgent, first, deferred };
  enum class State : std::uint8_t { done, waiting, sending };
  struct Sent {
    Counter counter;
    std::uint8_t group;
  };
  // The sending of one blob. Amounts are in packets that arrive.
  struct Job {
    std::shared_ptr<const code::Layout> layout;
    State state = State::done;
    Rank rank = Rank::first;
    bool padded = false;              // against the loss of its last packets
    double size = 0, left = 0;        // the greatest need, and what remains of it
    std::vector<double> needs, sent;  // for each group, since the needs last changed
    std::uint32_t group = 0;          // the latest
    std::vector<Sent> log;
    std::vector<MemberId> short_members;  // the first few
    Time touched_at{};
  };
  using Entry = std::map<Blob, Job>::value_type;

  void take_runs(const Report& report);
  void take_need(Time now, MemberId member, bool lagging, Counter end, const Need& need);
  // Null if it cannot be sent.
  Entry* job_for(Time now, const Blob& blob);
  static std::vector<double> needs_of(const code::Layout& layout, const wire::GroupCounts& counts);
  // Takes off what was sent after the report. Returns the total.
  double deduct(const Job& job, Counter end, std::vector<double>& needs) const;
  void raise(Job& job, const std::vector<double>& needs, double total) const;
  void note_short(Job& job, MemberId member);

  void admit(Time now);
  Entry* take_waiting(Rank rank);
  Entry* take_wanted(Time now, bool passed);
  void begin(Entry& entry);
  void pad(Time now);
  [[nodiscard]] double margin(const Entry& entry) const;
  [[nodiscard]] double usual_deviations() const;
  static std::uint32_t next_group(const Job& job);

  Supply& supply_;
  Conditions conditions_;
  Bitmap wanted_, passed_;  // segments that someone needs whole, and those that have had a first pass
  std::map<Blob, Job> jobs_;
  std::deque<Entry*> ring_;  // those that are sending, in turn
  std::deque<Blob> first_, deferred_;
  Counter forgotten_ = 0;  // the end of the packets that are in no log
  double learnt_ = 0;      // standard deviations of margin, beyond what the size of the audience calls for
  bool admitted_all_ = false;
};

}  // namespace kestrel::cast
