// The standing heads, numbered in the order in which this peer learnt of them. Contacts that are not neighbours are
// told of these and nothing else. A long backlog comes with a digest, and leaves out what the contact's own shows.
#pragma once

#include <map>

#include "bundle/audience.hpp"
#include "net/membership/contacts.hpp"
#include "swarm/catalogue/digest.hpp"

namespace kestrel::node {

class News {
 public:
  // Does nothing if it is known, or has been replaced.
  void add(const bundle::SignedHead& head);
  // What is added again is told again.
  void clear();
  void remove(link::ConnectionId contact) { digests_.erase(contact); }
  [[nodiscard]] std::uint64_t end() const { return end_; }
  // Those from this number on that fit, each after its length.
  [[nodiscard]] membership::Enclosures::News from(link::ConnectionId contact, std::uint64_t first,
                                                  std::size_t bytes_max) const;
  // The heads in what a contact sent, unchecked.
  std::vector<ByteView> read(link::ConnectionId contact, ByteView bytes);

 private:
  [[nodiscard]] catalogue::Digest with_all(catalogue::Digest digest) const;

  std::map<std::uint64_t, bundle::SignedHead> heads_;
  std::map<std::string, std::vector<std::uint64_t>> numbers_;  // by name
  bundle::StandingHeads standing_;
  std::map<link::ConnectionId, catalogue::Digest> digests_;
  std::uint64_t end_ = 0;
};

}  // namespace kestrel::node
