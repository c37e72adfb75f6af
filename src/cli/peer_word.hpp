// Asks the peer on a state folder what it knows, since its disk may be unable to record bad news.
#pragma once

#include "store/report.hpp"

namespace kestrel::cli {

// Empty if no peer runs there, or it does not answer.
std::vector<store::PeerWord> ask_peer(const std::string& state);

}  // namespace kestrel::cli
