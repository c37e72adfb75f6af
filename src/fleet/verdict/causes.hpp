// Why a machine is not ready, or no faster, in words.
#pragma once

#include "fleet/verdict/assessment.hpp"

namespace kestrel::verdict {

constexpr std::string_view kClonedText =
    "two machines have run with its key. On each, stop the peer, delete STATE/identity, and start it";

// Fills in each peer's gateway and cause. One peer can be the cause of another's pace, so give it those that are not
// judged too.
void explain(std::vector<Peer>& peers);

// "up 2.0 Mbit/s, down 200 kbit/s". Empty if there are none.
std::string caps_text(const census::Limits& limits);
// "0.3.0". Empty if its card does not say.
std::string release_text(const census::PeerStatus& status);

// Empty if that relay is answering, and at work.
std::string relay_trouble(const Peer& relay);
// "22:00-06:00".
std::string hours_text(std::uint64_t number);
// The way in, and what has been spent.
std::string passage_text(const census::Passage& passage);
// "waits for the hours 22:00-06:00". Empty if bundles may pass.
std::string wait_text(const census::Passage& passage);
// Empty if none are signed for it.
std::string_view settings_text(const census::Row& row);

}  // namespace kestrel::verdict
