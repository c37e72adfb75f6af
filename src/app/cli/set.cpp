#include <fmt/format.h>

#include <thread>

#include "app/cli/commands.hpp"
#include "app/cli/fleet_file.hpp"
#include "app/cli/knobs.hpp"
#include "app/cli/own_decisions.hpp"
#include "app/cli/papers.hpp"
#include "app/cli/places.hpp"
#include "app/cli/screen.hpp"
#include "app/cli/trust_service.hpp"
#include "app/host/clock.hpp"
#include "app/host/posix_file_system.hpp"
#include "bundle/names.hpp"
#include "core/disk/files.hpp"
#include "fleet/verdict/sites.hpp"
#include "store/records/passed.hpp"
#include "store/records/state_folder.hpp"
#include "store/records/trust_files.hpp"

namespace kestrel::cli {
namespace {

using trust::Knob;
using trust::Scope;

constexpr std::array kScopes{"fleet", "site", "machine", "bundle"};
constexpr Duration kAwaitPeerFor = 10s;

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
      options.add(kScopes.at(static_cast<std::size_t>(scope)), type, help, take).repeats = true;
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
    const trust::SharedRecords known = read_papers(fleet, state_).records;
    Screen screen(json_);
    note_sites(fleet, known->settings());
    if (assignments_.empty()) return list(screen, known->settings());

    // The date orders it after settings that this machine has not heard of.
    const trust::Decision decision{.serial = host::calendar_ms(), .settings = KESTREL_TRY(gather())};
    if (key_path_.empty()) key_path_ = disk::join(disk::parent_of(fleet_path_), "publisher.key");
    const crypto::Secret key = KESTREL_TRY(read_publisher_key(key_path_, *known));
    const trust::SharedRecords next = KESTREL_TRY(known->after(decision, key));
    if (!dry_run_) {
      KESTREL_TRY(enter_state(disk_, state_));
      KESTREL_TRY(record_decision(disk_, state_, next, decision));
    }
    for (const auto& [subject, value] : decision.settings) show(screen, dry_run_ ? "dry_run" : "set", subject, value);
    warn_of_strangers(screen, fleet);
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
    const trust::Acquaintances met = read_acquaintances(state_, fleet);
    const std::set<std::string> bundles = records::read_standing_heads(disk_, state_, fleet.publisher).names();
    for (const trust::Subject& target : targets_) {
      const auto is_meant = [&](const trust::Acquaintance& it) {
        return bundle::Choice(verdict::key_of(it.name), it.id, {}).is_called(target.name);
      };
      if (target.scope == Scope::machine ? std::ranges::none_of(met.all(), is_meant)
                                         : !(target.scope == Scope::site ? sites_ : bundles).contains(target.name)) {
        screen.warn(
            fmt::format("this machine has no record of {}. Check its spelling", bundle::shown(spelling_of(target))));
      }
    }
  }

  Exit list(Screen& screen, const trust::Settings& settings) const {
    bool any = false;
    for (const auto& setting : settings) {
      const trust::Subject whom{setting.first.scope, setting.first.name};
      if (!setting.second || (!targets_.empty() && std::ranges::count(targets_, whom) == 0)) continue;
      show(screen, "setting", setting.first, setting.second);
      any = true;
    }
    if (!any) screen.say("Nothing is set.");
    return Exit::done;
  }

  void show(Screen& screen, const std::string& event, const trust::Subject& subject,
            const std::optional<trust::Value>& value) const {
    const auto place = static_cast<std::size_t>(subject.scope);
    const std::string scope = place < kScopes.size() ? kScopes.at(place) : "unknown", key(name_of(subject.knob));
    const std::string text = value ? value_text(subject.knob, *value) : "";
    screen.result({{"event", event},
                   {"scope", scope},
                   {"name", subject.name.empty() ? JsonValue{} : JsonValue{subject.name}},
                   {"key", key},
                   {"value", value ? JsonValue{text} : JsonValue{}}},
                  fmt::format("{}{}{}: {}{}", scope, subject.name.empty() ? "" : " ", spelling_of(subject), key,
                              value ? "=" + text : " is cleared"));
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
  std::set<std::string> sites_;                   // the keys of those that some machine has
  std::map<std::string, std::string> spellings_;  // by a site's key
  std::string key_path_, fleet_path_, state_;
  bool dry_run_ = false, json_ = false;
};

}  // namespace

std::unique_ptr<Command> set_command() { return std::make_unique<Set>(); }

}  // namespace kestrel::cli
