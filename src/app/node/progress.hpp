// Turns the store's notices and the swarm's state into each bundle's status, and into events.
#pragma once

#include <set>

#include "app/node/node.hpp"
#include "app/node/swarm.hpp"

namespace kestrel::node {

class Progress {
 public:
  Progress(const Swarm& swarm, Ports& ports) : swarm_(swarm), ports_(ports) {}

  // Call after the swarm has had the notice. Returns whether a bundle became complete, or stopped being so. Each such
  // answer costs a look at all bundles, so while many are under way, good news is left to the next regular look.
  bool notify(Time now, const store::Notice& notice);
  Time poll(Time now);

  // Has the store look over the files of each copy that is complete. And whether it has yet to do so for one that still
  // is.
  void look_again();
  [[nodiscard]] bool is_looking() const;
  // Returns whether that has ended the look.
  bool on_looked(const store::VersionId& version);

  // One for each name, and always of its newest head, so that an older version never passes for up to date.
  [[nodiscard]] std::vector<BundleStatus> statuses(Time now) const;

 private:
  struct Record {
    Time opened_at = kLongAgo;
    std::optional<store::Progress> durable;  // nothing is reported before the store has said what it has
    bool complete = false;
    bool modified = false;
    double bytes_per_second = 0;
    std::uint64_t innovative = 0;  // at the last tick
    std::uint8_t saving = 0;
    std::map<wire::Slot, PacketCounts> of_patches;  // as last seen, since one may close
  };

  [[nodiscard]] BundleStatus status(Time now, const assemble::Assembly& assembly) const;
  [[nodiscard]] Phase phase(Time now, const assemble::Assembly& assembly) const;
  [[nodiscard]] PacketCounts own_packets(const assemble::Assembly& assembly) const;
  // With those of its patches.
  [[nodiscard]] PacketCounts count_packets(const assemble::Assembly& version) const;
  [[nodiscard]] cast::Tally cast_of(const assemble::Assembly& version) const;
  void note_patches(Record& record, const assemble::Assembly& version) const;
  [[nodiscard]] bool is_under_way(wire::Slot slot, const Record& record) const;
  [[nodiscard]] bool has_many_under_way() const;
  void forget_closed();
  // Returns whether that copy had counted as sound.
  bool doubt(const bundle::SignedHead& head);
  void announce(Time now, const bundle::SignedHead& head, const std::string& path,
                std::optional<std::uint64_t> marks = std::nullopt);
  bool take(Time now, const assemble::Assembly& assembly, const store::Notice& notice);

  const Swarm& swarm_;
  Ports& ports_;
  std::map<wire::Slot, Record> records_;
  std::set<std::string> hung_;                       // bundles
  std::map<std::string, bundle::SignedHead> sound_;  // by bundle
  std::multiset<store::VersionId> looks_;            // that the store has not answered
  Time ticked_at_ = kLongAgo;
};

}  // namespace kestrel::node
