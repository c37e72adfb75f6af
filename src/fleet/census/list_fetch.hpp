// How a watcher gets the list of heads that a card names by its hash: page by page, from any neighbour that has it.
#pragma once

#include <map>

#include "fleet/census/neighbours.hpp"

namespace kestrel::census {

// Sends the pages that were asked for, of its difference from `base` unless that is null.
void answer(Time now, Neighbours& neighbours, link::ConnectionId from, const ListRequest& request, const HeadList& list,
            const HeadList* base);

class ListFetch {
 public:
  // `base` may be null.
  ListFetch(const crypto::Hash& hash, SharedList base) : hash_(hash), base_(std::move(base)) {}

  // Asks for the first pages that are missing. `way` is to find the list if it lacks it. Call about once a second.
  void request(Time now, Neighbours& neighbours, std::span<const link::ConnectionId> whom,
               std::optional<link::ConnectionId> way);
  // Returns the list once it is whole and has the right hash.
  SharedList on(link::ConnectionId from, const ListPage& page);

 private:
  crypto::Hash hash_;
  SharedList base_;
  std::optional<link::ConnectionId> holder_;  // which has answered since the last request
  std::uint32_t count_ = 0;                   // of pages, once one has come
  std::map<std::uint32_t, Bytes> pages_;
};

}  // namespace kestrel::census
