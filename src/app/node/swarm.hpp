// Moves bundles between this peer's store and its neighbours. It joins site, catalogue, assemble, fetch, serve and
// cast: it hands each input to the parts that it concerns, and each part's events to the others.
#pragma once

#include "app/node/beat.hpp"
#include "app/node/early_heads.hpp"
#include "app/node/neglect.hpp"
#include "app/node/overrun.hpp"
#include "app/node/patching.hpp"
#include "app/node/reporter.hpp"
#include "app/node/search.hpp"
#include "app/node/strain.hpp"
#include "app/node/targets.hpp"
#include "app/node/timers.hpp"
#include "app/node/tolls.hpp"
#include "swarm/cast/casts.hpp"
#include "swarm/relay/relay.hpp"
#include "swarm/site/site.hpp"

namespace kestrel::node {

class Swarm final : wire::Transport, site::Outputs, assemble::Outputs, serve::Outputs, cast::Outputs {
 public:
  // What it needs from the peer around it.
  class Surroundings : public assemble::Accuser, public cast::Medium {
   public:
    virtual void unicast(const link::Address& /*to*/, ByteView /*datagram*/) {}
    virtual void submit(store::Request request) = 0;
    virtual void seek(Time now, const link::PeerId& peer, const link::Address& address) = 0;
    virtual void warn(std::string message) = 0;
    // Whether that neighbour has said that it has just this peer's trust records.
    [[nodiscard]] virtual bool has_same_records(link::ConnectionId /*connection*/) const { return true; }
    // As in cast::Outputs.
    virtual std::optional<crypto::Secret> on_bulletin(Time /*now*/, ByteView /*bulletin*/) { return std::nullopt; }
  };
  struct Settings {
    crypto::PublicKey publisher{};
    std::string site;
    std::uint64_t seed = 0;
    site::Caps caps;
    assemble::Assembler::Settings coding;
    cast::Settings casts{.lan = false};
    link::EndpointConfig link;
    bundle::Choice choice;
    std::uint64_t relay_bytes = 0;  // as in Config
  };

  Swarm(const Settings& settings, link::Endpoint& endpoint, Timers& timers, Surroundings& surroundings);

  [[nodiscard]] Bytes greeting() const { return announcer_.greeting(); }
  // A greeting's heads count even if its sender does not stay as a neighbour.
  void on_connected(Time now, link::ConnectionId connection, ByteView greeting, bool stays);
  // Of any kind and from anyone, with its headers.
  void on_datagram(Time now, std::size_t bytes, bool of_cast) {
    overrun_.on_datagram(bytes);
    fetcher_.on_datagram(now, bytes, of_cast);
  }
  void on_message(Time now, link::ConnectionId connection,
                  ByteView message);  // Channel::data, report, site, cast, search
  void on_cast_datagram(Time now, const link::Address& from, ByteSpan datagram);
  void aim_casts(const link::Address& contact) { casts_.aim(contact); }
  // A head from a contact that need not be a neighbour. Returns whether it is new here, and stands.
  bool on_news(Time now, const link::Remote& from, ByteView head);
  void on_closed(link::ConnectionId connection);
  std::vector<bundle::Rivalry> take_rivalries() { return catalogue_.take_rivalries(); }
  // Returns whether any head now weighs otherwise.
  bool set_records(Time now, trust::SharedRecords records, trust::Standing standing);
  // LAN discovery has found a peer.
  void set_cabled(bool cabled) { site_.set_cabled(cabled); }
  void add_nearby(const link::Address& address) { site_.add_nearby(address); }
  // Returns false if the notice is of no concern: the store has no say in a version that is relayed.
  bool notify(Time now, const store::Notice& notice);
  // While it is paused, it fetches nothing and offers nothing.
  void steer(Time now, const site::Caps& caps, bool paused);
  void set_rules(const Rules& rules);
  Tolls& tolls() { return tolls_; }
  // Call a few times a second.
  void review_tolls(Time now, std::span<const link::ConnectionId> ways_in);
  // As in fetch::Fetcher.
  void set_allowance(double bytes) { fetcher_.set_allowance(bytes); }
  void leave(Time now) { casts_.leave(now); }
  // Does what is due, and sets Timer::upload, cast and upkeep. Cheap when nothing is due.
  void poll(Time now);
  // `drops` gives the count of datagrams for which the socket has had no room.
  void add_busy_time(Time now, Duration busy, const auto& drops) {
    strain_.add(now, busy);
    overrun_.review(now, strain_.weak(), fetcher_.downlink().through(), drops);
    casts_.review_load(now, strain_.strained(), drops);
  }
  // Between two upkeeps that are several beats apart.
  [[nodiscard]] bool is_lulled(Time now) const { return now > kept_at_ && now < kept_at_ + beat_.lull(); }
  [[nodiscard]] Time next_beat() const { return beat_.next(); }
  [[nodiscard]] Duration sleep_max() const { return beat_.sleep_max(); }

  [[nodiscard]] const wire::PerNeighbour<std::shared_ptr<wire::Neighbour>>& neighbours() const { return neighbours_; }
  [[nodiscard]] const site::Site& site() const { return site_; }
  [[nodiscard]] const catalogue::Catalogue& catalogue() const { return catalogue_; }
  [[nodiscard]] const assemble::Assembler& assembler() const { return assembler_; }
  [[nodiscard]] const assemble::Reputation& reputation() const { return reputation_; }
  [[nodiscard]] const fetch::Fetcher& fetcher() const { return fetcher_; }
  [[nodiscard]] const serve::Uploader& uploader() const { return uploader_; }
  serve::Uploader& uploader() { return uploader_; }
  Search& search() { return search_; }
  [[nodiscard]] const cast::Casts& casts() const { return casts_; }
  [[nodiscard]] const site::Caps& caps() const { return caps_; }
  [[nodiscard]] bool paused() const { return paused_; }
  [[nodiscard]] const Rules& rules() const { return rules_; }
  // Whether the fleet's first copy of that version may have to come from this peer. A laptop is no more its origin for
  // having been restarted, or for having found the files of a rollback on its own disk.
  [[nodiscard]] bool is_origin(const assemble::Assembly& version) const {
    return version.is_source() && !version.head->withdrawn &&
           (published_here_.contains(version.head.id()) || !received_.contains(version.head->name));
  }
  [[nodiscard]] bool strained() const { return strain_.strained(); }
  // Authentic messages, and parts of them, that made no sense.
  [[nodiscard]] std::uint64_t malformed() const { return malformed_; }

 private:
  // The parts' outputs.
  void send(Time now, link::ConnectionId connection, ByteView message) override;
  void send(Time now, link::ConnectionId connection, link::Burst messages) override;
  void close(Time now, link::ConnectionId connection) override;
  [[nodiscard]] std::size_t backlog(link::Way way) const override { return endpoint_.wire().backlog(way); }
  void on_side_changed(link::ConnectionId connection, bool near) override;
  void on_redirected(link::ConnectionId connection, bool redirected) override;
  void on_sent_on(Time now, link::ConnectionId connection, const wire::Candidate& gateway) override;
  void seek(Time now, const link::PeerId& peer, const link::Address& address) override;
  void submit(store::Request request) override;
  void on_decoded(Time now, const bundle::BlobRef& blob, const SharedBytes& bytes) override;
  void on_spoilt(wire::Slot slot, std::uint32_t segment) override;
  void on_paused(wire::Slot slot, std::uint32_t segment) override;
  void tell(Time now, link::ConnectionId connection, const cast::Notice& notice) override;
  void unicast(const link::Address& to, ByteView datagram) override;
  [[nodiscard]] SharedBytes cached(const bundle::BlobRef& blob) override { return uploader_.cached(blob); }
  [[nodiscard]] std::size_t datagram_bytes_max(const link::Address& to) const override {
    return endpoint_.wire().datagram_bytes_max(to);
  }
  void charge_cast(const link::Address& to, ByteView datagram);
  void multicast_data(cast::Scope scope, const link::Address& towards, const link::Burst& datagrams) override;
  void multicast(cast::Scope scope, const link::Address& towards, ByteView datagram) override;
  void on_heard(Time now, const link::Address& peer, ByteView word) override { site_.on_heard(now, peer, word); }
  std::optional<crypto::Secret> on_bulletin(Time now, ByteView bulletin) override {
    return surroundings_.on_bulletin(now, bulletin);
  }
  void on_announced(Time now, const link::Address& from, ByteView head, bool has_pass) override {
    if (const auto verified = has_pass ? catalogue_.verify(head) : std::nullopt)
      targets_.on_broadcast(now, verified->head);
    on_news(now, {.address = from}, head);
  }
  void listen(bool on) override { surroundings_.listen(on); }
  cast::NetworkId network_of(const link::Address& address) override { return surroundings_.network_of(address); }

  void on_data(Time now, link::ConnectionId connection, ByteView message);
  void on_report(Time now, wire::Neighbour& neighbour, ByteView message);
  void on_note(Time now, const wire::Neighbour& neighbour, const wire::Note& note, bool greeted = false);
  void on_head(Time now, const wire::Neighbour& neighbour, const wire::HeadNote& note, bool greeted);
  void on_pass(Time now, const link::Remote& from, ByteView head);
  bool hear(Time now, const bundle::SignedHead& head);
  void pass_on();
  void reject_head(const link::Remote& from, ByteView head);
  void tell_store_of_trust();
  void reconsider_trials(Time now, const std::string& name);
  void open_version(Time now, const store::Opened& opened);
  void on_hung(const store::Hung& hung);
  // Tells the assembler whether that version may take data, and be served.
  void review_halt(const catalogue::Version& version);
  void apply_rules(const catalogue::Version& version);
  void close_version(Time now, wire::Slot slot);
  void take(Time now, const store::Notice& notice);
  void notify_version(Time now, const catalogue::Version& version, const store::Notice& notice);
  void set_stage(const catalogue::Version& version, wire::Stage stage);
  [[nodiscard]] site::Sides<std::uint64_t> useful_packets() const;
  // Whether it wants anything that may have to come from outside the site.
  [[nodiscard]] bool needs_way_in() const;
  [[nodiscard]] site::Sides<bool> wants_news(Time now) const;
  void review_search(Time now);
  // Passes on the notices of the relay, which stands in for the store.
  void hear_relay(Time now);
  void keep_house(Time now);
  // Returns when the next plan is due.
  Time plan(Time now);

  link::Endpoint& endpoint_;
  site::Caps caps_;
  Timers& timers_;
  Surroundings& surroundings_;
  Random random_;
  wire::PerNeighbour<std::shared_ptr<wire::Neighbour>> neighbours_;
  site::Site site_;
  catalogue::Catalogue catalogue_;
  assemble::Reputation reputation_;
  assemble::Assembler assembler_;
  fetch::Fetcher fetcher_;
  serve::Uploader uploader_;
  serve::Announcer announcer_;
  Reporter reporter_;
  Beat beat_;
  Strain strain_;
  Overrun overrun_;
  Targets targets_;
  Patching patching_{catalogue_, assembler_, fetcher_, casts_, announcer_, *this};
  cast::Casts casts_;
  relay::Needs needs_{assembler_, fetcher_.parents()};
  relay::Relay relay_;
  Search search_;
  EarlyHeads early_;
  trust::SharedRecords told_store_;
  std::map<std::string, store::Hung> hung_;  // by bundle
  bool paused_ = false;
  Rules rules_;
  std::set<bundle::VersionId> published_here_;
  std::set<std::string> received_;  // bundles of which some version has come from elsewhere
  Tolls tolls_;

  // What has happened since the last upkeep.
  bool stirred_ = false;  // any input but a data packet that finished nothing
  bool replan_ = false;   // something that the next upkeep should plan for
  Time kept_at_ = kLongAgo, planned_at_ = kLongAgo, targeted_at_ = kLongAgo;
  bool warned_of_later_head_ = false;
  double cast_bytes_ = 0;  // and those of TCP's acknowledgments, that have yet to be counted against --up
  std::uint64_t malformed_ = 0;
};

}  // namespace kestrel::node
