// How a watcher gets the list of heads that a card names by its hash: page by page, from any neighbour that has it.
#pragma once

#include <map>

#include "fleet/census/neighbours.hpp"

namespace kestrel::census {

// Sends the pages that were asked for, if `list` is the one meant.
void answer(Time now, Neighbours& neighbours, link::ConnectionId from, const ListRequest& request,
            const HeadList& list);

class ListFetch {
 public:
  explicit ListFetch(const crypto::Hash& hash) : hash_(hash) {}

  // Asks for the first pages that are missing. Call about once a second.
  void request(Time now, Neighbours& neighbours);
  // Returns the list once it is whole and has the right hash.
  SharedList on(link::ConnectionId from, const ListPage& page);

 private:
  crypto::Hash hash_;
  std::optional<link::ConnectionId> holder_;  // which has answered since the last request
  std::uint32_t count_ = 0;                   // of pages, once one has come
  std::map<std::uint32_t, Bytes> pages_;
};

}  // namespace kestrel::census
