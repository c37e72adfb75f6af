// Entries as they outlast a restart, of a watcher or of a keeper. docs/formats/census.md has the bytes.
#pragma once

#include "census/card.hpp"

namespace kestrel::census {

// One that is not gone is saved as heard just now.
Bytes save_entries(Time now, std::span<const Entry> entries);
// The gone entries of what that gave, `elapsed` ago, up to any damage to its frame. Their cards are unchecked.
std::vector<Entry> read_entries(Time now, ByteView saved, Duration elapsed);

}  // namespace kestrel::census
