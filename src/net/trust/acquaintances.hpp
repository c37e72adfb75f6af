// The machines that a peer has met, however long ago. A revocation lists them, so that none needs a visit.
#pragma once

#include <map>

#include "net/link/endpoint.hpp"
#include "net/trust/messages.hpp"

namespace kestrel::trust {

class Acquaintances {
 public:
  // What is known of it stays, unless this says more. Past kAcquaintancesMax, a new one is left out.
  void add(const Acquaintance& machine);
  // Up to any damage.
  void restore(ByteView saved);
  [[nodiscard]] Bytes save() const;

  // In the order in which they were first met.
  [[nodiscard]] const std::vector<Acquaintance>& all() const { return all_; }
  // Rises with each change.
  [[nodiscard]] std::uint64_t edition() const { return edition_; }
  [[nodiscard]] std::vector<AcquaintanceList> answer(const AcquaintanceRequest& request) const;

 private:
  std::vector<Acquaintance> all_;
  std::map<Key, std::size_t> places_;
  std::uint64_t edition_ = 0;
};

// Asks other peers for theirs.
class Canvass {
 public:
  explicit Canvass(link::Endpoint& endpoint) : endpoint_(endpoint) {}

  // A peer that has been asked on an earlier connection goes on from where it was.
  void ask(link::ConnectionId connection);
  void on(link::ConnectionId from, const AcquaintanceList& list);
  void on_closed(link::ConnectionId connection);
  // Returns when to call again.
  Time poll(Time now);

  // Whether each peer that has been asked has told all.
  [[nodiscard]] bool is_done() const;
  // One machine may be there several times.
  [[nodiscard]] std::vector<Acquaintance> heard() const;

 private:
  struct Asked {
    std::optional<link::ConnectionId> connection;
    std::map<std::uint32_t, Acquaintance> machines;
    std::uint32_t first_missing = 0, awaited_end = 0, total = UINT32_MAX;
    Time ask_at = kLongAgo;
  };

  link::Endpoint& endpoint_;
  std::map<Key, Asked> asked_;
};

}  // namespace kestrel::trust
