// Broadcasts the versions that this peer holds whole, a pass of each in turn, for as long as it runs.
#pragma once

#include "swarm/cast/broadcast_news.hpp"
#include "swarm/catalogue/catalogue.hpp"

namespace kestrel::cast {

class Broadcaster {
 public:
  // Gives the id and key of a new pass of that version.
  using Invite = std::function<Invitation(wire::Slot)>;

  Broadcaster(const Broadcast::Medium& medium, const catalogue::Catalogue& catalogue,
              const assemble::Assembler& assembler, link::Suite& suite, Invite invite, Outputs& outputs)
      : medium_(medium),
        catalogue_(catalogue),
        assembler_(assembler),
        suite_(suite),
        invite_(std::move(invite)),
        outputs_(outputs) {}

  void set_rate(double rate) { medium_.rate = rate; }  // from the next pass
  void close(wire::Slot slot);
  // Call when the catalogue's trust records have changed.
  void renew_keys();
  // Returns when to call again.
  Time poll(Time now);

  [[nodiscard]] CastId news_id() const { return news_.id(); }
  // Null between passes.
  [[nodiscard]] Broadcast* pass() { return pass_ ? &*pass_ : nullptr; }
  [[nodiscard]] const Broadcast* pass() const { return pass_ ? &*pass_ : nullptr; }

 private:
  struct Turn {
    Time passed_at = kLongAgo;
    double share_done = 0;  // of its next pass
  };

  [[nodiscard]] std::vector<const catalogue::Version*> fit_versions() const;
  const catalogue::Version* next_version(Time now);
  [[nodiscard]] std::vector<std::uint32_t> corrected_segments(const assemble::Assembly& version) const;
  [[nodiscard]] std::vector<bundle::SignedHead> heads_without_pass() const;
  Time poll_passes(Time now);
  // Notes what the pass has done since the last call.
  void account(Time now, const Broadcast& pass);

  Broadcast::Medium medium_;
  const catalogue::Catalogue& catalogue_;
  const assemble::Assembler& assembler_;
  link::Suite& suite_;
  Invite invite_;
  Outputs& outputs_;
  BroadcastNews news_{medium_, suite_, outputs_};
  std::optional<Broadcast> pass_;
  std::map<wire::Slot, Turn> turns_;
  // By bundle: the time that each of its new versions has taken of this round.
  std::map<std::string, std::map<wire::Slot, Duration>> jumped_;
  // By bundle: the segments of the version that listeners were last sent.
  std::map<std::string, std::shared_ptr<const std::vector<bundle::BlobRef>>> sent_;
  Time round_began_at_ = kLongAgo, accounted_at_ = kLongAgo, listed_at_ = kLongAgo;
};

}  // namespace kestrel::cast
