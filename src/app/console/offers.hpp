// Which version of each bundle --serve-files gives out: the newest that this machine has had whole, and that is meant
// for it. See journal/design/fleet/serving-files.md.
#pragma once

#include "app/console/served_copy.hpp"
#include "app/console/work_lane.hpp"
#include "app/node/events.hpp"
#include "bundle/audience.hpp"

namespace kestrel::console {

class Offers {
 public:
  // Reads what the state folder holds. None of that is served before the peer has confirmed it.
  Offers(std::string state, const crypto::PublicKey& fleet, std::string machine, std::vector<std::string> patterns);

  // From the peer's thread. They touch no disk, and wait for no reader.
  void on_complete(const bundle::SignedHead& head, const node::NodeStatus& status);
  void review(const node::NodeStatus& status);

  // The rest is for any thread. Why nothing is served just now, or else empty.
  [[nodiscard]] std::string_view hindrance() const;
  [[nodiscard]] std::vector<std::string> names() const;
  // Where that bundle's files are read. Null unless it is served, or will be once it has arrived.
  [[nodiscard]] std::shared_ptr<WorkLane> lane_of(const std::string& name) const;
  // On that lane. Null if there is none yet.
  std::shared_ptr<ServedCopy> copy_of(const std::string& name);

 private:
  struct Offer {
    std::shared_ptr<WorkLane> lane = std::make_shared<WorkLane>();
    std::shared_ptr<ServedCopy> copy;
    std::optional<bundle::SignedHead> newest;  // by the peer's word
    // The peer never calls a version complete whose publisher has edited or replaced it at once. So the disk is asked.
    bool may_ask = false;
    bool is_expected = false;

    [[nodiscard]] bool has_copy() const { return copy && !copy->barred; }
  };

  [[nodiscard]] bool may_serve(const bundle::SignedHead& head) const;
  [[nodiscard]] bool bars(const bundle::SignedHead& later, const bundle::SignedHead& head) const;
  [[nodiscard]] bool is_allowed(const bundle::SignedHead& head, std::span<const records::Ledger> ledgers) const;
  [[nodiscard]] bool is_barred(bundle::SignedHead head, const bundle::SignedHead* newest) const;
  std::shared_ptr<ServedCopy> make_copy(const bundle::SignedHead& head);
  void judge(const node::NodeStatus& status);

  std::string state_, machine_;
  crypto::PublicKey fleet_;
  bundle::Choice served_, own_;
  trust::SharedRecords trust_;
  mutable std::mutex mutex_;
  std::map<std::string, Offer> offers_;
  std::vector<std::weak_ptr<ServedCopy>> copies_;  // also those that only replies still read
  Time reviewed_at_ = kLongAgo;
  bool paused_ = false;
};

}  // namespace kestrel::console
