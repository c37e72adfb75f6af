#include "console/listing.hpp"

#include "bundle/letter_case.hpp"

namespace kestrel::console {
namespace {

constexpr std::size_t kIdDigitsMin = 6;

std::string searchable(std::string_view text) {
  std::string folded = bundle::fold_case(text);
  std::ranges::replace(folded, '_', ' ');
  return folded;
}

}  // namespace

bool Listing::matches(const verdict::Peer& peer) const {
  if (unfinished && peer.finished()) return false;
  if (search.empty()) return true;
  const std::string sought = searchable(search);
  const auto has = [&](std::string_view text) { return searchable(text).find(sought) != std::string::npos; };
  const census::PeerStatus& status = peer.row.status;
  return has(status.name) || has(status.site) || has(name_of(peer.state)) ||
         (!peer.answers() && has(name_of(verdict::State::silent))) ||
         (status.limits.paused && has(name_of(verdict::State::paused))) ||
         (search.size() >= kIdDigitsMin && to_hex(peer.row.id).starts_with(search));
}

}  // namespace kestrel::console
