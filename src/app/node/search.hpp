// Finds a holder of a version that few machines take, so that probably no neighbour has it. The question spreads a
// little further with each try. A holder answers by the same way, and then each dials the other, which
// also opens their NATs. If they still cannot meet, the contact that brought the answer relays the version, and
// searches for it in turn. See docs/internals/formats/swarm.md.
#pragma once

#include <set>

#include "swarm/fetch/fetcher.hpp"
#include "swarm/relay/relay.hpp"
#include "swarm/site/site.hpp"
#include "swarm/wire/search_message.hpp"

namespace kestrel::node {

class Search {
 public:
  Search(link::Endpoint& endpoint, const catalogue::Catalogue& catalogue, const assemble::Assembler& assembler,
         const fetch::Fetcher& fetcher, relay::Relay& relay, std::uint64_t seed, site::Outputs& outputs)
      : endpoint_(endpoint),
        catalogue_(catalogue),
        assembler_(assembler),
        fetcher_(fetcher),
        relay_(relay),
        random_(seed),
        outputs_(outputs) {}

  // Any contact, neighbour or not.
  void add(link::ConnectionId connection) { contacts_.insert(connection); }
  void remove(link::ConnectionId connection) { contacts_.erase(connection); }
  // A neighbour does without a version of this bundle.
  void on_passed(const std::string& name) { passed_.insert(name); }
  // Whether its link may carry versions for others.
  void set_may_relay(bool may) { may_relay_ = may; }
  // Returns false if the message is malformed.
  [[nodiscard]] bool on_message(Time now, link::ConnectionId from, ByteView message);
  // Call it every second or so while a version is wanted.
  void review(Time now);
  // Those that it has asked for, and of which nothing has come since.
  [[nodiscard]] std::vector<const assemble::Assembly*> sought() const;

 private:
  // A contact that has led to a holder, and would relay.
  struct GoBetween {
    link::ConnectionId connection;
    std::uint8_t hops;
    unsigned tries;  // of the search, by then
  };
  struct Own {
    Time ask_at;
    unsigned tries = 0;
    std::optional<GoBetween> go_between;
  };
  // Of a question that this peer has passed on.
  struct Relayed {
    Time at = kLongAgo;
    std::uint8_t hops = 0;
    std::set<link::ConnectionId> askers;
    std::set<link::PeerId> leads;  // that they have been given
  };

  [[nodiscard]] bool is_hard_to_find(const assemble::Assembly& version) const;
  void plead(Time now, const bundle::VersionId& id, const Own& own);
  void on_question(Time now, link::ConnectionId from, const wire::SearchMessage& question);
  void introduce_mates(Time now, link::ConnectionId from, const wire::SearchMessage& question);
  void on_lead(Time now, link::ConnectionId from, const wire::SearchMessage& lead);
  void spread(Time now, const wire::SearchMessage& question, std::optional<link::ConnectionId> except);
  void send(Time now, link::ConnectionId to, wire::SearchMessage message);

  link::Endpoint& endpoint_;
  const catalogue::Catalogue& catalogue_;
  const assemble::Assembler& assembler_;
  const fetch::Fetcher& fetcher_;
  relay::Relay& relay_;
  Random random_;
  site::Outputs& outputs_;
  std::set<link::ConnectionId> contacts_;
  std::set<std::string> passed_;
  std::map<bundle::VersionId, Own> own_;
  std::map<bundle::VersionId, Relayed> relayed_;
  std::set<link::PeerId> dialled_;  // since its last question
  bool may_relay_ = true;
};

}  // namespace kestrel::node
