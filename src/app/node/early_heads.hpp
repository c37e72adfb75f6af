// Heads that have come ahead of the trust records that they rest on. They wait here, since nobody sends one twice.
#pragma once

#include <map>

#include "swarm/wire/messages.hpp"

namespace kestrel::node {

class EarlyHeads {
 public:
  struct Held {
    wire::Note note;
    bool greeted;
  };

  // All that a neighbour says after such a head waits with it, to keep its order.
  [[nodiscard]] bool holds(link::ConnectionId connection) const { return notes_.contains(connection); }
  // False if there is no room.
  [[nodiscard]] bool hold(link::ConnectionId connection, const wire::Note& note, bool greeted) {
    std::vector<Held>& held = notes_[connection];
    if (held.size() == kNotesMax) return false;
    held.push_back({note, greeted});
    return true;
  }
  // One that came from no neighbour.
  void hold_news(ByteView head) {
    if (std::ranges::count(news_, to_bytes(head)) > 0) return;
    if (news_.size() == kNewsMax) news_.erase(news_.begin());
    news_.push_back(to_bytes(head));
  }
  // Its heads are still news.
  void remove(link::ConnectionId connection) {
    const auto removed = notes_.extract(connection);
    if (!removed) return;
    for (const Held& held : removed.mapped()) {
      if (const auto* note = std::get_if<wire::HeadNote>(&held.note)) hold_news(note->head);
    }
  }

  [[nodiscard]] const std::map<link::ConnectionId, std::vector<Held>>& notes() const { return notes_; }
  [[nodiscard]] const std::vector<Bytes>& news() const { return news_; }

 private:
  static constexpr std::size_t kNotesMax = 2048, kNewsMax = 256;

  std::map<link::ConnectionId, std::vector<Held>> notes_;
  std::vector<Bytes> news_;
};

}  // namespace kestrel::node
