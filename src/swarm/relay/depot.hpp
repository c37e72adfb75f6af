// One version on a relay. It stands in for the store, and answers the same requests with the same notices, but keeps
// only the index and those segments that are passing through, in memory.
#pragma once

#include "bundle/patch/index_gatherer.hpp"
#include "store/messages.hpp"

namespace kestrel::relay {

class Depot {
 public:
  // Opens the version and asks for its index, of which `at_hand` may have some pages.
  Depot(bundle::SignedHead head, bundle::Pages at_hand, std::vector<store::Notice>& notices);

  void handle(const store::Request& request);
  // Has a segment fetched; and forgets it, whether or not it has come.
  void order(std::uint32_t segment) { notices_.emplace_back(store::Lost{head_.id(), {segment}, true}); }
  void drop(std::uint32_t segment);

  [[nodiscard]] const bundle::SignedHead& head() const { return head_; }
  [[nodiscard]] const bundle::Pages& pages() const { return index_.assembler().pages(); }
  // Empty until the whole index is here.
  [[nodiscard]] const std::vector<bundle::Segment>& segments() const { return segments_; }

 private:
  void ask_for(const Result<std::vector<bundle::BlobRef>>& missing);
  void plan();
  [[nodiscard]] store::BlobRead read(const bundle::BlobRef& blob, std::optional<std::uint32_t> of_segment) const;

  bundle::SignedHead head_;
  std::vector<store::Notice>& notices_;
  patch::IndexGatherer index_;
  std::vector<bundle::Segment> segments_;
  std::map<std::uint32_t, SharedBytes> held_;  // each as it came: packed or plain
};

}  // namespace kestrel::relay
