// Decides when each neighbour gets a report, and has the parts fill it. Reports cost about 1% of the data they steer.
#pragma once

#include "swarm/fetch/fetcher.hpp"
#include "swarm/serve/announcer.hpp"
#include "swarm/serve/uploader.hpp"

namespace kestrel::node {

class Reporter {
 public:
  Reporter(const site::Caps& caps, link::UpCap& up_cap, fetch::Fetcher& fetcher, serve::Uploader& uploader,
           serve::Announcer& announcer)
      : caps_(caps), up_cap_(up_cap), fetcher_(fetcher), uploader_(uploader), announcer_(announcer) {}

  void set_caps(const site::Caps& caps) { caps_ = caps; }
  // The Fetcher must have it for as long as this does.
  void add(const std::shared_ptr<wire::Neighbour>& neighbour) {
    recipients_.add(neighbour->connection(), {neighbour, &fetcher_.parents().at(neighbour->connection())});
  }
  void remove(link::ConnectionId connection) { recipients_.remove(connection); }
  // `wants_news` says from which neighbours this peer could use news of holdings. Returns when to call again,
  // which is `next` at the latest.
  Time poll(Time now, const site::Sides<bool>& wants_news, Time next = kNever);
  // Outsiders that are this near are asked for news in any case.
  void set_menders(Duration within) { menders_within_ = within; }

 private:
  struct Recipient {
    std::shared_ptr<wire::Neighbour> neighbour;
    const fetch::Parent* parent;
    bool news_requested = true;
    Time news_resumed_at = kLongAgo;
  };

  // For the sake of this peer's requests, or of something urgent.
  [[nodiscard]] Time flow_due(const wire::Neighbour& neighbour, const fetch::Parent& parent) const;
  [[nodiscard]] Time news_due(Time now, const Recipient& to, const fetch::Parent& parent, Duration interval) const;
  // Each side of the site's link pays for its own news.
  Duration news_interval(Time now, bool near);
  // Sends a report if one is due. Returns when the next one is.
  Time attend(Time now, Recipient& to, const fetch::Parent& parent, Duration interval);
  // Returns its size on the wire.
  std::uint32_t send(Time now, Recipient& to);

  site::Caps caps_;
  link::UpCap& up_cap_;
  fetch::Fetcher& fetcher_;
  serve::Uploader& uploader_;
  serve::Announcer& announcer_;
  wire::PerNeighbour<Recipient> recipients_;
  site::Sides<rate::Bucket> news_buckets_;
  Duration menders_within_{};
  rate::Bucket cap_bucket_;  // the reports' part of --up, so that they leave some for data
  Time swept_at_ = kLongAgo;
};

}  // namespace kestrel::node
