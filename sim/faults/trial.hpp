// A small fleet with real bytes and stores, in which every honest peer is held to the promises.
#pragma once

#include "sim/engine/simulation.hpp"
#include "sim/faults/liar.hpp"

namespace kestrel::sim {

class Trial {
 public:
  explicit Trial(Scenario scenario, std::ostream* history_out = nullptr);

  // Before begin(). The host must be a peer, and is honest while the fleet is primed.
  const Liar& make_liar(std::uint32_t host, Lie lie);
  // As make_liar, for a member that also forges this share of the packets that anyone casts.
  void forge_casts(std::uint32_t host, double share, bool only_recoded = false);
  [[nodiscard]] const CastTap& casts() const { return casts_; }
  // Primes the fleet, and starts the peers.
  void begin();
  // In place of begin(): the sources publish and are gone for good. They leave each peer the index and packets of every
  // segment, dealt so that all the peers together just span it. `overlap` is the chance that a second peer has a packet
  // too. No peer is dealt the whole of a segment of more than one symbol.
  void begin_with_no_holder(double overlap);

  // Nothing if the product refuses, as it does a number that the host knows to be taken.
  std::optional<bundle::SignedHead> publish(std::uint32_t host, const std::string& name, FileTree tree,
                                            std::optional<std::uint64_t> number = {});
  // A host whose own copy was harmed cannot be asked to repair it, since it may not write there.
  void excuse_from_finishing(std::uint32_t host) { excused_.insert(host); }
  // Runs until every honest host holds the newest version of each name, and checks all that is left to check.
  bool settle(Duration limit);
  // As the manual asks, but only once a peer says that its withdrawal is held up, and its seed has proved unchanged.
  void keep_deleting_withdrawn_seeds();
  // That no segment has failed its hash, and no peer has written where it may not.
  void check_end();

  [[nodiscard]] DiskStorage& storage(std::uint32_t host) {
    return dynamic_cast<DiskStorage&>(fleet.host(host).storage());
  }
  [[nodiscard]] Checker& checker(std::uint32_t host) { return checkers_[host]; }
  // Sources and peers that do not lie.
  [[nodiscard]] const std::vector<std::uint32_t>& honest() const { return honest_; }
  [[nodiscard]] std::set<std::string> names() const;

  Simulation fleet;
  RealContent& content;
  History history;
  Record record;

 private:
  void deal(const RealContent::Truth& truth, double overlap);
  void check_untouched(std::uint32_t host);

  Random random_;
  std::deque<Checker> checkers_;
  std::deque<Liar> liars_;
  CastTap casts_{record};
  std::vector<std::uint32_t> honest_;
  std::set<std::uint32_t> excused_;
};

}  // namespace kestrel::sim
