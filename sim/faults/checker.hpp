// Holds one honest peer to the promises, at each of its events, store requests and notices.
#pragma once

#include <set>

#include "sim/engine/real_content.hpp"
#include "sim/faults/history.hpp"

namespace kestrel::sim {

// What the checkers of one trial know together.
struct Record {
  History& history;
  const RealContent& content;
  std::set<link::PeerId> liars;
  std::set<link::PeerId> ailing;  // whose disks have failed to store or to serve
  std::set<link::PeerId> accused;
  std::set<link::Address> strangers;
  std::set<std::string> forged;  // the bundles of which a thief has signed a version, so that numbers tell no order
  std::optional<bundle::VersionId> forged_withdrawal;
  Duration between_questions{};  // at least, of those that `status` and `verify` put to one host by chance
};

class Checker final : public Tap {
 public:
  Checker(Record& record, Host& host, std::uint64_t seed);
  Checker(const Checker&) = delete;
  Checker& operator=(const Checker&) = delete;
  ~Checker() override = default;

  // Stored bytes were harmed, or could not be read. The peer may discard from now on.
  void excuse_discards() { harmed_ = true; }
  // Its disk has little room to spare, at least for a while.
  void note_tight_disk() { tight_ = true; }
  // Sound data may go for room only while the disk really lacks it.
  void look_at_room(Time now);
  [[nodiscard]] bool harmed() const { return harmed_; }
  [[nodiscard]] bool records_harmed() const { return records_harmed_; }
  // The peer's own records were lost or harmed, so it may have forgotten anything that it has reported.
  void forget_reports();
  // Whether the running peer has said that this version is complete, and has not taken that back.
  [[nodiscard]] bool complete(const bundle::VersionId& version) const { return complete_.contains(version); }
  [[nodiscard]] const std::string& path_of(const bundle::VersionId& complete) const { return complete_.at(complete); }
  // Whether it is the latest to have been reported complete, even if a newer version has become the target since.
  [[nodiscard]] bool finished(const bundle::VersionId& version) const {
    return std::ranges::any_of(finished_, [&](const auto& entry) { return entry.second.id() == version; });
  }
  // Whether it has finished that version, has not taken that back, and has its files.
  [[nodiscard]] bool holds(const bundle::VersionId& version) const;
  // That the files of a complete version are still right.
  void check_files(Time now, const bundle::VersionId& version);
  void check_no_failed_segments(Time now);

 private:
  using Truth = RealContent::Truth;
  struct Reported {
    std::uint64_t saved_bytes = 0, decoded_bytes = 0;
    std::uint64_t discarded_bytes = 0;  // announced, and not yet seen as a fall
    std::uint64_t replaced_bytes = 0;   // the same, of packets alone
  };
  // What the running peer's store has told it of one version.
  struct Known {
    std::set<std::uint32_t> held, unrecalled;
  };

  void on_start(Time now, Host& host) override;
  void on_stop(Time now, Host& host) override;
  void on_event(Time now, Host& host, const node::Event& event) override;
  void on_request(Time now, Host& host, store::Request& request) override;
  bool on_notice(Time now, Host& host, store::Notice& notice) override;
  bool on_send(Time now, Host& host, const link::Address& to, Bytes& datagram) override;

  void inspect(Time now, const store::Notice& notice);
  void check_completed(Time now, const store::Completed& completed);
  void check_progress(Time now, const node::BundleStatus& status);
  void check_accusation(Time now, const node::CulpritEvent& culprit);
  void check_no_rollback(Time now, const bundle::SignedHead& head);
  void check_packets(Time now, const bundle::VersionId& version, std::uint32_t segment, bundle::Form form,
                     const std::vector<code::Packet>& packets);
  void check_blob(Time now, const bundle::BlobRef& blob, const SharedBytes& bytes, std::string_view where);
  void check_resumes(Time now, const bundle::VersionId& version, std::uint32_t segment);
  void run_commands(Time now);
  void note_full_disk(const store::Blocked& blocked);
  void check_installs(Time now, MemoryDisk& disk);
  [[nodiscard]] const Truth& truth(const bundle::VersionId& id) const { return record_.content.truth(id); }
  [[nodiscard]] bool is_replaced(const node::DiscardedEvent& discarded, std::string_view cause) const;
  void obey_thief(const bundle::SignedHead& withdrawal);
  [[nodiscard]] bool may_follow(const bundle::SignedHead& head, const bundle::SignedHead& earlier) const;
  [[nodiscard]] bool lacks_room(Time now, std::uint64_t more_bytes = 0) const;
  [[nodiscard]] bool is_found_again(const node::DiscardedEvent& discarded) const;
  [[nodiscard]] bool is_crowded_out(Time now, const node::DiscardedEvent& discarded) const;
  [[nodiscard]] std::string out_path(const bundle::SignedHead& head) const {
    return storage_.config.out + "/" + head->name;
  }
  [[nodiscard]] bool polluted() const { return !record_.liars.empty(); }

  Record& record_;
  History& history_;
  Host& host_;
  DiskStorage& storage_;
  Random random_, commands_random_;
  Time question_at_ = kLongAgo;
  link::PeerId id_{};
  bool harmed_ = false, records_harmed_ = false, tight_ = false;
  std::optional<std::int64_t> spare_bytes_;                   // on a tight disk, beside what its bundles might need
  std::map<std::int64_t, Time> spare_until_;                  // when it last had each such amount
  std::map<bundle::VersionId, std::uint64_t> lost_to_thief_;  // the bytes that it has yet to announce
  std::map<bundle::VersionId, Reported> reported_;
  std::map<std::string, bundle::SignedHead> newest_;     // by name: the newest that it has reported progress of
  std::map<std::string, bundle::SignedHead> stuck_;      // by name: the newest that has met a full disk
  std::map<std::string, bundle::SignedHead> finished_;   // by name: the latest that it has reported complete
  std::map<std::string, bundle::SignedHead> installed_;  // by path
  std::map<bundle::VersionId, std::string> counted_;  // to paths: what was complete, and was not taken back in any run
  // These are about the running peer alone.
  std::map<bundle::VersionId, std::string> checked_, complete_;  // to paths: by the store, and by the peer
  std::map<bundle::VersionId, Known> known_;
};

}  // namespace kestrel::sim
