// One run of `kestrel fleet`: what it asks, when it has its answer, and its exit code. No I/O and no clock.
#pragma once

#include "fleet/census/census.hpp"
#include "fleet/verdict/assessment.hpp"

namespace kestrel::verdict {

// For a first answer: from anyone, and from a fleet that is in reach but serves other watchers.
constexpr Duration kSearchFor = 15s, kAwaitTurnFor = 90s;
// For a verdict, if the count keeps beginning again and so is never overdue. Only a wait for a go lasts longer.
constexpr Duration kCountFor = 10min;

struct Patience {
  bool until_go = false;
  Duration timeout = Duration::max();
};

// Why a count has given no verdict.
enum class Hitch : std::uint8_t { none, no_answer, no_turn, no_end };

// Adds what only signed heads and settings can tell.
void show_heads(census::View& view, const Heads& heads, const trust::Records& trust);

class Inquiry {
 public:
  Inquiry(Time now, Goal goal, Patience patience, const crypto::PublicKey& publisher);

  // What this machine's state folder has. A version counts from then on, and not only once a peer has passed it on.
  void set_own_records(const std::vector<bundle::SignedHead>& heads, std::vector<records::Publication> publications);
  void set_trust(trust::SharedRecords records) { trust_ = std::move(records); }
  // Also asks the census's neighbours for the heads that the next look needs.
  Assessment look(Time now, census::Census& census);
  // Whether that look holds only if the records have not changed meanwhile. If so, set them afresh and look again.
  [[nodiscard]] bool rests_on_own_records(const Assessment& fleet) const;

  void interrupt() { interrupted_ = true; }
  [[nodiscard]] Hitch hitch(Time now, const Assessment& fleet) const;
  [[nodiscard]] bool is_over(Time now, const Assessment& fleet) const;

 private:
  void hear(const bundle::SignedHead& head);
  [[nodiscard]] bool has_overtaken_own(const Version& version) const;
  [[nodiscard]] bool must_stop(Time now) const { return interrupted_ || now - began_at_ >= patience_.timeout; }

  Goal goal_;
  Patience patience_;
  trust::SharedRecords trust_;
  Time began_at_, requested_at_ = kLongAgo;
  bool interrupted_ = false;
};

constexpr std::uint8_t exit_code(Verdict verdict) { return verdict == Verdict::go ? 0 : 1; }

}  // namespace kestrel::verdict
