// The standing heads, numbered in the order in which this peer learnt of them. Contacts that are not
// neighbours are told of these and nothing else, so all that is kept for each contact is one number.
#pragma once

#include <map>

#include "bundle/audience.hpp"
#include "net/membership/contacts.hpp"

namespace kestrel::node {

class News {
 public:
  // Does nothing if it is known, or has been replaced.
  void add(const bundle::SignedHead& head);
  // What is added again is told again.
  void clear();
  [[nodiscard]] std::uint64_t end() const { return end_; }
  // Those from this number on that fit, each after its length.
  [[nodiscard]] membership::Enclosures::News from(std::uint64_t first, std::size_t bytes_max) const;
  // The heads in what another peer sent, unchecked.
  static std::vector<ByteView> parse(ByteView bytes);

 private:
  std::map<std::uint64_t, bundle::SignedHead> heads_;
  std::map<std::string, std::vector<std::uint64_t>> numbers_;  // by name
  bundle::StandingHeads standing_;
  std::uint64_t end_ = 0;
};

}  // namespace kestrel::node
