// Finds a holder of a version that few machines take, so that probably no neighbour has it. The question spreads a
// little further with each try. A holder answers by the same way, and then each dials the other, which
// also opens their NATs. See docs/internals/formats/swarm.md.
#pragma once

#include <set>

#include "swarm/fetch/fetcher.hpp"
#include "swarm/site/site.hpp"
#include "swarm/wire/search_message.hpp"

namespace kestrel::node {

class Search {
 public:
  Search(link::Endpoint& endpoint, const catalogue::Catalogue& catalogue, const assemble::Assembler& assembler,
         const fetch::Fetcher& fetcher, std::uint64_t seed, site::Outputs& outputs)
      : endpoint_(endpoint),
        catalogue_(catalogue),
        assembler_(assembler),
        fetcher_(fetcher),
        random_(seed),
        outputs_(outputs) {}

  // Any contact, neighbour or not.
  void add(link::ConnectionId connection) { contacts_.insert(connection); }
  void remove(link::ConnectionId connection) { contacts_.erase(connection); }
  // A neighbour does without a version of this bundle.
  void on_passed(const std::string& name) { passed_.insert(name); }
  // Returns false if the message is malformed.
  [[nodiscard]] bool on_message(Time now, link::ConnectionId from, ByteView message);
  // Call it every second or so while a version is wanted.
  void review(Time now);
  // Those that it has asked for, and of which nothing has come since.
  [[nodiscard]] std::vector<const assemble::Assembly*> sought() const;

 private:
  struct Own {
    Time ask_at;
    unsigned tries = 0;
  };
  // Of a question that this peer has passed on.
  struct Relayed {
    Time at = kLongAgo;
    std::uint8_t hops = 0;
    std::set<link::ConnectionId> askers;
    std::set<link::PeerId> leads;  // that they have been given
  };

  [[nodiscard]] bool is_hard_to_find(const assemble::Assembly& version) const;
  void on_question(Time now, link::ConnectionId from, const wire::SearchMessage& question);
  void introduce_mates(Time now, link::ConnectionId from, const wire::SearchMessage& question);
  void on_lead(Time now, const wire::SearchMessage& lead);
  void spread(Time now, const wire::SearchMessage& question, std::optional<link::ConnectionId> except);
  void send(Time now, link::ConnectionId to, wire::SearchMessage message);

  link::Endpoint& endpoint_;
  const catalogue::Catalogue& catalogue_;
  const assemble::Assembler& assembler_;
  const fetch::Fetcher& fetcher_;
  Random random_;
  site::Outputs& outputs_;
  std::set<link::ConnectionId> contacts_;
  std::set<std::string> passed_;
  std::map<bundle::VersionId, Own> own_;
  std::map<bundle::VersionId, Relayed> relayed_;
  std::size_t dials_left_ = 0;  // until its next question
};

}  // namespace kestrel::node
