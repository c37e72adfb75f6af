// What a peer saves and serves of the fleet's view, and what `kestrel fleet` needs to know of a peer beside it.
#pragma once

#include <atomic>

#include "app/cli/fleet_file.hpp"
#include "app/cli/kept_cards.hpp"
#include "app/cli/screen.hpp"
#include "app/console/console.hpp"
#include "app/host/daemon.hpp"

namespace kestrel::cli {

// PORT alone is on loopback. A host name is looked up, and browsers may then use that name.
Result<host::HostPort> parse_http(std::string_view text);
// Whether the page could be served there. For asking before anything is written.
Status check_http(const host::HostPort& place);

// Where the peer that runs on this state folder can be reached, if one does.
std::optional<host::HostPort> running_peer(const std::string& state);
// A watcher's list of this fleet's peers, in that folder.
std::string roster_path(const std::string& folder, const Fleet& fleet);

// Make it before Daemon::run, and destroy it after that and before the Daemon.
class FleetService final : private console::Source {
 public:
  FleetService(host::Daemon& daemon, const store::Config& folders, const Fleet& fleet, Screen& screen);
  ~FleetService() override;

  Status serve(const host::HostPort& place);

 private:
  std::optional<node::NodeStatus> status() override;
  std::optional<census::View> view(bool live) override;
  void save(ByteView roster);
  // Runs `task` on the daemon's thread, and waits for its result.
  template <class Value>
  std::optional<Value> ask(std::function<Value(node::Node&, Time)> task);

  host::Daemon& daemon_;
  Screen& screen_;
  std::string state_, roster_path_;
  KeptCards kept_;
  crypto::PublicKey fleet_;
  decltype(census::PeerStatus::signed_heads) head_bytes_;
  verdict::Heads heads_;  // those, parsed
  struct Look {
    std::uint64_t edition = 0;  // of the cards
    Time at = kLongAgo;
  };
  Look viewed_, saved_;
  trust::SharedRecords trust_;  // of the view
  census::View view_;           // shared by the visitors of half a second, unless a card changes
  bool save_failed_ = false;
  std::atomic<bool> stopping_ = false;
  console::Console console_{*this};
  std::unique_ptr<console::HttpServer> server_;  // last: its thread uses the rest
};

}  // namespace kestrel::cli
