// Asks the peer on a state folder what it knows, since its disk may be unable to record bad news.
#pragma once

#include "store/records/report.hpp"

namespace kestrel::cli {

// If no peer runs there, or it does not answer: only what one has told a command before, and could not record.
std::vector<records::PeerWord> ask_peer(const std::string& state);

// Has that peer read these segments of a version again, since nothing else may show it that they are wrong.
void tell_peer_of_flaws(const std::string& state, const bundle::VersionId& version,
                        std::vector<std::uint32_t> segments);

}  // namespace kestrel::cli
