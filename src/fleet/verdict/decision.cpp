#include "fleet/verdict/decision.hpp"

#include <fmt/format.h>

#include "core/base/words.hpp"
#include "fleet/verdict/causes.hpp"

namespace kestrel::verdict {
namespace {

constexpr std::size_t kNamesMax = 8;  // in one sentence

bool ignores_a_publication(const Targets& targets, const Goal& goal) {
  return std::ranges::any_of(goal.publications, [&](const records::Publication& publication) {
    for (const Version* version : targets.standing(publication.bundle)) {
      if (publication.damaged) return true;
      if (publication.replaced || !publication.is_reached_by(*version) ||
          version->id == census::short_id(publication.id))
        break;
      const auto head = goal.heads.find(version->id);
      if (head == goal.heads.end() || publication.ignored_for(head->second)) return true;
      if (publication.is_covered_by(*head->second)) break;
    }
    return false;
  });
}

std::string first_few(const std::vector<std::string>& names) {
  const std::size_t shown = std::min(names.size(), kNamesMax);
  const std::string rest = shown < names.size() ? fmt::format(" and {} more", names.size() - shown) : "";
  return fmt::format("{}{}", fmt::join(std::span(names).first(shown), ", "), rest);
}

std::string first_few(const auto& items, auto text_of) {
  std::vector<std::string> texts;
  std::ranges::transform(items, std::back_inserter(texts), text_of);
  return first_few(texts);
}

std::string with(const std::string& name, const std::string& note) {
  return note.empty() ? name : fmt::format("{} ({})", name, note);
}
std::string with_site(const Machine& machine) { return with(machine.name, machine.site.value_or("")); }

class Decision {
 public:
  Decision(Assessment& all, const Goal& goal) : all_(all), goal_(goal) {
    std::ranges::copy_if(all.versions, std::back_inserter(wanted_),
                         [](const Version& version) { return version.latest && !version.withdrawn; });
  }

  void make(const Doubts& doubts) {
    if (doubts.all_withdrawn) {
      count_removals();
    } else if (wanted_.empty()) {
      object(Reason::no_bundle, "No peer has the bundle, or knows of it.");
    } else {
      count();
      name_the_rest();
      check_machines();
      check_versions();
    }
    if (goal_.site && !all_.site_is_known) {
      object(Reason::too_few,
             fmt::format("No machine is known to be at the site '{}'. Check its spelling.", *goal_.site));
    }
    if (all_.full) {
      object(Reason::list_full, "The list is incomplete: the fleet has more peers than one count has room for.");
    } else if (doubts.callers_unheard && all_.off.machines > 0) {
      object(Reason::list_full,
             "So many machines wait that some may not be listed, and a member that is off may be one of them, wiped. "
             "Admit them, or switch the members on.");
    }
    const auto unvouched = names_of([](const Peer& peer) { return peer.counts_while_off() && peer.row.only_saved; });
    if (doubts.cards_dropped && !unvouched.empty()) {
      object(Reason::list_full,
             fmt::format("So many ids have come and gone that the last word of these may be lost: {}. "
                         "Switch them on.",
                         first_few(unvouched)));
    }
    if (doubts.publication_ignored) {
      object(Reason::publication_ignored,
             "The fleet ignored a publication or a withdrawal, or nothing shows that its own version came later: make "
             "it again, beside a running peer.");
    }
    if (!doubts.absent_objectors.empty()) {
      say(fmt::format("Machines that are off said so: {}. Switch them on, or publish a version with a new --number.",
                      first_few(doubts.absent_objectors)));
    }
    if (!doubts.unread.empty()) {
      object(Reason::unknown_version,
             fmt::format("These may know of a version that has not reached this watcher, since "
                         "their lists of versions have not: {}. Switch on any that is off.",
                         first_few(doubts.unread)));
    }
    if (!doubts.unproven.empty() && all_.states.at(static_cast<std::size_t>(State::untrusted)) == 0) {
      const auto text_of = [](const Version& it) { return fmt::format("{} v{}", it.bundle, it.number); };
      object(Reason::unknown_version,
             fmt::format("Perhaps signed with a key that has been replaced: {}. Publish with the new key and a higher "
                         "--number, or revoke the machines that have it.",
                         first_few(doubts.unproven, text_of)));
    }
    if (!doubts.strangers.empty()) {
      object(Reason::unknown_machine,
             fmt::format(
                 "Named with --to, but no member that takes the bundle has that name or id: {}. To end that trial, "
                 "roll it back or publish for all.",
                 first_few(doubts.strangers)));
    }
    if (!all_.reached) say("No other peer is answering now.");
    all_.verdict = all_.reasons.empty() ? confirm() : Verdict::no_go;
    const auto looking = names_of([](const Peer& peer) { return peer.row.is_looking; });
    if (all_.verdict == Verdict::no_go || looking.empty()) return;
    all_.verdict = Verdict::counting;
    all_.summary = fmt::format("Still looking over their files: {}.", first_few(looking));
  }

 private:
  void say(std::string_view sentence) {
    all_.summary += fmt::format("{}{}", all_.summary.empty() ? "" : " ", sentence);
  }
  void object(Reason reason, std::string_view sentence) {
    if (std::ranges::count(all_.reasons, reason) == 0) all_.reasons.push_back(reason);
    say(sentence);
  }

  [[nodiscard]] std::vector<std::string> names_of(auto&& is_meant) const {
    std::vector<std::string> names;
    for (const Peer& peer : all_.peers) {
      if (is_meant(peer)) names.push_back(peer.row.status.name);
    }
    return names;
  }

  [[nodiscard]] std::string wanted_text() const {
    const auto does_without = [&](const Peer& peer) {
      return !peer.row.status.only.empty() && (wanted_.size() > 1 || !peer.choice().asks_for(wanted_[0].bundle));
    };
    if ((goal_.version == 0 && std::ranges::any_of(wanted_, &Version::limited)) ||
        std::ranges::any_of(all_.peers, does_without)) {
      return "all that is meant for them";
    }
    if (wanted_.size() == 1 && wanted_[0].limited && goal_.version < wanted_[0].number)
      return fmt::format("{} v{} or later", wanted_[0].bundle, goal_.version);
    if (wanted_.size() == 1)
      return fmt::format("{} v{}", wanted_[0].bundle, std::max(wanted_[0].number, goal_.version));
    return fmt::format("all {} bundles", wanted_.size());
  }

  [[nodiscard]] std::string at_site() const { return goal_.site ? fmt::format(" at the site '{}'", *goal_.site) : ""; }

  void count_removals() {
    object(Reason::no_bundle,
           fmt::format("{} has been withdrawn, so there is nothing to hold. It is gone from {} of {} machines{}.",
                       goal_.bundle.empty() ? "Every bundle" : goal_.bundle,
                       all_.states.at(static_cast<std::size_t>(State::removed)),
                       std::max(all_.expected, all_.fleet.peers), at_site()));
    auto left = names_of([](const Peer& peer) { return !peer.finished(); });
    std::ranges::transform(all_.missing, std::back_inserter(left), &Machine::name);
    for (const census::Row& row : all_.awaited) {  // it hears of no withdrawal
      if (goal_.roster.empty() || std::ranges::count(left, key_of(row.status.name), key_of) == 0)
        left.push_back(row.status.name);
    }
    if (!left.empty()) say(fmt::format("It may still be on: {}.", first_few(left)));
    if (!all_.unready_elsewhere.empty())
      say(fmt::format("At other sites, it may still be on: {}.", first_few(all_.unready_elsewhere, with_site)));
    check_namesakes();
  }

  void count() {
    const std::size_t needed = all_.expected > 0 ? all_.expected : all_.fleet.peers, verified = all_.fleet.verified;
    const bool by_roster = !goal_.roster.empty() && needed == all_.fleet.peers + all_.missing.size();
    const char* who = by_roster ? "machines on the roster" : goal_.expected > 0 ? "expected peers" : "known peers";
    const std::string held =
        fmt::format("{} {}hold a verified copy of {}", at_site(), goal_.live ? "answer now and " : "", wanted_text());
    say(verified > needed ? fmt::format("{} peers{}; {} expected.", verified, held, needed)
                          : fmt::format("{} of {} {}{}.", verified, needed, who, held));
    if (verified < needed || verified == 0) all_.reasons.push_back(Reason::too_few);

    if (const Off& off = all_.off; off.machines > 0) {
      const std::string latest = duration_text(off.shortest), earliest = duration_text(off.longest);
      say(fmt::format("Answering now: {}. Off or out of reach, and complete when last heard: {}, as of {} ago.",
                      verified - off.machines, off.machines,
                      latest == earliest ? latest : fmt::format("{} to {}", latest, earliest)));
    }
  }

  // Every machine that was asked about, and that has no row.
  void name_the_rest() {
    const auto list = [&](std::string_view why, const auto& machines, auto text_of) {
      if (!machines.empty()) say(fmt::format("{}: {}.", why, first_few(machines, text_of)));
    };
    const auto name_on = [](const census::Row& row) { return row.status.name; };

    list(fmt::format("Left out, since {} is not meant for them", goal_.bundle), all_.unconcerned,
         [](const Peer& peer) { return peer.row.status.name; });
    list("Relays, which install nothing", all_.relays,
         [&](const Peer& peer) { return with(peer.row.status.name, relay_trouble(peer)); });
    const std::span missing(all_.missing);
    list("Missing", missing.first(missing.size() - all_.at_unknown_sites), [&](const Machine& machine) {
      return with(machine.name, machine.id.empty() ? "" : "with the id " + machine.id.substr(0, kRosterIdDigitsMin));
    });
    Roster wiped = all_.missing;
    std::erase_if(wiped, [&](const Machine& machine) { return !all_.wiped.contains(key_of(machine.name)); });
    list("Switch these on, since another key has their name or output folder, so they may have been wiped", wiped,
         &Machine::name);
    list("Missing, and listed at a site that may be misspelt, since no machine has been heard there",
         missing.last(all_.at_unknown_sites), with_site);
    list("Included, since nothing shows that they are at another site", all_.unplaced, with_site);
    list("Left out, since they are at other sites", all_.elsewhere, with_site);
    list("Waiting for kestrel admit", all_.waiting, [&](const census::Row& row) {
      return with(row.status.name, "with the id " + to_hex(row.id).substr(0, kRosterIdDigitsMin));
    });
    if (!goal_.roster.empty() || all_.expected <= all_.peers.size()) return;
    list("Revoked", all_.revoked, name_on);
    const std::size_t heard =
        all_.peers.size() + all_.unconcerned.size() + all_.relays.size() + all_.waiting.size() + all_.revoked.size();
    if (all_.expected <= heard) return;
    say(fmt::format("{}: {}.", goal_.site ? "Not heard with this site's label" : "Never heard from",
                    all_.expected - heard));
    list("Heard with no label, and so not counted here", all_.unlabelled, &Machine::name);
  }

  void check_machines() {
    std::map<State, std::vector<std::string>> lacking;
    for (const Peer& peer : all_.peers) {
      if (!peer.ready() && !peer.row.silent()) lacking[peer.state].push_back(peer.row.status.name);
    }
    std::vector<std::string> parts;
    parts.reserve(lacking.size());
    for (const auto& [state, names] : lacking) {
      parts.push_back(fmt::format("{} {} ({})", names.size(), words_for(state), first_few(names)));
    }
    if (!parts.empty()) {
      object(Reason::peer_not_ready, fmt::format("Heard lately, and not counted: {}.", fmt::join(parts, ", ")));
    }

    const auto unfinished = names_of([](const Peer& peer) { return !peer.ready() && peer.row.silent(); });
    if (!unfinished.empty()) {
      object(Reason::silent_peer_not_ready,
             fmt::format("Silent, and not ready when last heard: {} ({}).{}", unfinished.size(), first_few(unfinished),
                         goal_.roster.empty()
                             ? " To leave out a retired machine, use kestrel fleet with --roster or --forget."
                             : ""));
    }
    // It has heard of no version since it was shut out. One that is on a roster is missing already.
    const auto holds_copies = [](const census::Row& row) {
      return row.status.only != bundle::relay_patterns() && row.status.only != census::visitor_patterns();
    };
    if (goal_.roster.empty() && goal_.expected > 0 && std::ranges::any_of(all_.awaited, holds_copies))
      object(Reason::peer_not_ready, "A machine that waits is not ready: admit it, or leave it out with a roster.");
    const auto off = names_of([&](const Peer& peer) { return goal_.live && peer.ready() && !peer.answers(); });
    if (!off.empty()) say(fmt::format("Complete when last heard, but not answering: {}.", first_few(off)));

    const auto cloned = names_of([](const Peer& peer) { return peer.row.status.cloned; });
    if (!cloned.empty()) {
      object(
          Reason::cloned,
          fmt::format(
              "Cloned: {}. Two machines have run with that key. On each, stop the peer, "
              "delete the file 'identity' in its state folder, and start it. Then give the old id to kestrel revoke.",
              first_few(cloned)));
    }
    check_namesakes();
  }

  void check_namesakes() {
    std::map<std::string, std::vector<std::string>> keys;  // by name
    for (const Peer& peer : all_.peers) {
      if (!peer.stands_for_name) keys[key_of(peer.row.status.name)];
    }
    const auto add = [&](const census::Row& row, const std::string& state) {
      keys[key_of(row.status.name)].push_back(
          fmt::format("{} {}{}", to_hex(row.id).substr(0, kRosterIdDigitsMin), state,
                      row.unheard_for == 0s ? "" : fmt::format(" when heard {} ago", duration_text(row.unheard_for))));
    };
    for (const census::Row& row : all_.waiting_namesakes) add(row, "waiting");
    if (keys.empty()) return;
    for (const Peer& peer : all_.peers) {
      if (keys.contains(key_of(peer.row.status.name))) add(peer.row, words_for(peer.own_state));
    }
    const std::string sentence = fmt::format(
        "Several keys have one name, which counts once, and only if all are ready: {}. If they are different machines, "
        "give each a --name of its own. If one was wiped or replaced, put the id of the present one in a column 'id' "
        "of the roster, or give the old id to kestrel revoke.",
        first_few(keys, [](const auto& it) { return fmt::format("{} ({})", it.first, first_few(it.second)); }));
    if (all_.waiting_namesakes.empty()) return say(sentence);
    object(Reason::peer_not_ready, sentence);
  }

  void check_versions() {
    std::vector<std::string> too_old;
    for (const Version& version : wanted_) {
      if (!version.audience.empty())
        say(fmt::format("{} v{} is only for {}.", version.bundle, version.number, first_few(version.audience)));
      if (version.number < goal_.version) too_old.push_back(fmt::format("{} v{}", version.bundle, version.number));
    }
    if (!too_old.empty()) {
      object(
          Reason::version_too_old,
          fmt::format("Version {} was asked for, and none has been heard of after {}.{}", goal_.version,
                      first_few(too_old), wanted_.size() > 1 ? " To ask it of one bundle alone, add --bundle." : ""));
    }
    const bool whole_fleet = goal_.roster.empty() && !goal_.site && !goal_.live;
    const auto unheard_of = [](const Version& version) { return version.verified + version.fetching == 0; };
    if (whole_fleet && std::ranges::any_of(wanted_, unheard_of)) {
      say("No peer has heard of it: is the publisher's peer running?");
    }
  }

  // Any label may be one more spelling of the site, and no comparison of texts can rule that out. A number has no
  // spelling. So a machine that is not ready is left out only if the site has just its expected number without it.
  bool confirm_site() {
    if (!all_.stand_ins.empty()) {
      say(
          fmt::format("These report another site, so they may only have the names of this one's: {}. If they are the "
                      "right machines, ask with their label, or put their ids in the roster.",
                      first_few(all_.stand_ins, with_site)));
      return false;
    }
    if (all_.unready_elsewhere.empty()) return true;
    say(fmt::format("Not ready, and taken to be at other sites: {}.", first_few(all_.unready_elsewhere, with_site)));
    if (goal_.expected > 0 && all_.placed == goal_.expected) return true;
    if (goal_.roster.empty() && (goal_.expected == 0 || all_.placed < goal_.expected)) return false;
    say(fmt::format(
        "One of those labels may be another spelling of this site's. The machines that have this one number "
        "{}: if that is all, confirm it with --expect.",
        all_.placed));
    return false;
  }

  // One number cannot name the versions of several bundles.
  Verdict confirm() {
    const bool site_is_sure = confirm_site();
    const bool version_is_sure = all_.in_touch || (goal_.version > 0 && wanted_.size() == 1);
    if (!version_is_sure) {
      say(
          fmt::format("This count is out of touch with the publisher and the first contacts, so there may be a later "
                      "version or a withdrawal. If you know the version, give it with {}--min-version.",
                      wanted_.size() > 1 ? "--bundle and " : ""));
    }
    if (!goal_.says_who_must_hold()) {
      say("Others may be off or out of reach: a go needs a roster or the expected number.");
    } else if (goal_.roster.empty()) {
      say("This is only a head count: a roster would show that they are the right machines.");
    }
    return site_is_sure && version_is_sure && goal_.says_who_must_hold() ? Verdict::go : Verdict::unconfirmed;
  }

  Assessment& all_;
  const Goal& goal_;
  std::vector<Version> wanted_;  // the latest of each bundle that has not been withdrawn
};

}  // namespace

Doubts find_doubts(const std::vector<Peer>& peers, const Targets& targets, const Goal& goal) {
  Doubts doubts{.publication_ignored = ignores_a_publication(targets, goal)};
  for (const Peer& peer : peers) {
    if (targets.overrode_publication_of(peer)) {
      doubts.publication_ignored = true;
      if (!peer.answers()) doubts.absent_objectors.push_back(peer.row.status.name);
    }
    if (targets.outdone_by(peer)) doubts.unread.push_back(peer.row.status.name);
  }
  return doubts;
}

void decide(Assessment& all, const Doubts& doubts, const Goal& goal) { Decision(all, goal).make(doubts); }

}  // namespace kestrel::verdict
