// The processes and disks around a Runner, in virtual time. A test says how long each thing takes and how it ends.
#pragma once

#include <gmock/gmock.h>

#include "app/hooks/runner.hpp"
#include "sim/memory_disk.hpp"

namespace kestrel::hooks {

class ScriptedMachine final : private Ports {
 public:
  static constexpr const char* kState = "/state";

  struct Run {
    bundle::SignedHead head;
    std::string tree;
    std::uint32_t attempt;
    Time began, ends;
  };

  explicit ScriptedMachine(sim::MemoryDisk& disk) : disk_(disk) {}

  // A new one for each peer, to give to its store.
  std::shared_ptr<Hold> make_hold() {
    hold = std::make_shared<Hold>([this] { return now; });
    if (is_busy()) hold->take_over(runs.back().head->name, runs.back().began);
    return hold;
  }
  void start_peer() { runner.emplace(command, ++peers_, Records(disk_, kState), *hold, static_cast<Ports&>(*this)); }
  // Its command and its syncs carry on.
  void kill_peer() {
    runner.reset();
    answer_at_ = kNever;
    standings.clear();
  }
  // The disk is the caller's to cut.
  void lose_processes() {
    kill_peer();
    if (is_busy()) runs.back().ends = now;
    synced_at_.clear();
  }

  void run_until(Time end) {
    while (runner) {
      const Time due = runner->poll(now), next = std::min(due, answer_at_);
      if (next > end) break;
      now = std::max(now, next);
      if (answer_at_ > now) continue;
      answer_at_ = kNever;
      std::exchange(answer_, {})();
    }
    now = end;
    if (runner) runner->poll(now);
  }
  void run_for(Duration duration) { run_until(now + duration); }
  [[nodiscard]] bool is_busy() const { return !runs.empty() && now < runs.back().ends; }

  // The script.
  std::string command = "load";
  Duration read_time = 100ms, run_time = 1s, sync_time = 100ms;
  std::function<Result<std::string>(const bundle::SignedHead&, const std::string&)> proof =
      [](const bundle::SignedHead& /*head*/, const std::string& path) { return "/trees" + path; };
  std::function<int(const Run&)> exit_code = [](const Run& /*run*/) { return 0; };
  std::function<Status()> check = [] { return Status{}; };
  Status sync_result;

  // What has happened.
  Time now{};
  std::shared_ptr<Hold> hold;
  std::optional<Runner> runner;
  std::vector<Run> runs;
  std::vector<std::string> events;  // such as "maps 1: 0"
  std::map<std::string, std::pair<bundle::SignedHead, census::Obstacle>> standings;
  std::string log;

 private:
  class TimedSync final : public Sync {
   public:
    TimedSync(ScriptedMachine& machine, Time ends) : machine_(machine), ends_(ends) {}
    void begin(const std::string& run) override {
      ends_ = machine_.now + machine_.sync_time;
      if (machine_.sync_result) machine_.synced_at_[run] = ends_;
    }
    [[nodiscard]] Status result() const override {
      return machine_.now < ends_ ? failure(Error::Kind::busy, "the disk is writing") : machine_.sync_result;
    }

   private:
    ScriptedMachine& machine_;
    Time ends_;
  };

  void answer_after(Duration time, std::function<void()> answer) {
    EXPECT_EQ(answer_at_, kNever) << "it awaits two answers";
    answer_at_ = now + time;
    answer_ = std::move(answer);
  }

  void prove(const bundle::SignedHead& head, const std::string& path, std::optional<std::uint64_t> /*marks*/) override {
    answer_after(read_time, [this, head, path] { runner->on_proven(now, proof(head, path)); });
  }
  Result<Process> start(const bundle::SignedHead& head, const std::string& tree, std::uint32_t attempt) override {
    EXPECT_FALSE(is_busy()) << "two commands run at once";
    runs.push_back({head, tree, attempt, now, now + run_time});
    return Process{.id = static_cast<std::uint32_t>(runs.size())};
  }
  void let_go() override {
    answer_after(run_time, [this] { runner->on_exit(now, exit_code(runs.back())); });
  }
  void abandon() override { runs.pop_back(); }
  void check_unchanged() override {
    answer_after(0s, [this] { runner->on_checked(now, check()); });
  }
  std::unique_ptr<Sync> watch_disks(const std::string& /*tree*/, bool /*resumes*/) override {
    return std::make_unique<TimedSync>(*this, kNever);
  }
  std::unique_ptr<Sync> take_over_sync(const std::string& run) override {
    const auto earlier = synced_at_.find(run);
    return earlier == synced_at_.end() ? nullptr : std::make_unique<TimedSync>(*this, earlier->second);
  }
  [[nodiscard]] bool still_runs(const Attempts& attempts) const override {
    return attempts.child.id == runs.size() && is_busy();
  }
  void report(const bundle::SignedHead& head, census::Obstacle standing) override {
    standings.insert_or_assign(head->name, std::pair(head, standing));
  }
  void announce(const bundle::SignedHead& head, int code) override {
    events.push_back(fmt::format("{} {}: {}", head->name, head->number, code));
  }
  void warn(const std::string& message) override { log += message + '\n'; }

  sim::MemoryDisk& disk_;
  std::uint64_t peers_ = 0;
  Time answer_at_ = kNever;
  std::function<void()> answer_;
  std::map<std::string, Time> synced_at_;  // by run
};

}  // namespace kestrel::hooks
