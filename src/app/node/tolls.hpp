// Where bundles meet the hours and the allowance. It asks the host which link carries each neighbour and cast, and
// counts all of their data that a metered one carries. See docs/guide/links.md.
#pragma once

#include "app/node/neglect.hpp"
#include "swarm/fetch/fetcher.hpp"
#include "swarm/site/site.hpp"

namespace kestrel::node {

// What the operator's settings mean for bundles just now.
struct Rules {
  bool fetches_outside = true, serves_outside = true;  // by the way out that this peer goes by
  bool metered = false;                                // that way is, so outsiders get only what was published here
  std::optional<bool> all_metered;                     // a setting speaks for every link
  bool has_hours = false, in_hours = true, hours_end_soon = false;
  bool spent = false;              // the whole allowance
  std::vector<std::string> first;  // patterns
  Priorities priorities;

  bool operator==(const Rules&) const = default;
};

class Tolls {
 public:
  Tolls(const link::Endpoint& endpoint, const Rules& rules, const site::Caps& caps, const site::Site& site,
        const fetch::Fetcher& fetcher, const std::optional<link::Address>& group)
      : endpoint_(endpoint), rules_(rules), caps_(caps), site_(site), fetcher_(fetcher), group_(group) {}

  // Sets its toll.
  link::Carrier weigh(wire::Neighbour& neighbour) const;
  // Weighs all, and returns those whose toll has changed. `ways_in` lead towards the first contacts.
  std::vector<link::ConnectionId> review(Time now, std::span<const link::ConnectionId> ways_in);
  // Whether, as of the last review, a metered link carries some outsider, and no free one is seen to work.
  [[nodiscard]] bool has_only_metered() const { return has_only_metered_; }

  // Messages of data. Those to and from a neighbour have been let pass already.
  void on_sent(link::ConnectionId connection, const link::Burst& messages);
  void on_arrival(link::ConnectionId connection, std::size_t message_bytes);
  // Whether these may cross the site's border. If so, they are counted.
  bool pass(const link::Carrier& carrier, std::uint64_t bytes);
  bool pass_cast(const link::Burst& datagrams);
  // `from` has the way that it came in by. A broadcast never ends, so it counts only while it `is_wanted`.
  bool pass_cast(const link::Address& from, ByteView datagram, bool is_wanted);
  // Since the last call.
  std::uint64_t take_bytes() { return std::exchange(bytes_, 0); }

 private:
  const link::Endpoint& endpoint_;
  const Rules& rules_;
  const site::Caps& caps_;
  const site::Site& site_;
  const fetch::Fetcher& fetcher_;
  std::optional<link::Address> group_;
  // Of the routed casts that it sends and hears, until the next review.
  std::optional<link::Carrier> outlet_;
  std::optional<std::pair<link::Address, link::Carrier>> inlet_;
  bool has_only_metered_ = false;
  std::uint64_t bytes_ = 0;
};

}  // namespace kestrel::node
