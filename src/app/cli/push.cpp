#include "app/cli/push.hpp"

#include <thread>

#include "app/cli/commands.hpp"
#include "app/cli/text.hpp"
#include "app/host/clock.hpp"
#include "app/host/control_socket.hpp"
#include "app/host/system.hpp"
#include "bundle/rivalry.hpp"
#include "core/disk/files.hpp"
#include "store/installing/switch.hpp"
#include "store/records/ledger.hpp"
#include "store/records/protests.hpp"
#include "store/records/trust_files.hpp"

namespace kestrel::cli {
namespace {

namespace control = host::control;
using census::Backing;
using Stage = hooks::Handover::Stage;

constexpr Duration kLookEvery = 100ms, kAnswerPatience = 5s;
constexpr std::array kPassedOn{"peer", "listen", "stream", "proxy", "up", "down"};

Exit give_up(Screen& screen, const std::string& reason) {
  screen.warn(reason);
  return Exit::incomplete;
}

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
  options_ = &options;
  Options of_run;
  (run_ = run_command())->describe(of_run);
  for (Option& option : of_run.all()) {
    option.hidden = std::ranges::count(kPassedOn, option.name) == 0;
    if (option.hidden && !option.name.starts_with("link")) continue;
    option.help = option.name == "listen" ? "With --push: the UDP port (default: any that is free)"
                                          : "With --push: as for kestrel run";
    option.configurable = option.name == "listen";  // the rest may be secret, and the visitor reads the file itself
    option.set = [this, name = option.name, check = option.set](std::string_view text) {
      passed_on_.push_back(fmt::format("--{}={}", name, text));
      return check(text);
    };
    options.all().push_back(option);
  }
}

std::vector<records::BundleStatus> Push::read_bundles() const {
  return records::read_bundles(signing_.disk, request_.state, fleet_.publisher)
      .value_or(std::vector<records::BundleStatus>{});
}

// With the new files as its seed, it fetches only those parts of the newest version that have changed. A state folder
// has one output folder, so that of a machine's own peer stays, and the visitor installs nothing there.
Status Push::start_peer() {
  const std::string own_out = disk::join(request_.state, store::kVisitorsOut);
  std::string out = own_out;
  for (const auto& known : read_bundles()) {
    const bool has_moved_along =
        known.out == disk::join(disk::parent_of(known.out), store::kVisitorsOut) && signing_.disk.stat(own_out);
    if (!known.out.empty() && !has_moved_along) out = known.out;
  }
  std::vector<std::string> words{host::own_executable(),
                                 "run",
                                 "--visit",
                                 "--fleet=" + signing_.fleet_path,
                                 "--state=" + request_.state,
                                 "--out=" + out,
                                 "--only=" + request_.name,
                                 "--seed-from=" + request_.path,
                                 fmt::format("--stop-with={}", host::process_id())};
  if (!options_->configuration.empty()) words.push_back("--config=" + options_->configuration);
  if (std::ranges::none_of(passed_on_, [](const std::string& word) { return word.starts_with("--listen="); }))
    words.emplace_back("--listen=0");
  words.insert(words.end(), passed_on_.begin(), passed_on_.end());
  peer_.emplace(KESTREL_TRY(host::Child::start({.arguments = words})));
  return {};
}

// Another push's visitor fetches only its own bundle, and leaves with its command. So pushes take turns.
Status Push::await_peer(Screen& screen) {
  bool has_queued = false;
  for (Time until = host::now() + patience_; host::now() < until; std::this_thread::sleep_for(kLookEvery)) {
    const bool has_ended = peer_ && peer_->has_ended();
    const bool runs = records::peer_is_running(signing_.disk, request_.state);
    if (has_ended && !runs) break;
    if (has_ended) peer_.reset();  // another has got there first
    if (!runs && !peer_) KESTREL_TRY(start_peer());
    const std::optional<Footing> footing = ask_footing(request_.state, {request_.name});
    if (!footing) continue;
    const bool is_own = peer_ && std::cmp_equal(footing->visitor, host::process_id());
    if (footing->visitor == 0) peer_.reset();
    if (is_own || footing->visitor == 0) return {};
    if (!std::exchange(has_queued, true)) screen.inform("Waiting for another push on this state folder to end.");
    until = host::now() + patience_;
  }
  if (peer_) KESTREL_TRY(ask(host::now()));
  return failure(Error::Kind::busy,
                 "the peer on this machine does not answer, or is of an earlier release. Restart it, and then run this "
                 "command again");
}

Result<Push::Footing> Push::ask(Time since, ByteView head) const {
  if (peer_ ? peer_->has_ended() : !records::peer_is_running(signing_.disk, request_.state))
    return failure(Error::Kind::io, "the peer for --push has stopped. Its log says why");
  const auto lately_ms = static_cast<std::uint32_t>(std::min<Duration>(host::now() - since, 24h) / 1ms);
  return ask_footing(request_.state, {request_.name, lately_ms, to_bytes(head), is_backed_}).value_or(Footing{});
}

// First contacts that know nothing are those of a new fleet, or have been wiped. If that has left no trace, only the
// operator can tell which, unless the fleet has hardly had time for a past.
Result<std::string> Push::await_backing() {
  // A build's own number says nothing about the fleet.
  const bool is_new = request_.number == 1U || fleet_.is_new();
  Footing footing;
  const Time began_at = host::now();
  std::uint64_t heads_known = 0;
  for (Time moved_at = began_at; host::now() - moved_at < patience_; std::this_thread::sleep_for(kLookEvery)) {
    footing = KESTREL_TRY(ask(began_at));
    // A new state folder must first hear of the fleet's whole past.
    if (footing.heads_known > heads_known) heads_known = footing.heads_known, moved_at = host::now();
    enough_at_end_ = footing.backing == Backing::published ? Backing::agreed : Backing::wiped;
    is_backed_ = footing.backing >= (is_new ? Backing::unopposed : Backing::confirmed);
    if (is_backed_) {
      KESTREL_TRY(ask(began_at));  // which tells the peer
      return "";
    }
    if (footing.backing < Backing::wiped) continue;
    return fmt::format(
        "nothing is signed, since the first contacts know no version of their own, and may have been wiped. Push again "
        "once a laptop has reached them. {}",
        footing.backing == Backing::wiped
            ? "This fleet has had versions. If no machine has any left, publish one without --push, and serve it"
            : "If this fleet is new, begin it with --number 1");
  }
  if (const Status admitted = signing_.check_is_admitted(footing.standing); !admitted) return admitted.error().message;
  return "nothing is signed, since no first contact has confirmed the fleet's newest versions. Check that one runs and "
         "is in touch with the fleet, or give another with --peer";
}

Result<Exit> Push::join() {
  if (!wanted_) return Exit::done;
  KESTREL_TRY(bundle::check_bundle_name(request_.name));
  KESTREL_TRY(signing_.disk.resolve(request_.path));
  KESTREL_TRY(signing_.disk.stat(signing_.key_path()));
  fleet_ = KESTREL_TRY(Fleet::read(signing_.fleet_path));
  request_.unattended = true;
  request_.before_signing = [this]() -> Status {
    const std::string doubt = KESTREL_TRY(await_backing());
    has_lost_touch_ = !doubt.empty();
    return has_lost_touch_ ? failure(Error::Kind::not_found, "{}", doubt) : Status{};
  };
  Screen screen(signing_.json);
  KESTREL_TRY(await_peer(screen));
  request_.is_visitor = peer_.has_value();
  const std::string doubt = KESTREL_TRY(await_backing());
  return doubt.empty() ? Exit::done : give_up(screen, doubt);
}

Result<Exit> Push::catch_up(Screen& screen) {
  if (!wanted_) return Exit::done;
  bool is_fetched = false;  // by this peer, which then takes the newest version that can be had
  for (Time moved_at = host::now(); host::now() - moved_at < patience_; std::this_thread::sleep_for(kLookEvery)) {
    const control::Answer answer =
        KESTREL_TRY(control::ask(request_.state, control::AskStatus{request_.name}, patience_));
    const auto* status = std::get_if<control::PeerStatus>(&answer);
    is_fetched = status != nullptr && !status->versions.empty();
    if (!is_fetched) break;
    const control::PeerStatus::Version& newest = status->versions.front();
    const auto head = KESTREL_TRY(bundle::SignedHead::parse_any_signer(newest.head, fleet_.publisher));
    const auto ledger = records::read_ledger(signing_.disk, request_.state, to_hex(head.id()));
    const bool awaits_switch = newest.phase == census::Phase::in_use && newest.decoded_bytes == head->total_bytes;
    const bool awaits_publisher =
        ledger && ledger->indexed && !records::read_lost_withdrawals(signing_.disk, request_.state, head).empty();
    if (newest.phase == census::Phase::complete || awaits_switch || awaits_publisher ||
        (ledger && ledger->was_published_here()) || !request_.still_trusts(head))
      break;
    if (hooks::Handover::moves(newest.phase)) moved_at = host::now();
  }
  // Its only holder may be gone for good, and then only a new version helps. That needs no more than its list of files,
  // or that of the version which machines keep meanwhile.
  bundle::StandingHeads standing;
  for (const bundle::SignedHead& head : heads_in(KESTREL_TRY(ask(host::now())), fleet_.publisher)) standing.add(head);
  const bundle::SignedHead* general = standing.for_all(request_.name);
  const auto is_listed = [&](const bundle::SignedHead& head) {
    return records::read_index(signing_.disk, request_.state, head, records::SliceHashes::leave).has_value();
  };
  const auto is_kept_meanwhile = [&](const records::BundleStatus& it) {
    return is_fetched && it.installed && it.installed->head->name == request_.name &&
           request_.still_trusts(it.installed->head) && is_listed(it.installed->head);
  };
  if (request_.allow_shrink || general == nullptr || (*general)->withdrawn ||
      std::ranges::any_of(standing.of(request_.name), is_listed) ||
      std::ranges::any_of(read_bundles(), is_kept_meanwhile))
    return Exit::done;
  return give_up(screen,
                 fmt::format("nothing is signed, since these files cannot be checked against {}. No machine has "
                             "sent its list of files, or `only` keeps it from the peer that runs here. Push with "
                             "another --state, or add --allow-shrink to do without the check",
                             version_text(**general)));
}

// One that has won is still handed over, since the fleet will wait for it.
std::string Push::fate_of(const bundle::SignedHead& head, const Footing& footing, bool is_held) const {
  bundle::StandingHeads standing;
  standing.add(head);
  for (const bundle::SignedHead& other : heads_in(footing, fleet_.publisher)) standing.add(other);
  const std::span heads = standing.of(head->name);
  if (std::ranges::count(heads, head.id(), &bundle::SignedHead::id) == 0) {
    const bundle::Head& winner = *heads.front();
    return fmt::format(
        "{} does not stand, since the fleet has {}{}. Run this command again only if its files are to replace that",
        version_text(*head), winner.withdrawn ? "withdrawn it, as " : "another, ", version_text(winner));
  }
  if (!is_held) return "";
  const auto answer = control::ask(request_.state, control::ExchangeRepeats{head->name}, kAnswerPatience);
  const auto* known = answer ? std::get_if<control::KnownRepeats>(&*answer) : nullptr;
  const auto objects = [&](const bundle::Repeat& it) {
    return bundle::is_protest_against(head, it) && bundle::is_at(it, bundle::ProtestStage::raised);
  };
  if (known == nullptr || std::ranges::none_of(known->repeats, objects)) return "";
  return fmt::format(
      "{} has overruled a version that was signed elsewhere at the same time. If these are the right files, run this "
      "command again",
      version_text(*head));
}

bool Push::peer_has_own_records() const {
  const std::string heard = records::trust_path(request_.state, fleet_.publisher, records::TrustFile::heard);
  return trust::Summary::of(records::read_trust_file(signing_.disk, heard)) ==
         records::read_trust(signing_.disk, request_.state, request_.trust)->summary();
}

Result<Exit> Push::hand_over(Screen& screen, const bundle::SignedHead& head, bool with_setting) {
  if (!wanted_) return Exit::done;
  screen.say("Waiting for another machine to hold a verified copy.");
  const Time began_at = host::now();
  std::optional<Time> held_at;  // the first contacts must speak after that
  for (Time moved_at = began_at; host::now() - moved_at < patience_; std::this_thread::sleep_for(2 * kLookEvery)) {
    const bool has_setting = with_setting && peer_has_own_records();
    const Result<Footing> footing = held_at ? ask(*held_at) : ask(began_at, head.bytes());
    if (!footing) break;
    if (const std::string fate = fate_of(head, *footing, held_at.has_value()); !fate.empty())
      return give_up(screen, fate);
    if (held_at && footing->backing >= enough_at_end_ &&
        (!with_setting || (has_setting && footing->has_told_records))) {
      screen.result(version_event("pushed", *head, {{"content_hash", content_hash(*head)}}),
                    fmt::format("Another machine holds a verified copy of {}.", version_text(*head)));
      return Exit::done;
    }
    if (footing->handover <= Stage::under_way) moved_at = host::now();
    if (footing->handover == Stage::done) held_at = moved_at;
  }
  return give_up(screen,
                 fmt::format("{} is signed, but {}. Keep this machine and its state folder, and run this command again",
                             version_text(*head),
                             held_at ? "no first contact has confirmed that it stands"
                                     : "no other machine has said that it holds a verified copy and can pass it on"));
}

}  // namespace kestrel::cli
