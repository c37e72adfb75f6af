#include <fmt/format.h>

#include <thread>

#include "app/cli/commands.hpp"
#include "app/cli/fleet_file.hpp"
#include "app/cli/knobs.hpp"
#include "app/cli/own_decisions.hpp"
#include "app/cli/own_settings.hpp"
#include "app/cli/papers.hpp"
#include "app/cli/places.hpp"
#include "app/cli/relabelling.hpp"
#include "app/cli/screen.hpp"
#include "app/cli/trust_service.hpp"
#include "app/host/clock.hpp"
#include "app/host/posix_file_system.hpp"
#include "bundle/names.hpp"
#include "core/disk/files.hpp"
#include "fleet/verdict/sites.hpp"
#include "fleet/verdict/terms.hpp"
#include "store/records/passed.hpp"
#include "store/records/state_folder.hpp"
#include "store/records/trust_files.hpp"

namespace kestrel::cli {
namespace {

using trust::Knob;
using trust::Scope;

constexpr std::size_t kShownIdDigits = 6;  // in the fleet's table
constexpr Duration kAwaitPeerFor = 10s;

bool is_hex(std::string_view word) { return word.find_first_not_of("0123456789abcdef") == std::string::npos; }

class Set final : public Command {
 public:
  Set() : Command("set", "Sign settings for the fleet, a site, a machine or a bundle, or list them") {}

  void describe(Options& options) override {
    options.list("KEY=VALUE", "KEY=VALUE", assignments_, parse_assignment,
                 "up, down, paused, metered, hours, allowance, only, first, site or priority. KEY= clears one");
    const auto add = [&](Scope scope, const char* type, const char* help, auto parse, auto key_of) {
      const auto take = [=, this](std::string_view text) -> Status {
        const std::string typed = KESTREL_TRY(parse(text));
        targets_.push_back({scope, key_of(typed)});
        if (scope == Scope::site) spellings_.emplace(targets_.back().name, typed);
        return scope == Scope::bundle ? bundle::check_bundle_name(targets_.back().name) : Status{};
      };
      options.add(std::string(name_of(scope)), type, help, take).repeats = true;
    };
    add(Scope::site, "LABEL", "For the machines with this label. May be repeated", parse_site, verdict::site_key);
    add(Scope::machine, "NAME", "For the machine with this name or id. May be repeated", parse_label, verdict::key_of);
    add(Scope::bundle, "NAME", "For this bundle's priority. May be repeated", parse_text, std::identity{});
    options.path("key", "FILE", key_path_, "The publisher's key (default: publisher.key beside fleet.toml)");
    options.fleet(fleet_path_);
    options.state(state_);
    options.flag("dry-run", dry_run_, "Show what would change, and sign nothing");
    options.json(json_);
  }

  Result<Exit> run() override {
    const Fleet fleet = KESTREL_TRY(Fleet::read(fleet_path_));
    KESTREL_TRY(check_may_read_trust(fleet, state_));
    const trust::SharedRecords known = read_papers(fleet, state_).records;
    Screen screen(json_);
    note_sites(fleet, known->settings());
    met_ = read_acquaintances(state_, fleet);
    if (const auto own = records::read_own_id(disk_, state_))
      met_.add({*own, records::Passed::read(disk_, state_, fleet.publisher).machine});
    KESTREL_TRY(lengthen_ids());
    if (assignments_.empty()) return list(screen, *known);
    KESTREL_TRY(check_trust_files(disk_, state_, *known));
    KESTREL_TRY(records::check_has_heard(*known, fleet.basis, fleet_path_));

    const trust::Settings wanted = KESTREL_TRY(gather());
    // The date orders it after settings that this machine has not heard of.
    trust::Decision decision{.serial = host::calendar_ms(),
                             .settings = KESTREL_TRY(with_relabellings(in_force(*known), wanted, sites_))};
    KESTREL_TRY(check_revives_nothing(*known, in_force(*known), decision.settings));
    KESTREL_TRY(check_moves_nobody_back(*known, wanted, decision.settings));
    decision.seen = overruled_by_other_names(*known, decision.settings);
    if (key_path_.empty()) key_path_ = disk::join(disk::parent_of(fleet_path_), "publisher.key");
    const crypto::Secret key = KESTREL_TRY(read_publisher_key(key_path_, *known));
    const trust::SharedRecords next = KESTREL_TRY(known->after(decision, key));
    if (!dry_run_) {
      KESTREL_TRY(enter_state(disk_, state_));
      KESTREL_TRY(record_decision(disk_, state_, next, decision));
    }
    for (const auto& [subject, value] : decision.settings) show(screen, dry_run_ ? "dry_run" : "set", subject, value);
    warn_of_strangers(screen, fleet);
    warn_of_idle_clearings(screen, known->settings(), wanted);
    if (dry_run_) {
      screen.say("This was a dry run: nothing is signed.");
    } else if (!records::peer_is_running(disk_, state_)) {
      screen.say(fmt::format("To pass it on: kestrel run --fleet {} --state {}", fleet_path_, state_));
    } else if (is_taken_up(*next)) {
      screen.say("The peer on this machine is passing it on. kestrel fleet shows who has applied it.");
    } else {
      screen.warn("it is on record, but the peer on this machine has not confirmed that it passes it on");
    }
    return Exit::done;
  }

 private:
  [[nodiscard]] Result<trust::Settings> gather() const {
    trust::Settings settings;
    for (trust::Subject subject : targets_.empty() ? std::vector<trust::Subject>(1) : targets_) {
      for (const auto& [knob, value] : assignments_) {
        subject.knob = knob;
        if ((knob == Knob::priority) != (subject.scope == Scope::bundle))
          return failure(Error::Kind::bad_input, "priority is set with --bundle NAME, and nothing else is");
        if (knob == Knob::site && subject.scope == Scope::fleet)
          return failure(Error::Kind::bad_input, "site needs --machine, or --site for the label that it replaces");
        if (settings.emplace(subject, value).first->second != value)
          return failure(Error::Kind::bad_input, "{} is given twice. Put commas between patterns", name_of(knob));
      }
    }
    return settings;
  }

  // A short id would also fit machines that are yet to come, so the whole one is signed.
  Status lengthen_ids() {
    std::set<std::string> names, ids;
    for (const trust::Acquaintance& it : met_.all()) names.insert(verdict::key_of(it.name)), ids.insert(to_hex(it.id));
    for (trust::Subject& target : targets_) {
      std::string& word = target.name;
      if (target.scope != Scope::machine) continue;
      const auto first = ids.lower_bound(word);
      const auto fits = [&](auto at) {
        return at != ids.end() && word.size() >= kShownIdDigits && at->starts_with(word);
      };
      if (names.contains(word) || fits(first)) machines_.insert(word);
      if (names.contains(word) || !fits(first) || word.size() >= verdict::kRosterIdDigitsMin) continue;
      if (fits(std::next(first)))
        return failure(Error::Kind::bad_input, "several ids begin with {}. Give more digits", word);
      machines_.insert(word = *first);
    }
    return {};
  }

  void note_sites(const Fleet& fleet, const trust::Settings& settings) {
    std::set<std::string> labels = read_site_labels(state_, fleet);
    for (const auto& [subject, value] : settings) {
      if (subject.knob == Knob::site && value) labels.insert(value->words.begin(), value->words.end());
    }
    for (const std::string& label : labels) {
      const std::string key = verdict::site_key(label);
      sites_.insert(key);
      spellings_.emplace(key, label);
    }
  }

  // Only a site's key is signed. It is shown as it was typed, or else as some machine spells it.
  [[nodiscard]] const std::string& spelling_of(const trust::Subject& subject) const {
    const auto found = spellings_.find(subject.name);
    return subject.scope == Scope::site && found != spellings_.end() ? found->second : subject.name;
  }

  // They may be yet to come, so they are not refused.
  void warn_of_strangers(Screen& screen, const Fleet& fleet) {
    const std::set<std::string> bundles = records::read_standing_heads(disk_, state_, fleet.publisher).names();
    for (const trust::Subject& target : targets_) {
      const auto& known = target.scope == Scope::machine ? machines_ : target.scope == Scope::site ? sites_ : bundles;
      if (known.contains(target.name)) continue;
      screen.warn(fmt::format("this machine has no record of {}. Check its spelling{}",
                              bundle::shown(spelling_of(target)),
                              target.scope == Scope::machine ? ", or give its whole id" : ""));
    }
  }

  // Most likely --site or --machine was forgotten.
  static void warn_of_idle_clearings(Screen& screen, const trust::Settings& known, const trust::Settings& wanted) {
    trust::Settings standing;
    for (const auto& [subject, value] : known) {
      const trust::Subject for_all{.knob = subject.knob};
      const bool was_set = known.contains(for_all) && known.at(for_all);
      if (value && !was_set && wanted.contains(for_all) && !wanted.at(for_all)) standing.emplace(subject, value);
    }
    if (!standing.empty()) screen.warn("the fleet had no such setting, and these stand: " + settings_text(standing));
  }

  // Without those that later ones have overruled, by other names or ids.
  [[nodiscard]] trust::Settings in_force(const trust::Records& records) const {
    const auto last = last_settings(records, met_.all());
    trust::Settings settings = records.settings();
    std::erase_if(settings, [&](const auto& it) { return last.contains(it.first) && last.at(it.first) != it.first; });
    return settings;
  }

  // The serials of their entries, so that their signers are not told of a loss.
  [[nodiscard]] std::vector<std::uint64_t> overruled_by_other_names(const trust::Records& records,
                                                                    const trust::Settings& change) const {
    std::vector<std::uint64_t> serials;
    const trust::SharedRecords next = records.insisting_on({{{.settings = change, .seen = serials}}});
    for (const auto& [subject, last] : last_settings(*next, met_.all())) {
      if (!change.contains(subject) && change.contains(last)) serials.push_back(records.entry_for(subject).serial);
    }
    return serials;
  }

  // A relabelling signs again the site of each machine that was moved there, which overrules any later move of it.
  [[nodiscard]] Status check_moves_nobody_back(const trust::Records& records, const trust::Settings& wanted,
                                               const trust::Settings& change) const {
    const auto known = last_settings(records, met_.all());
    const auto is_unsure = [&](const trust::Subject& it) {
      return it.scope == Scope::machine && it.knob == Knob::site && !known.contains(it);
    };
    const auto is_id = [](const trust::Subject& it) {
      return it.name.size() >= verdict::kRosterIdDigitsMin && is_hex(it.name);
    };
    for (const auto& [moved, label] : change) {
      if (!is_unsure(moved) || wanted.contains(moved)) continue;
      for (const auto& [later, value] : records.settings()) {
        if (!is_unsure(later) || change.contains(later) || value == label || !(is_id(moved) || is_id(later)) ||
            records.entry_for(later).serial <= records.entry_for(moved).serial)
          continue;
        if (is_id(moved) && is_id(later) && !moved.name.starts_with(later.name) && !later.name.starts_with(moved.name))
          continue;
        return failure(
            Error::Kind::bad_input,
            "nothing is signed, since this machine cannot tell whether {0} has since been moved on as {1}. Run "
            "this on a first contact, or first set the site of {0} again",
            moved.name, later.name);
      }
    }
    return {};
  }

  Exit list(Screen& screen, const trust::Records& records) {
    bool any = false;
    const auto reached = last_settings(records, met_.all());
    for (const auto& setting : in_force(records)) {
      const trust::Subject& subject = setting.first;
      const std::optional<trust::Value>& value = setting.second;
      const trust::Subject whom{subject.scope, subject.name};
      if (!value || (!targets_.empty() && std::ranges::count(targets_, whom) == 0)) continue;
      const bool may_be_short_id = subject.scope == Scope::machine && !reached.contains(subject) &&
                                   is_hex(subject.name) && subject.name.size() >= kShownIdDigits &&
                                   subject.name.size() < verdict::kRosterIdDigitsMin;
      const auto has_whole_id = [&](const auto& it) {
        return it.first.knob == subject.knob && it.first.name.size() >= verdict::kRosterIdDigitsMin &&
               it.first.name.starts_with(subject.name);
      };
      if (may_be_short_id && std::ranges::any_of(reached, has_whole_id)) continue;  // it has been set again
      show(screen, "setting", subject, value);
      any = true;
      if (may_be_short_id) {
        screen.warn(
            fmt::format("{} reaches nobody that this machine has met. If that begins an id, set it for the whole id",
                        setting_text(subject, value)));
      }
      if (subject.scope != Scope::site || subject.knob == Knob::site) continue;
      if (const auto label = successor_of(records.settings(), subject.name)) {
        screen.warn(fmt::format("{} reaches nobody, since that site is now called {}. Set it for that label",
                                setting_text(subject, value), *label));
      }
    }
    if (!any) screen.say("Nothing is set.");
    if (const std::string lost = LostSettings::read(disk_, state_, records, met_.all()).text(); !lost.empty())
      screen.warn(lost);
    return Exit::done;
  }

  void show(Screen& screen, const std::string& event, const trust::Subject& subject,
            const std::optional<trust::Value>& value) const {
    screen.result({{"event", event},
                   {"scope", std::string(name_of(subject.scope))},
                   {"name", subject.name.empty() ? JsonValue{} : JsonValue{subject.name}},
                   {"key", std::string(name_of(subject.knob))},
                   {"value", value ? JsonValue{value_text(subject.knob, *value)} : JsonValue{}}},
                  setting_text({subject.scope, spelling_of(subject), subject.knob}, value));
  }

  // Whether the running peer has saved them as its own.
  bool is_taken_up(const trust::Records& records) {
    const std::string path = records::trust_path(state_, records.fleet(), records::TrustFile::heard);
    for (const Time end = host::now() + kAwaitPeerFor; host::now() < end; std::this_thread::sleep_for(50ms)) {
      const Bytes heard = records::read_trust_file(disk_, path);
      if (const auto both = records.merged(heard); both && std::ranges::equal((*both)->bytes(), heard)) return true;
    }
    return false;
  }

  host::PosixFileSystem disk_;
  std::vector<Assignment> assignments_;
  std::vector<trust::Subject> targets_;
  trust::Acquaintances met_;
  std::set<std::string> machines_;                // the targets that are among those
  std::set<std::string> sites_;                   // the keys of those that some machine has
  std::map<std::string, std::string> spellings_;  // by a site's key
  std::string key_path_, fleet_path_, state_;
  bool dry_run_ = false, json_ = false;
};

}  // namespace

std::unique_ptr<Command> set_command() { return std::make_unique<Set>(); }

}  // namespace kestrel::cli
