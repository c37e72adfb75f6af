// A simulated fleet whose peers have around them what `kestrel run` has: the command, the finish line and the watch on
// publications. Peers start only when a test says so.
#pragma once

#include "app/hooks/finish_line.hpp"
#include "app/hooks/publication_watch.hpp"
#include "sim/engine/fleets.hpp"
#include "sim/faults/trial.hpp"
#include "store/records/state_folder.hpp"
#include "store/verify/steady_copy.hpp"
#include "tests/hooks/scripted_machine.hpp"

namespace kestrel::hooks {

class Program final : private sim::Tap {
 public:
  struct Options {
    bool exits = false, has_hook = false;
    std::vector<const Program*> contacts, remembered;
    bool unresolved = false;  // it has another contact, whose name gives no address
  };

  Program(sim::Trial& trial, std::uint32_t index)
      : host(trial.fleet.host(index)), storage(trial.storage(index)), machine(storage.disk), trial_(trial) {
    host.taps.push_back(this);
    machine.proof = [this](const bundle::SignedHead& head, const std::string& path) {
      return copy_.emplace(storage.config.state, head, path).prove(storage.disk);
    };
    machine.check = [this] { return copy_->check_unchanged(storage.disk, {.own_links = machine.hold->own_links()}); };
  }

  void start() { start(Options{}); }
  void start(Options options) {
    options_ = std::move(options);
    exit_code.reset();
    machine.now = now();
    const auto stored = records::read_bundles(storage.disk, storage.config.state, storage.config.publisher);
    const bool has_contacts = !options_.contacts.empty() || options_.unresolved;
    host.config.witness_role = {options_.exits, has_contacts, stored ? stored->size() : 0};
    host.config.has_hook = options_.has_hook;
    storage.config.switch_lock = options_.has_hook ? machine.make_hold() : nullptr;
    host.set_contacts(addresses(options_.contacts), options_.unresolved);
    host.start_at(now());
  }
  void kill(bool power_cut = false) {
    host.kill(now(), power_cut);
    power_cut ? machine.lose_processes() : machine.kill_peer();
    finish_.reset();
    completions_.clear();
  }
  void shut_down(bool power_off = true) {
    storage.close(now());
    kill(power_off);
  }
  void freeze_for(Duration time) { host.pause_until(now() + time); }

  // An empty tree withdraws the name.
  bundle::SignedHead publish(const std::string& name, sim::FileTree tree) {
    return trial_.publish(host.index(), name, std::move(tree)).value();
  }
  [[nodiscard]] bool holds(const bundle::SignedHead& head) const {
    return std::ranges::any_of(host.status().bundles, [&](const node::BundleStatus& bundle) {
      return bundle.head.id() == head.id() && bundle.phase == census::Phase::complete;
    });
  }

  // Between the simulation's windows.
  void step() {
    if (!host.running()) return machine.run_until(now());
    if (!finish_) open();
    for (const node::CompleteEvent& done : std::exchange(completions_, {})) {
      if (machine.runner) machine.runner->on_complete(machine.now, done);
    }
    machine.run_until(now());
    for (const auto& [name, standing] : std::exchange(machine.standings, {}))
      host.post(now(), [&, &it = standing](node::Node& node, Time) { node.set_hook(it.first, it.second); });
    if (now() >= tick_at_) tick();
  }

  sim::Host& host;
  sim::DiskStorage& storage;
  ScriptedMachine machine;
  std::optional<int> exit_code;
  std::string log;
  std::vector<std::uint64_t> completed;  // the number in each `complete` event

 private:
  [[nodiscard]] Time now() const { return trial_.fleet.now(); }
  [[nodiscard]] std::vector<link::Address> addresses(const std::vector<const Program*>& others) const {
    std::vector<link::Address> all(others.size());
    std::ranges::transform(others, all.begin(),
                           [&](const Program* other) { return trial_.fleet.network().address(other->host.index()); });
    return all;
  }

  void on_event(Time /*now*/, sim::Host& /*host*/, const node::Event& event) override {
    const auto* done = std::get_if<node::CompleteEvent>(&event);
    if (done == nullptr) return;
    completions_.push_back(*done);
    completed.push_back(done->head->number);
  }

  void open() {
    finish_.emplace();
    handover_ = {};
    publications_.emplace(storage.disk, storage.config.state, storage.config.publisher);
    if (options_.has_hook) machine.start_peer();
    host.post(now(), [&](node::Node& node, Time own) {
      node.set_publications(publications_->read_all());
      node.add_saved(own, addresses(options_.remembered));
    });
  }

  void tick() {
    tick_at_ = now() + 1s;
    const node::NodeStatus status = host.status();
    if (machine.runner) machine.runner->on_status(status.bundles);
    if (const auto found = publications_->review(now(), status)) {
      host.post(now(), [&](node::Node& node, Time) { node.set_publications(found->records); });
      finish_->on_publications(found->any_ignored);
      handover_.on_publications(*found);
      for (const std::string& warning : found->warnings) log += warning + '\n';
    }
    if (!options_.exits) return;
    Handover::State handover;
    host.post(now(), [&](node::Node& node, Time own) { handover = handover_.review(own, status, node.census()); });
    if (!finish_->observe(now(), host.status(), handover)) return;
    exit_code = finish_->succeeded() ? 0 : 1;
    log += finish_->doubt();
    kill();
  }

  sim::Trial& trial_;
  Options options_;
  std::optional<FinishLine> finish_;
  Handover handover_;
  std::optional<PublicationWatch> publications_;
  std::optional<verify::SteadyCopy> copy_;
  std::vector<node::CompleteEvent> completions_;
  Time tick_at_ = kLongAgo;
};

class Programs {
 public:
  // Its first host is the only source.
  explicit Programs(const sim::Scenario& scenario) : random(scenario.seed), trial(scenario) {
    for (const sim::Host& host : trial.fleet.hosts()) all.emplace_back(trial, host.index());
  }
  Programs(std::uint32_t count, std::uint64_t seed, double loss_percent = 0)
      : Programs(scenario(count, seed, loss_percent)) {}

  sim::FileTree new_tree() { return sim::make_tree(trial.fleet.scenario().bundle, random); }

  // Returns whether `done` came to hold within that time.
  bool run_until(const std::function<bool()>& done, Duration limit = 5min) {
    for (const Time end = trial.fleet.now() + limit; !done();) {
      if (trial.fleet.now() >= end) return false;
      trial.fleet.run_for(50ms);
      for (Program& program : all) program.step();
    }
    return true;
  }
  void run_for(Duration time) {
    run_until([] { return false; }, time);
  }
  void deliver(const Program& to, const bundle::SignedHead& head) {
    EXPECT_TRUE(run_until([&] { return to.holds(head); }));
  }
  // Nothing if it is still running after that time.
  std::optional<int> exit_of(const Program& program, Duration limit = 5min) {
    run_until([&] { return program.exit_code.has_value(); }, limit);
    return program.exit_code;
  }

  Random random;
  sim::Trial trial;
  std::deque<Program> all;

 private:
  static sim::Scenario scenario(std::uint32_t count, std::uint64_t seed, double loss_percent) {
    sim::Scenario scenario = sim::flat_fleet(1, count - 1, 1, 0.1, loss_percent);
    scenario.seed = seed;
    scenario.bundle.files = 4;
    return scenario;
  }
};

}  // namespace kestrel::hooks
