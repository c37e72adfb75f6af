// What the parts of this folder share: the peer around them, which they read, and the way out of it.
#pragma once

#include "swarm/cast/calls.hpp"
#include "swarm/cast/outputs.hpp"
#include "swarm/fetch/fetcher.hpp"
#include "swarm/site/site.hpp"

namespace kestrel::cast {

// With so many on one channel, their handshakes and reports alone can fill it.
constexpr std::uint32_t kCrowd = 24;

struct Peer {
  const Settings& settings;
  const link::PeerId& id;
  site::Caps caps;
  link::UpCap& account;  // of --up, to which all that the parts send is charged
  const catalogue::Catalogue& catalogue;
  const fetch::Fetcher& fetcher;
  const site::Site& site;
  assemble::Assembler& assembler;
  const link::Suite& suite;
  CallCipher& calls;
  Random& random;
  Outputs& outputs;

  [[nodiscard]] bool is_on(Scope scope) const {
    return scope == Scope::lan ? settings.lan : settings.group.has_value();
  }
  // A cast inside the LAN has a hop limit of 1, so it cannot cross the site's link.
  [[nodiscard]] double up_cap(Scope scope) const {
    return caps.apply(scope == Scope::lan) ? caps.up : rate::kUnlimited;
  }
  [[nodiscard]] double down_cap(Scope scope) const {
    return caps.apply(scope == Scope::lan) ? caps.down : rate::kUnlimited;
  }
  [[nodiscard]] Time may_send_at(Time now, Scope scope) const {
    return up_cap(scope) == rate::kUnlimited ? now : account.data_ready_at(now);
  }
  // Beyond the LAN, a site's gateway speaks for it.
  [[nodiscard]] bool speaks(Time now, Scope scope) const {
    return scope == Scope::lan || (!site.shares_link() && !site.is_closed()) || site.may_fetch_outside(now);
  }
};

// Also while the store is still looking for segments in local files, since it may not find them.
inline bool may_lack(const assemble::Assembly& assembly) { return assembly.fetched && !assembly.holds_all(); }

}  // namespace kestrel::cast
