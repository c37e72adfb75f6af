// The numbers that several of Membership's files share.
#pragma once

#include "net/membership/membership.hpp"

namespace kestrel::membership {

constexpr Tally kShares = Tally::shares_of(Membership::kTarget);
constexpr std::size_t kTooFew = 12, kFarMin = 4;  // with fewer, a peer is lonely
constexpr std::size_t kPlenty = 36;  // above this it offers to part, which keeps room for newcomers everywhere
constexpr std::size_t kKeptMax = 8;  // contacts that a lonely peer keeps, besides its neighbours
// Each handshake that ends lets the next begin, so they keep to the pace of the link, whichever way that is thin.
constexpr std::size_t kDialsAtOnce = 8;
constexpr std::size_t kNearOfGatewayMax = 28;  // or a large site would leave it no room for outsiders
constexpr std::size_t kOnCastMin = 2;          // neighbours, for a peer that a cast feeds
constexpr double kOnCastLinkRate = 4000;       // bytes a second, as far as handshakes go
constexpr Duration kOnCastGap = 500ms;
constexpr Duration kReviewGap = 3s, kStillReviewGap = 15s;
constexpr Duration kQuietGap = 60s;  // between asks, or offers to part, that change nothing

}  // namespace kestrel::membership
