// Each kind of fault, and the return to calm.
#pragma once

#include "sim/faults/programs.hpp"

namespace kestrel::sim {

class Faults {
 public:
  struct Kind {
    std::string_view name;
    bool destroys;  // whether it can remove data from the fleet, or needs a source
    void (Faults::*strike)(Host& host);
    bool only_by_name = false;  // no seed draws it
  };
  static std::span<const Kind> kinds();

  Faults(Trial& trial, std::uint64_t seed);
  Faults(const Faults&) = delete;
  Faults& operator=(const Faults&) = delete;
  ~Faults() = default;

  // Strikes a random honest host now.
  void strike(const Kind& kind);
  void strike(const Kind& kind, Host& host);
  void end_all();
  // Ends every fault. Does what an operator would, too: publishes again if the newest version may be lost for good.
  void calm();
  // Once the fleet has settled: that all which programs wrote is still there.
  void check_writes() { programs_.check(); }

  // Ends a host's short runs.
  std::function<bool(const Host&)> has_finished = [this](const Host& host) {
    return trial_.checker(host.index()).complete(trial_.content.newest(RealContent::kName).head.id());
  };

 private:
  void kill(Host& host);
  void kill_in_call(Host& host);
  void clean_stop(Host& host);
  void short_runs(Host& host);
  void power_cut(Host& host);
  void power_cut_in_call(Host& host);
  void fleet_power_cut(Host& host);
  void failed_writes(Host& host);
  void failed_reads(Host& host);
  void lying_disk(Host& host);
  void full_disk(Host& host);
  void rollback(Host& host);
  void wipe(Host& host);
  void rot(Host& host);
  void live_edit(Host& host);
  void program_writes(Host& host);
  void source_edit(Host& host);

  void pause(Host& host);
  void long_sleep(Host& host);
  void clock_jump(Host& host);
  void clock_drift(Host& host);
  void cut(Host& host);
  void partition(Host& host);
  void readdress(Host& host);
  void nat_forgets(Host& host);
  void nat_rebinds(Host& host);
  void mischief(Host& host);
  void lose_contacts(Host& host);
  void stranger(Host& host);

  void publish(Host& host);
  void quick_versions(Host& host);
  void orphan_head(Host& host);
  void withdraw(Host& host);
  void publisher_power_cut(Host& host);
  void twin_heads(Host& host);
  void publisher_amnesia(Host& host);
  void other_name(Host& host);

  [[nodiscard]] Time now() const { return fleet_.now(); }
  // From 10 ms up to `most`, evenly on a log scale.
  Duration draw_time(Duration most = 20s);
  // An honest one, if there is any.
  std::optional<std::uint32_t> draw_host_behind_nat();
  void restart(Host& host, Duration after, bool power_cut = false);
  void slow_down_reading(Host& host, Duration for_the_bundle);
  // Calls `then` once the peer has had its store's last notices.
  void close_store(Host& host, std::function<void()> then);
  void end_short_run(Host& host);
  // Calls `undo` after a while, or at calm() if that is sooner.
  void for_a_while(std::function<void()> undo);
  std::optional<std::string> draw_file(Host& host, std::initializer_list<const char*> folders);
  void note_harm(Host& host, const std::string& path);
  std::optional<bundle::SignedHead> publish_changed(std::uint32_t host, const std::string& name,
                                                    std::optional<std::uint64_t> number);
  MemoryDisk& disk(Host& host) { return trial_.storage(host.index()).disk; }

  Trial& trial_;
  Simulation& fleet_;
  Random random_;
  Programs programs_;
  std::vector<std::uint32_t> sources_;
  std::deque<std::function<void()>> undos_;
  std::set<std::uint32_t> to_restart_;       // whose installed files were changed behind them
  std::map<std::uint32_t, int> on_briefly_;  // by host: how many runs it has had
  bool publisher_harmed_ = false, contacts_moved_ = false, calm_ = false;
};

}  // namespace kestrel::sim
