// Chooses what each packet of a cast carries, from what the members say that they need.
//
// A blob's first pass sends enough for all but a few members, and those few then report. Nobody reports what has
// arrived, so neither the work nor the memory grows with the audience. Whatever would hold up the others waits until
// the first passes are over, and then whoever lacks least is served first. Under beacons, repairs and waiting needs are
// left to the DirectLane.
#pragma once

#include <deque>
#include <map>

#include "core/base/bitmap.hpp"
#include "swarm/cast/messages.hpp"
#include "swarm/cast/spacer.hpp"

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
  // As in Onward.
  virtual std::vector<float> take_sent(std::uint32_t segment) = 0;
};

// What one member lacks of a blob.
struct Want {
  Blob blob;
  std::shared_ptr<const code::Layout> layout;
  std::vector<float> needs;  // for each group
};

// Each group gets its share of the need, and equals take turns.
std::uint32_t next_group(std::span<const float> needs, std::span<const float> sent, std::uint32_t last);

class Plan {
 public:
  // How the cast is going.
  struct Conditions {
    rate::Loss loss;  // of the middling member
    double packets_per_second = 0;
    std::size_t members = 0;
    Duration answer_time{};  // from asking the members until it has heard from them
    // Only if a DirectLane makes up the rest: the most packets that a first pass needs for each symbol.
    std::optional<double> first_pass{};
  };
  struct Choice {
    const Blob& blob;
    const code::Layout& layout;
    std::uint32_t group;
    std::optional<code::Strip> strip{};
  };

  explicit Plan(Supply& supply) : supply_(supply), wanted_(supply.held().size()), passed_(wanted_.size()) {}

  // Also forgets what is old. `counter` is that of the next packet.
  void review(Time now, Counter counter, const Conditions& conditions);
  // The crowd is known to lack the first so many segments.
  void presume(Time now, std::uint32_t segments);
  // A member that is `behind` lacks much more than the rest. Returns what it leaves to the DirectLane.
  std::vector<Want> on_report(Time now, const link::Address& from, const Report& report, bool behind);
  // Takes one of those back, for a member with that loss.
  void adopt(Time now, const Want& want, const rate::Loss& loss, bool waits);
  // What the packet with that counter is to be, if there is anything to send. It is valid until the next call.
  std::optional<Choice> next(Time now, Counter counter);

  // The segments that the crowd needs whole, and whose first pass is still to come.
  [[nodiscard]] const Bitmap& wanted() const { return wanted_; }
  // Those of them that are held, in symbols, and the mean of one.
  [[nodiscard]] double symbols_waiting() const;
  [[nodiscard]] double segment_symbols() const { return symbols_mean_; }
  // Between two packets of one segment.
  [[nodiscard]] Duration spacing() const { return spacing_; }
  // Whether it has fewer blobs in hand than should take turns.
  [[nodiscard]] bool is_hungry() const;
  // Whether nothing is under way, not even a read.
  [[nodiscard]] bool idle() const { return queues_.empty(); }
  // Whether it will soon have sent all that it has been asked for.
  [[nodiscard]] bool running_out() const;
  // Sets the fields that tell members what to report.
  void instruct(Tick& tick) const;

 private:
  // The lowest goes first. A need that waits has kWaiting plus its member's standing.
  using Rank = std::uint8_t;
  static constexpr Rank kPage = 0, kRepair = 1, kFirst = 2, kWaiting = 3, kSpare = 255;

  struct Job {
    std::shared_ptr<const code::Layout> layout;
    std::int64_t sent = 0;
    std::vector<Counter> log;  // of the latest
    std::uint32_t group = 0;   // of the last
    int claims = 0;
    double first_need = 0;                 // that its first pass is to meet, if it has one,
    std::int64_t first_from = 0;           // with the packets after so many
    std::optional<code::Opening> opening;  // if its first pass begins with sparse mixes
    Spacer spacer;
    Time needed_at = kLongAgo;  // its latest packet that was no spare
  };
  using Entry = std::map<Blob, Job>::value_type;
  // A reason to go on with a job. Any packet of it counts towards all its claims.
  struct Claim {
    Entry* entry;
    std::int64_t until = 0;          // so many have been sent
    std::vector<float> needs, sent;  // for each group, since the needs last changed
    Time lapses_at{};
    Bytes ahead{};  // the groups of its next packets, last first. They count as sent

    [[nodiscard]] std::int64_t left() const { return until - entry->second.sent; }
  };
  using Queue = std::deque<Claim>;

  // Null if it cannot be sent.
  Entry* job_for(const Blob& blob);
  void count_votes(const link::Address& from, const Report& report);
  void take_runs(Time now, const Report& report);
  void take_need(Time now, const Report& report, bool behind, const Need& need);
  // For a member that had those `needs` when the job had sent `sent`. The packets since then were of these groups.
  void claim(Time now, Entry& entry, Rank rank, std::vector<float> needs, std::int64_t sent, const rate::Loss& loss,
             const std::vector<float>& since = {});
  [[nodiscard]] std::int64_t packets_for(double need, double deviations, const rate::Loss& loss) const;
  [[nodiscard]] double first_margin() const;
  [[nodiscard]] std::int64_t first_packets(double need) const;
  [[nodiscard]] bool awaits_pass(std::uint32_t segment) const {
    return wanted_.test(segment) && !passed_.test(segment);
  }
  [[nodiscard]] bool is_under_way(const Entry& entry) const;
  void raise(Rank rank, Claim fresh);
  void admit(Time now);
  template <class Test>
  void drop_claims(Test is_over);

  // The next packet of one of the first `width`, which take turns.
  std::optional<Choice> take_turn(Time now, Counter counter, Rank rank, Queue& queue);
  std::uint32_t take_group(Claim& claim) const;
  std::optional<code::Strip> take_strip(Job& job, std::uint32_t group) const;
  // How many segments take turns.
  [[nodiscard]] std::size_t width() const;
  // A caster that is still fetching may have too few segments to take turns. It then sends each as if it had so many.
  [[nodiscard]] double spread() const;
  // The variance of how many packets of one blob arrive, for each that does.
  [[nodiscard]] double scatter(const rate::Loss& loss) const;
  // Whether it is work for longer than it takes to ask for more.
  [[nodiscard]] bool lasts(const Queue& queue) const;
  [[nodiscard]] bool has_enough(const Queue& queue) const { return queue.size() > width() && lasts(queue); }

  Supply& supply_;
  Conditions conditions_;
  Bitmap wanted_, passed_;  // segments that the crowd needs whole, and those whose first pass has been claimed
  // The latest members to report in their turn, and the segments of which they had nothing.
  std::deque<std::pair<link::Address, std::vector<Report::Run>>> voters_;
  std::vector<std::pair<std::uint32_t, int>> vote_edges_;  // the segments at which their count changes, and by how much
  double symbols_mean_ = 0;                                // of the segments that have had a job
  double jobs_made_ = 0;
  std::map<Blob, Job> jobs_;
  std::map<Rank, Queue> queues_;
  std::size_t claims_ = 0;
  std::vector<Want> left_;                       // of the report in hand, to the DirectLane
  Counter forgotten_ = 0;                        // the end of the packets that are in no log
  std::array<std::size_t, kSpare + 1> turns_{};  // taken in each queue
  Duration spacing_{};
  double repair_credit_ = 0;
  bool any_met_ = false;  // of the claims
};

}  // namespace kestrel::cast
