#include "app/cli/push.hpp"

#include <thread>

#include "app/cli/commands.hpp"
#include "app/cli/onlooking.hpp"
#include "app/cli/papers.hpp"
#include "app/cli/text.hpp"
#include "app/hooks/handover.hpp"
#include "app/host/clock.hpp"
#include "app/host/control_socket.hpp"
#include "core/disk/files.hpp"
#include "store/records/ledger.hpp"

namespace kestrel::cli {
namespace {

namespace control = host::control;
using Stage = hooks::Handover::Stage;

constexpr Duration kLookEvery = 100ms, kAnswerPatience = 5s;
constexpr std::array kPassedOn{"peer", "listen", "stream", "proxy", "up", "down"};

}  // namespace

Push::~Push() {
  if (!peer_) return;
  peer_->ask_to_stop();
  peer_->wait();
}

void Push::describe(Options& options) {
  options.flag("push", wanted_,
               "Catch up with the fleet first, and then serve the version until another machine holds a verified copy");
  options.value("timeout", "TIME", patience_, parse_seconds,
                "With --push: give up after this long without progress (default: 1min)");
  Options of_run;
  (run_ = run_command())->describe(of_run);
  for (Option& option : of_run.all()) {
    option.hidden = std::ranges::count(kPassedOn, option.name) == 0;
    if (option.hidden && !option.name.starts_with("link")) continue;
    option.help = option.name == "listen" ? "With --push: the UDP port (default: any that is free)"
                                          : "With --push: as for kestrel run";
    option.set = [this, name = option.name, check = option.set](std::string_view text) {
      passed_on_.push_back(fmt::format("--{}={}", name, text));
      return check(text);
    };
    options.all().push_back(option);
  }
}

// With the new files as its seed, it fetches only those parts of the newest version that have changed.
Status Push::start_peer() {
  const crypto::PublicKey fleet = KESTREL_TRY(Fleet::read(signing_.fleet_path)).publisher;
  std::string out = disk::join(request_.state, "fetched");
  for (const auto& known :
       records::read_bundles(signing_.disk, request_.state, fleet).value_or(std::vector<records::BundleStatus>{})) {
    if (!known.out.empty()) out = known.out;
  }
  std::vector<std::string> words{host::own_executable(),
                                 "run",
                                 "--visit",
                                 "--config=/dev/null",
                                 "--fleet=" + signing_.fleet_path,
                                 "--state=" + request_.state,
                                 "--out=" + out,
                                 "--only=" + request_.name,
                                 "--seed-from=" + request_.path,
                                 fmt::format("--stop-with={}", host::process_id())};
  if (std::ranges::none_of(passed_on_, [](const std::string& word) { return word.starts_with("--listen="); }))
    words.emplace_back("--listen=0");
  words.insert(words.end(), passed_on_.begin(), passed_on_.end());
  peer_.emplace(KESTREL_TRY(host::Child::start({.arguments = words})));
  return {};
}

Status Push::check_peer_runs() const {
  if (peer_ ? !peer_->has_ended() : records::peer_is_running(signing_.disk, request_.state)) return {};
  return failure(Error::Kind::io, "the peer for --push has stopped. Its log says why");
}

Result<Exit> Push::await_touch(Screen& screen) const {
  const Time until = host::now() + patience_;
  for (; host::now() < until; std::this_thread::sleep_for(kLookEvery)) {
    KESTREL_TRY(check_peer_runs());
    if (control::ask(request_.state, control::CheckInTouch{}, kAnswerPatience)) return Exit::done;
  }
  screen.warn(
      "nothing is signed, since no first contact has confirmed the fleet's newest versions. Check that one runs and is "
      "in touch with the fleet, or give another with --peer");
  return Exit::incomplete;
}

Result<Exit> Push::join() {
  if (!wanted_) return Exit::done;
  KESTREL_TRY(bundle::check_bundle_name(request_.name));
  KESTREL_TRY(signing_.disk.resolve(request_.path));
  KESTREL_TRY(signing_.disk.resolve(signing_.key_path()));
  if (!records::peer_is_running(signing_.disk, request_.state)) KESTREL_TRY(start_peer());
  Screen screen(signing_.json);
  return await_touch(screen);
}

Result<Exit> Push::catch_up(Screen& screen) {
  if (!wanted_) return Exit::done;
  for (Time moved_at = host::now();; std::this_thread::sleep_for(kLookEvery)) {
    if (const Exit touch = KESTREL_TRY(await_touch(screen)); touch != Exit::done) return touch;
    const control::Answer answer =
        KESTREL_TRY(control::ask(request_.state, control::AskStatus{request_.name}, patience_));
    const auto* status = std::get_if<control::PeerStatus>(&answer);
    if (status == nullptr || status->versions.empty()) {
      screen.warn(
          fmt::format("no machine in reach knows {}, so it begins as a new bundle. If the fleet has it already, its "
                      "first contact has lost its state: push again once a laptop has reached that",
                      request_.name));
      return Exit::done;
    }
    const control::PeerStatus::Version& newest = status->versions.front();
    const auto ledger = records::read_ledger(signing_.disk, request_.state, to_hex(crypto::sha256(newest.head)));
    if (newest.phase == census::Phase::complete || (ledger && ledger->was_published_here())) return Exit::done;
    if (hooks::Handover::moves(newest.phase)) moved_at = host::now();
    if (host::now() - moved_at < patience_) continue;
    // Its only holder may be gone for good, and then nothing but a new version helps.
    screen.warn("the newest version cannot be had, so the next is checked against what is here, and has no patch");
    return Exit::done;
  }
}

Result<Exit> Push::hand_over(Screen& screen, const bundle::SignedHead& head, bool with_setting) {
  if (!wanted_) return Exit::done;
  const Fleet fleet = KESTREL_TRY(Fleet::read(signing_.fleet_path));
  Onlooking way;
  way.state = request_.state;
  KESTREL_TRY(way.gather_contacts(fleet));
  host::StopSignals signals;
  const auto onlooker = KESTREL_TRY(way.join(fleet, command_papers(fleet, request_.state), screen));
  const link::PeerId own = records::read_own_id(signing_.disk, request_.state).value_or(link::PeerId{});
  screen.say("Waiting for another machine to hold a verified copy.");
  const Time began_at = host::now();
  for (Time moved_at = began_at; host::now() - moved_at < patience_ && check_peer_runs();) {
    if (!onlooker->run_until(host::now() + 5 * kLookEvery, signals)) break;
    const Time now = host::now();
    const Stage stage = hooks::Handover::best_in(onlooker->census().view(now), own, now - began_at, head, {&head, 1});
    if (stage == Stage::under_way) moved_at = now;
    const trust::Gate::Agreement told = onlooker->gate().agreement();
    if (stage != Stage::done || (with_setting && told.agreeing < std::max<std::size_t>(told.peers, 1))) continue;
    screen.result(version_event("pushed", *head, {{"content_hash", content_hash(*head)}}),
                  fmt::format("Another machine holds a verified copy of {}.", version_text(*head)));
    return Exit::done;
  }
  screen.warn(fmt::format(
      "{} is signed, but no other machine has said that it holds a verified copy. Keep this machine and its state "
      "folder, and run this command again",
      version_text(*head)));
  return Exit::incomplete;
}

}  // namespace kestrel::cli
