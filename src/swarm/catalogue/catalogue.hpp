// The versions that this peer knows of: those that the store has open, and the heads that stand.
#pragma once

#include <map>

#include "bundle/fate.hpp"
#include "bundle/rivalry.hpp"
#include "core/base/id_map.hpp"
#include "swarm/wire/messages.hpp"

namespace kestrel::catalogue {

// A version that the store has opened, or a patch. A patch has a slot, but belongs to no Bundle.
struct Version {
  wire::Slot slot;
  bundle::SignedHead head;
  wire::Stage stage = wire::Stage::head;
  bool whole = false;  // this machine has installed or published it
};

// One that this machine takes, or that the store has opened.
struct Bundle {
  bundle::SignedHead newest;         // of those that it takes or has, open or not
  std::vector<wire::Slot> open;      // a few
  std::optional<wire::Slot> target;  // the one of those that is fetched
  bool wanted = true;                // otherwise the store has its target only to remove what that withdraws
};

// All that is known under one name.
struct Topic {
  std::vector<wire::Slot> versions;   // in the order in which they were opened, without patches
  std::vector<wire::Slot> patches;    // oldest first
  std::vector<std::uint64_t> passed;  // the numbers of its passed heads
  std::uint64_t changed_at = 0;       // the newest_count() with which its standing heads last changed
};

class Catalogue {
 public:
  struct Verified {
    bundle::SignedHead head;
    bool is_new;  // it is neither open nor the newest of its name
  };

  explicit Catalogue(const crypto::PublicKey& publisher, bundle::Choice choice = {});

  // Returns the names whose heads now weigh otherwise. Those that an untrusted one had replaced must be heard again.
  std::set<std::string> set_records(trust::SharedRecords records);
  [[nodiscard]] const trust::SharedRecords& records() const { return records_; }

  // Nothing unless the bytes are a head that is valid by the trust records.
  [[nodiscard]] std::optional<Verified> verify(ByteView head_bytes) const;
  // Whether they are one that may become so, once this peer has more records.
  [[nodiscard]] bool is_early(ByteView head_bytes) const;
  // Returns whether it has become the newest of its Bundle.
  bool hear(const bundle::SignedHead& head);
  // Requires that it is not open, nor another target if it is to be that. A slot is never used again, so nothing of a
  // closed version can reach a later one.
  wire::Slot open(const bundle::SignedHead& head, bool target);
  // The same for one that joins no Bundle, since it only passes through.
  wire::Slot open_apart(const bundle::SignedHead& head);
  // It stays open, but is not the target any more.
  void lend(wire::Slot slot);
  void close(wire::Slot slot);
  // Returns whether that changed it.
  bool set_stage(wire::Slot slot, wire::Stage stage);
  void set_whole(wire::Slot slot);

  // In the order in which they were opened.
  [[nodiscard]] const IdMap<wire::Slot, Version>& versions() const { return versions_; }
  [[nodiscard]] const std::map<std::string, Bundle>& bundles() const { return bundles_; }
  [[nodiscard]] const bundle::Choice& choice() const { return choice_; }
  [[nodiscard]] bool takes(const bundle::SignedHead& head) const { return outlook_on(head->name).takes(head); }
  // Whether or not this machine takes them.
  [[nodiscard]] const bundle::StandingHeads& standing() const { return standing_; }
  // Whether it has no version open, and may be about to.
  [[nodiscard]] bool is_blank() const { return versions_.empty() && (standing_.empty() || !bundles_.empty()); }
  // How many heads have ever stood.
  [[nodiscard]] std::uint64_t newest_count() const { return newest_count_; }
  // The standing heads that are no Bundle's newest, numbered in the order in which they became so.
  [[nodiscard]] const std::map<std::uint64_t, bundle::SignedHead>& passed() const { return passed_; }
  // Those of each name for which they have changed since the last call.
  std::map<std::string, std::vector<bundle::SignedHead>> take_passed_changes() { return std::exchange(changes_, {}); }
  // Those of its standing and open versions that it has come to know since the last call.
  std::vector<bundle::Rivalry> take_rivalries() { return std::exchange(rivalries_, {}); }
  [[nodiscard]] const Version* find(const bundle::VersionId& id) const;
  [[nodiscard]] const Version* target_of(const std::string& name) const;
  [[nodiscard]] const std::map<std::string, Topic>& topics() const { return topics_; }
  [[nodiscard]] std::span<const wire::Slot> patches_of(const std::string& name) const;
  // The newest open version of the same name. A patch is its own.
  [[nodiscard]] const Version& latest_of(const Version& version) const;

 private:
  bool hear(const bundle::SignedHead& head, bool taken);
  [[nodiscard]] bundle::Outlook outlook_on(const std::string& name) const;
  // Returns whether the order of that name's heads may be another. `changed` says so beforehand.
  bool weigh_again(const std::string& name, bool changed);
  void review_passed(const std::string& name);
  [[nodiscard]] std::optional<Verified> recognise(ByteView head_bytes) const;

  trust::SharedRecords records_;
  bundle::Choice choice_;
  bundle::StandingHeads standing_;
  std::map<std::uint64_t, bundle::SignedHead> passed_;
  std::map<std::string, std::vector<bundle::SignedHead>> changes_;
  std::vector<bundle::Rivalry> rivalries_;
  IdMap<wire::Slot, Version> versions_;
  std::map<bundle::VersionId, wire::Slot> slots_;
  std::map<std::string, Bundle> bundles_;
  std::map<std::string, Topic> topics_;
  wire::Slot next_slot_ = 0;
  std::uint64_t newest_count_ = 0, passed_count_ = 0;
};

}  // namespace kestrel::catalogue
