// Stands between a peer's connections and all its other parts, which hear only of those whose two ends are admitted.
//
// The other connections wait in the lobby. There a machine can only trade the rules, and leave its card. It comes
// inside once this peer has its rules, they admit it, and this peer has its settings too, and a connection that they no
// longer admit is closed.
#pragma once

#include "net/trust/acquaintances.hpp"
#include "net/trust/catch_up.hpp"
#include "net/trust/papers.hpp"

namespace kestrel::trust {

// Machines that wait, whose cards a peer takes whatever their names. Identities cost nothing, and their cards must not
// push those of members out of the fleet's memory.
constexpr std::size_t kCallersMax = 256;

// The rest of the peer.
class Inside : public link::Listener {
 public:
  // A message on Channel::census from a machine that waits or is revoked.
  virtual void on_caller(Time /*now*/, link::ConnectionId /*connection*/, ByteView /*message*/) {}
  // The machine's name in such a message, or nothing.
  [[nodiscard]] virtual std::string name_on_card(ByteView /*message*/) const { return {}; }
  // What this peer sends as that message while it is shut out itself. It may be empty.
  virtual Bytes calling_card(Time /*now*/) { return {}; }
};

class Gate final : link::Listener {
 public:
  // Requires `papers.records`.
  Gate(const Papers& papers, const link::EndpointConfig& config, link::Wire& wire, Inside& inside, std::uint64_t seed);

  link::Endpoint& endpoint() { return endpoint_; }
  // Records from the disk or a broadcast. They take effect in the next poll.
  void offer(Time now, Bytes records);
  // This peer holds a version with that basis. Until its records cover it, it cannot tell who may have that version,
  // and so lets nobody in.
  void require(Time now, const Basis& basis);
  // Notes the machines that come inside, and tells them to those who ask. It must outlive its use.
  void keep(Acquaintances* acquaintances) { acquaintances_ = acquaintances; }
  Canvass& canvass() { return canvass_; }
  // The only call that changes records(). Returns when to call again. Cheap when nothing is due.
  Time poll(Time now);

  [[nodiscard]] const SharedRecords& records() const { return records_; }
  [[nodiscard]] Standing standing() const { return standing_; }
  [[nodiscard]] bool lacks_records() const { return !required_.empty(); }
  [[nodiscard]] const std::optional<Ticket>& ticket() const { return ticket_; }
  // As Records::standing, but it checks a good ticket only once.
  [[nodiscard]] Standing standing_of(const Key& machine, const std::optional<Ticket>& ticket) const;
  // Whether that peer has said that it has just these records.
  [[nodiscard]] bool agrees(link::ConnectionId connection) const;
  struct Agreement {
    std::size_t peers = 0, agreeing = 0;  // of those that are connected, and not revoked
  };
  [[nodiscard]] Agreement agreement() const;
  [[nodiscard]] std::vector<link::ConnectionId> connections() const;
  [[nodiscard]] bool has_anyone_inside() const { return !admitted_.empty(); }
  [[nodiscard]] bool has_offers() const { return !offered_.empty(); }
  // With the rules. No setting holds up a revocation.
  [[nodiscard]] bool has_caught_up() const { return rules_.is_done() && offered_.empty(); }

 private:
  struct Caller {
    Credentials credentials;
    std::uint64_t serial = 0;  // of its latest Word
  };
  // Until the other end has confirmed this peer's latest Word.
  struct Telling {
    Time at;
    unsigned tries = 0;
  };

  Bytes greeting() override { return inside_.greeting(); }
  bool may_greet(const link::Remote& caller) override;
  bool is_worth_dialling(const link::Address& address) override;
  link::Reception screen(Time now, const link::Remote& caller) override;
  void on_deferred(Time now, const link::Address& address, Duration wait, ByteView advice) override {
    inside_.on_deferred(now, address, wait, advice);
  }
  void on_reached(const link::Address& address, const link::PeerId& peer) override {
    inside_.on_reached(address, peer);
  }
  void on_connected(Time now, link::ConnectionId connection, ByteView greeting) override;
  void on_message(Time now, link::ConnectionId connection, ByteView message) override;
  void on_closed(Time now, link::ConnectionId connection) override;
  void on_cloned(Time now, const link::Remote& remote) override { inside_.on_cloned(now, remote); }
  void on_other_wire(Time now, const link::Address& address, unsigned version) override {
    inside_.on_other_wire(now, address, version);
  }

  [[nodiscard]] Credentials own_credentials() const {
    return {records_->book(Part::rules).edition, records_->book(Part::settings).edition, ticket_};
  }
  [[nodiscard]] Credentials credentials_of(link::ConnectionId connection) const;
  [[nodiscard]] bool admits(const Key& machine, const Credentials& credentials) const;
  [[nodiscard]] bool admits(link::ConnectionId connection) const;
  void meet(const link::Remote& remote, const Credentials& credentials);
  // Fetches its settings first, if need be.
  bool may_enter(Time now, link::ConnectionId connection);
  void choose_ticket();
  void adopt(Time now, ByteView records);
  void review(Time now);
  void let_in(Time now, link::ConnectionId connection, ByteView greeting);
  bool has_room_for_card(link::ConnectionId connection, ByteView message);
  void on_caller(Time now, link::ConnectionId connection, ByteView message);
  void on(Time now, link::ConnectionId from, Message message);
  void on_request(Time now, link::ConnectionId from, const PageRequest& request);
  void on_word(Time now, link::ConnectionId from, const Word& word);
  void send_word(Time now, link::ConnectionId to);
  void tell(Time now);
  void leave_cards(Time now);

  Inside& inside_;
  SharedRecords records_;
  std::optional<crypto::Secret> join_;
  std::vector<crypto::Secret> vouchers_;
  link::Endpoint endpoint_;
  Key machine_;
  CatchUp rules_, settings_;
  Canvass canvass_{endpoint_};
  Acquaintances* acquaintances_ = nullptr;

  Standing standing_ = Standing::admitted;
  std::optional<Ticket> ticket_;
  std::vector<Basis> required_;  // and not covered
  std::vector<Bytes> offered_;
  std::uint64_t serial_ = 1;
  Time changed_at_ = kLongAgo, tell_at_ = kNever, cards_at_ = kLongAgo;

  std::set<link::ConnectionId> admitted_, lobby_;
  std::map<link::ConnectionId, Caller> callers_;  // those that have sent a Word. The others' hellos stand
  std::map<link::ConnectionId, Telling> telling_;
  std::set<Key> left_cards_;
  std::set<std::string> doubled_names_;  // of members, under which a card was taken past the limit
  std::set<link::ConnectionId> turned_away_;
  mutable std::set<Key> good_tickets_;  // their holders, under these records
};

}  // namespace kestrel::trust
