// Ends the requests that are finished, refused or getting nowhere, and backs off from the parents at fault.
#pragma once

#include "swarm/fetch/downlink.hpp"
#include "swarm/fetch/requests.hpp"

namespace kestrel::fetch {

class Watchdog {
 public:
  Watchdog(assemble::Assembler& assembler, const Downlink& downlink, Requests& requests, Random& random,
           assemble::Accuser& accuser)
      : assembler_(assembler), downlink_(downlink), requests_(requests), random_(random), accuser_(accuser) {}

  void on_refusal(Time now, Parent& parent, const wire::RefuseNote& refusal, const Parents& all);
  void review(Time now, Parents& parents);

 private:
  void on_only_plain(Time now, Parent& parent, const OpenRequest& request, const Parents& all);
  void review_requests(Time now, Parent& parent, const Parents& all);
  // Whether to end a request of a parent that does not hold its segment yet.
  bool stops_following(Time now, Parent& parent, const Offer& offer, const OpenRequest& request);
  // Ends all requests of a parent that owes so many packets and has long been silent.
  void check_for_stall(Time now, Parent& parent, double owed);
  void back_off(Time now, Parent& parent, bool broke_offer) const;

  assemble::Assembler& assembler_;
  const Downlink& downlink_;
  Requests& requests_;
  Random& random_;
  assemble::Accuser& accuser_;
};

}  // namespace kestrel::fetch
