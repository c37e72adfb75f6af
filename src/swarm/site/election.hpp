// Chooses a site's gateway.
//
// Members that could fetch from outside are candidates, ranked by how fast they can send and how well they
// hear. One that has proved a better
// way in than the gateway goes before them all. Everyone passes on the best few that it has lately heard of, so all
// agree on them. The first is the gateway, and the others watch it, or help it if it asks.
#pragma once

#include <functional>
#include <utility>

#include "swarm/wire/neighbour.hpp"
#include "swarm/wire/site_message.hpp"

namespace kestrel::site {

class Election {
 public:
  // This peer's own fitness.
  struct Standing {
    bool eligible;
    double uplink;       // the rate at which it can send inside the site
    double intake;       // and at which it is fetching from outside
    Time fed_inside_at;  // its latest useful packet from a member
    wire::Neighbour::Hearing hearing{};
    bool stranded = false;               // it gets nothing, and no outsider answers it. Any other candidate goes first
    wire::Help help = wire::Help::none;  // that it would need as the gateway
    bool metered = false;
    bool lags = false;       // as in Fitness
    Time heard_at = kNever;  // the latest call on the LAN, if members elect by those
    bool recalled = false;   // as in Fitness
    double loss_gap = 0;     // the packets from one run of losses to the next, of those that it fetches from outside
  };
  using IsNeighbour = std::function<bool(const link::PeerId&)>;

  explicit Election(const link::PeerId& own_id) : own_id_(own_id) {}

  // Takes a member's list. Returns whether that member overrates its own place, or this peer's.
  bool hear(Time now, const link::PeerId& member, std::span<const wire::Candidate> list);
  // The system says so, which counts as proof for as long as next to nothing is lost.
  void set_cabled(bool cabled) { cabled_ = cabled; }
  [[nodiscard]] bool is_cabled() const { return cabled_ && wired_; }
  [[nodiscard]] bool may_be_wired() const { return cabled_ || wired_; }
  [[nodiscard]] bool hears_well() const { return hears_well_; }
  // For a peer that was fetching by itself when it met its site.
  void assume_office(Time now);
  // This peer has proved a better way in than the gateway, or has failed to.
  void win();
  // Drops the candidates that have not been heard of since then.
  void forget(Time since) {
    std::erase_if(best_, [&](const wire::Candidate& candidate) { return candidate.alive_at < since; });
  }
  void lose();
  // Puts this peer on the list or takes it off, and decides whether it is the gateway.
  void stand(Time now, const Standing& standing, const IsNeighbour& is_neighbour);
  // Whether a newcomer has come to lead the list since the last call.
  bool take_change() { return std::exchange(changed_, false); }

  [[nodiscard]] bool changed() const { return changed_; }
  [[nodiscard]] const std::vector<wire::Candidate>& candidates() const { return best_; }
  [[nodiscard]] bool is_candidate(const link::PeerId& peer) const;
  [[nodiscard]] bool is_runner_up() const { return best_.size() > 1 && best_[1].id == own_id_; }
  [[nodiscard]] bool is_gateway() const { return gateway_; }
  // The first candidate, and its deputies.
  [[nodiscard]] std::span<const wire::Candidate> gateways() const;
  [[nodiscard]] wire::Help help() const { return best_.empty() ? wire::Help::none : best_.front().help; }
  [[nodiscard]] bool is_deputy() const;

 private:
  [[nodiscard]] bool has_deputies() const { return help() == wire::Help::fetching || help() == wire::Help::serving; }
  void consider(const wire::Candidate& candidate);
  double hearing_bonus(const Standing& standing);
  [[nodiscard]] std::uint8_t score(const Standing& standing, double for_hearing) const;

  link::PeerId own_id_;
  std::vector<wire::Candidate> best_;    // the best first
  std::vector<wire::Candidate> fallen_;  // those that have lately dropped off it
  Time candidate_at_ = kLongAgo;
  bool gateway_ = false, changed_ = false;
  Time candidate_since_ = kNever, first_since_ = kNever;
  bool hears_well_ = false, cabled_ = false, wired_ = false, had_rematch_ = false;
  std::uint8_t wins_ = 0;
  int defeats_ = 0;
  Time overtaken_at_ = kNever;  // as the gateway
};

}  // namespace kestrel::site
