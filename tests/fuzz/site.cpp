// A member's list of candidates for gateway, and its probes.
#include <cstdlib>

#include "swarm/wire/search_message.hpp"
#include "swarm/wire/site_message.hpp"

using namespace kestrel;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  constexpr std::size_t kCandidateBytes = 54;
  const Time now{1h};
  const auto probe = wire::ProbeMessage::parse({data, size});
  if (probe && probe->encode().size() != size) std::abort();
  const auto search = wire::SearchMessage::parse({data, size});
  if (search && !std::ranges::equal(search->encode(), ByteView(data, size))) std::abort();
  const auto message = wire::SiteMessage::parse(now, {data, size});
  if (!message) return 0;
  if (message->candidates.size() > wire::SiteMessage::kCandidatesMax ||
      size != 1 + kCandidateBytes * message->candidates.size())
    std::abort();
  for (const wire::Candidate& candidate : message->candidates) {
    if (candidate.alive_at > now) std::abort();
  }
  return 0;
}
