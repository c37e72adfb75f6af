// Entries as they outlast a restart, of a watcher or of a keeper. docs/internals/formats/census.md has the bytes.
#pragma once

#include "fleet/census/card.hpp"

namespace kestrel::census {

struct Saved {
  struct Item {
    Entry entry;                                       // one that is not gone is saved as heard just now
    std::uint32_t answer_number = 0, news_number = 0;  // as in Row
  };

  Challenge challenge;  // the watcher's latest. Its number is 0 if there has been none
  std::vector<Item> items;

  // Takes the cards of another watcher that none of its own outdates.
  void add(const Saved& other);
  [[nodiscard]] Bytes encode(Time now) const;
  // What was encoded `elapsed` ago, up to any damage to its frame. The entries are gone, and their cards unchecked.
  static Saved parse(Time now, ByteView bytes, Duration elapsed);
};

}  // namespace kestrel::census
