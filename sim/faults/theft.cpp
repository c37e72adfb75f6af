#include "sim/faults/theft.hpp"

#include "core/crypto/aead.hpp"
#include "net/link/datagram.hpp"
#include "sim/engine/fleets.hpp"
#include "sim/engine/real_content.hpp"
#include "sim/engine/simulation.hpp"
#include "sim/faults/heedless.hpp"
#include "sim/faults/history.hpp"
#include "sim/faults/trust_keeping.hpp"
#include "sim/must.hpp"
#include "sim/null_cipher.hpp"
#include "swarm/cast/messages.hpp"

namespace kestrel::sim {
namespace {

// The hosts with a part to play. The branch is a second publisher. The sleeper is off throughout. The newcomer is
// enrolled at the end, and the accomplice is a new identity with the stolen laptop's fleet file.
enum Part : std::uint32_t { kOffice, kBranch, kStolen, kSecondStolen, kSleeper, kNewcomer, kAccomplice, kParts };
constexpr std::array kThieves{kStolen, kSecondStolen, kAccomplice};
// Since when the thieves ignore the records. The first may be a version's only holder, and call for a cast whose key it
// gives to nobody. The second has all that a member knew.
enum class Heedless : std::uint8_t { from_the_start, from_the_theft };
// How the thief revokes the sleeper, if it has the key. Machines can tell a bare entry from the operator's. One with a
// policy is what `kestrel revoke` signs, so the replacement repeats it, and the operator must admit the sleeper.
enum class Forgery : std::uint8_t { bare, with_policy };

constexpr std::size_t kSealHeaderBytes = link::kOverheadBytes - crypto::kTagBytes;
constexpr Duration kPatience = 15min;

Scenario draw_fleet(Random& random, bool on_channel) {
  Scenario scenario = flat_fleet(1, kParts + 1 + random.below(4), 4, 0.15, random.chance(0.5) ? 30 : 0);
  scenario.seed = random.next();
  scenario.payloads = true;
  if (on_channel || random.chance(0.3)) {
    scenario.multicast = Multicast::site;
    scenario.sites[0].link = {.queue_ms = 50, .medium_mbit = 4};
    scenario.bundle.bytes *= 4;
    for (HostSpec& host : scenario.hosts) host.link.delay_ms = 2;
  } else if (random.chance(0.3)) {
    scenario.multicast = Multicast::routed;
    scenario.hosts[kOffice].broadcast_mbit = 0.3;
  }
  return scenario;
}

class Theft final : Tap {
 public:
  Theft(std::uint64_t seed, const SeedOptions& options, SeedOutcome& outcome)
      : random_(Random::mix(seed)),
        fleet_(draw_fleet(random_, options.on_channel)),
        history_(options.history),
        outcome_(outcome) {
    for (Host& host : fleet_.hosts()) {
      host.config.link.cryptography = kNullCipher;
      host.taps.push_back(this);
    }
  }

  void run(bool key_is_stolen, Heedless heedless, Forgery forgery) {
    if (heedless == Heedless::from_the_start) change_programs();
    begin();
    if (random_.chance(0.5)) {  // so that the thief has a join key too
      revoke(kOffice, crypto::public_key(draw_secret()));
      fleet_.host(kAccomplice).config.papers.join = join_;
    }
    if (key_is_stolen) misuse_key(forgery);
    if (heedless == Heedless::from_the_theft) change_programs();
    upset();
    start(kAccomplice);
    if (key_is_stolen) replace_key(forgery);
    revoke(kOffice, ids_[kStolen]);
    shut_out_ = {kStolen, kAccomplice};
    publish(kOffice);
    upset();
    revoke(kBranch, ids_[kSecondStolen]);  // perhaps without having heard of the first
    upset();
    publish(kOffice);
    upset();
    end();
    outcome_.violations = history_.violations();
  }

 private:
  // ---- The checks ----

  bool on_notice(Time now, Host& host, store::Notice& notice) override {
    const auto* opened = std::get_if<store::Opened>(&notice);
    if (opened != nullptr && forbidden_[opened->head.id()].contains(host.index()))
      history_.violation(now, host, "it has got {}, though it is shut out", version_name(opened->head));
    return true;
  }

  // A thief's program would not obey the records, so it is kept from hearing that there are any.
  bool on_send(Time now, Host& host, const link::Address& to, Bytes& datagram) override {
    if (link::Kind{datagram[0]} != link::Kind::sealed) return true;
    const ByteView message = ByteView(datagram).subspan(kSealHeaderBytes, datagram.size() - link::kOverheadBytes);
    if (link::channel_of(message[0]) == link::Channel::cast) check_cast_key(now, host, to, message);
    return !programs_changed_ || link::channel_of(message[0]) != link::Channel::trust ||
           std::ranges::none_of(kThieves, [&](std::uint32_t thief) { return fleet_.network().address(thief) == to; });
  }

  void check_cast_key(Time now, const Host& host, const link::Address& to, ByteView message) {
    const auto notice = cast::parse_notice(message);
    const auto* invitation = notice ? std::get_if<cast::Invitation>(&*notice) : nullptr;
    if (invitation == nullptr || forbidden_[invitation->version].empty()) return;
    ++outcome_.struck["cast_keys"];
    for (const std::uint32_t thief : forbidden_[invitation->version]) {
      if (fleet_.network().address(thief) == to) history_.violation(now, host, "it gives a thief a cast's key");
    }
  }

  void on_event(Time now, Host& host, const node::Event& event) override { history_.record(now, host, event); }

  void await(const std::function<bool(Host&)>& holds, std::string_view what) {
    const auto fails = [&](Host& host) { return host.running() && !shut_out_.contains(host.index()) && !holds(host); };
    for (const Time limit = fleet_.now() + kPatience; fleet_.now() < limit; fleet_.run_for(500ms)) {
      if (std::ranges::none_of(fleet_.hosts(), fails)) return;
    }
    for (Host& host : fleet_.hosts()) {
      if (fails(host)) history_.violation(fleet_.now(), host, "it never gets {}", what);
    }
  }

  void await_version() {
    fleet_.run_for(10ms);
    await([](const Host& host) { return host.reached.completed != kNever; }, "the newest version");
  }

  void await_records() {
    await(
        [&](const Host& host) {
          return (programs_changed_ && std::ranges::count(kThieves, host.index()) > 0) ||
                 host.status().trust->summary() == records_of(kOffice)->summary();
        },
        "the same records as the office");
  }

  // ---- What the program around a peer does ----

  DiskStorage& storage(std::uint32_t host) { return dynamic_cast<DiskStorage&>(fleet_.host(host).storage()); }

  trust::SharedRecords records_of(std::uint32_t host) { return trust_of(fleet_.host(host)); }

  void start(std::uint32_t index) {
    Host& host = fleet_.host(index);
    if (host.running()) return;
    host.config.papers.records = records_of(index);
    host.reached.completed = kNever;
    host.start_at(fleet_.now());
  }

  // ---- The operator, and the thief with its key ----

  crypto::Secret draw_secret() { return crypto::sha256(as_bytes(std::to_string(random_.next()))); }

  void decide(std::uint32_t host, const trust::Decision& decision) {
    must(sign_decision(fleet_.now(), fleet_.host(host), decision, decision.charter ? recovery_ : keys_[host]));
    history_.record(fleet_.now(), fleet_.host(host), "decided");
  }

  // It lists each machine that this host's records admit. A stale host's may admit a thief.
  trust::Decision policy_of(std::uint32_t host) {
    const trust::SharedRecords known = records_of(host);
    trust::Decision policy{.join = crypto::public_key(join_ = draw_secret())};
    if (fleet_.host(kAccomplice).running() && host != kOffice) ids_[kAccomplice] = fleet_.host(kAccomplice).status().id;
    for (const auto& [index, id] : ids_) {
      const auto& join = fleet_.host(index).config.papers.join;
      const auto ticket = join ? std::optional(trust::Ticket::issue(known->fleet(), id, *join)) : std::nullopt;
      if (known->standing(id, ticket) == trust::Standing::admitted) policy.listed.push_back(id);
    }
    return policy;
  }

  void revoke(std::uint32_t host, const trust::Key& id) {
    trust::Decision decision = policy_of(host);
    decision.revoked = {id};
    decide(host, decision);
  }

  void misuse_key(Forgery forgery) {
    publish(kStolen, (std::uint64_t{1} << 53) - 1);
    await_version();
    // As if the thief had handed it in at the office.
    forgery == Forgery::bare ? decide(kOffice, {.revoked = {ids_[kSleeper]}}) : revoke(kOffice, ids_[kSleeper]);
  }

  void change_programs() {
    programs_changed_ = true;
    for (const std::uint32_t thief : kThieves) {
      fleet_.host(thief).config.link.cryptography = heedless_cipher();
      if (fleet_.host(thief).running()) fleet_.host(thief).kill(fleet_.now()), start(thief);
    }
  }

  void replace_key(Forgery forgery) {
    trust::Decision decision = policy_of(kOffice);
    if (forgery == Forgery::bare) decision.listed.push_back(ids_[kSleeper]);
    if (forgery == Forgery::with_policy) decision.revoked = records_of(kOffice)->revoked();
    decision.charter = charter_;
    decision.retired = Content::publisher();
    decision.publisher = crypto::public_key(keys_[kOffice] = draw_secret());
    decide(kOffice, decision);
    if (forgery == Forgery::with_policy) decide(kOffice, {.listed = {ids_[kSleeper]}});
  }

  void publish(std::uint32_t host, std::optional<std::uint64_t> number = std::nullopt) {
    auto& content = dynamic_cast<RealContent&>(fleet_.content());
    content.key = keys_[host];
    content.trust = records_of(host);
    storage(host).set_time(fleet_.now());
    const BundleSpec& spec = fleet_.scenario().bundle;
    const bundle::SignedHead head =
        must(content.publish(storage(host), RealContent::kName, make_tree(spec, random_), number));
    forbidden_[head.id()] = shut_out_;
    for (Host& each : fleet_.hosts()) each.expect({head, spec.bytes});
    history_.record(fleet_.now(), fleet_.host(host), "published", version_fields(head));
  }

  // ---- The story ----

  void begin() {
    keep_saving_trust(fleet_);
    publish(kOffice);
    decide(kOffice, {.charter = charter_, .publisher = crypto::public_key(keys_[kBranch])});
    for (const Host& host : fleet_.hosts()) {
      if (host.index() != kNewcomer && host.index() != kAccomplice) start(host.index());
    }
    await_version();
    await_records();
    fleet_.run_for(kTrustSavedEvery);
    for (Host& host : fleet_.hosts()) {
      if (host.running()) ids_[host.index()] = host.status().id, host.storage().remember();
    }
    fleet_.host(kSleeper).kill(fleet_.now());
    if (random_.chance(0.2)) fleet_.run_for(30s);  // most connections are then dormant
  }

  void upset() {
    for (std::uint64_t left = 1 + random_.below(4); left > 0; --left) {
      random_.chance(0.3) ? split() : strike(fleet_.host(random_.below(fleet_.hosts().size())));
      fleet_.run_for(from_seconds(0.02 * std::pow(300, random_.uniform())));
    }
  }

  void split() {
    ++outcome_.struck["partition"];
    fleet_.network().reaches = [sides = random_.chance(0.7) ? random_.next() : 0](std::uint32_t from,
                                                                                  std::uint32_t to) {
      return (sides >> from & 1) == (sides >> to & 1);
    };
  }

  void strike(Host& host) {
    const std::uint32_t index = host.index();
    if (!host.running()) return;
    constexpr std::array kFaults{"kill", "power_cut", "rollback", "lost_records"};
    // A publisher's disk may have the only copy of a decision.
    const std::string fault = kFaults.at(random_.below(index < kParts ? 2 : kFaults.size()));
    ++outcome_.struck[fault];
    history_.record(fleet_.now(), host, "fault", {{"kind", fault}});
    host.kill(fleet_.now(), fault == "power_cut");
    if (fault == "rollback") host.storage().roll_back();
    if (fault == "lost_records") must(save_heard(host, trust::Records(Content::publisher())));
    fleet_.at(fleet_.now() + from_seconds(2 * random_.uniform()), [this, index] { start(index); });
  }

  // The operator revokes once more, since two policies that know nothing of each other leave no join key.
  void end() {
    const Time calm_at = fleet_.now();
    fleet_.network().reaches = {};
    fleet_.run_for(3s);
    shut_out_.insert(kSecondStolen);
    await_records();
    if (!records_of(kOffice)->join()) ++outcome_.struck["rival_policies"];
    revoke(kOffice, ids_[kStolen]);
    fleet_.host(kNewcomer).config.papers.join = join_;
    publish(kOffice);
    start(kSleeper);
    start(kNewcomer);
    await_version();
    outcome_.calm_s = to_seconds(fleet_.now() - calm_at);
    check_view();
  }

  void check_view() {
    Host& office = fleet_.host(kOffice);
    const std::size_t members = fleet_.hosts().size() - shut_out_.size();
    await(
        [&](const Host& host) {
          return host.index() != kOffice ||
                 (office.watch(fleet_.now()), office.view().settled && office.view().rows.size() >= members);
        },
        "a view of all members");
    if (office.view().rows.size() > members) history_.violation(fleet_.now(), office, "its view counts a thief");
  }

  Random random_;
  Simulation fleet_;
  History history_;
  SeedOutcome& outcome_;
  bool programs_changed_ = false;
  crypto::Secret recovery_ = draw_secret(), join_{};
  crypto::Signature charter_ = trust::sign_charter(Content::publisher_key(), crypto::public_key(recovery_));
  std::map<std::uint32_t, crypto::Secret> keys_{
      {kOffice, Content::publisher_key()}, {kBranch, draw_secret()}, {kStolen, Content::publisher_key()}};
  std::map<std::uint32_t, trust::Key> ids_;  // that the publishers have met
  std::set<std::uint32_t> shut_out_;         // as far as the office knows
  std::map<bundle::VersionId, std::set<std::uint32_t>> forbidden_;
};

}  // namespace

bool run_theft(std::uint64_t seed, const SeedOptions& options, SeedOutcome& outcome) {
  const bool key_is_stolen = std::ranges::count(options.only, "stolen_key") > 0;
  if (!key_is_stolen && std::ranges::count(options.only, "revocation") == 0) return false;
  ++outcome.struck[key_is_stolen ? "stolen_key" : "revocation"];
  for (const Heedless heedless : {Heedless::from_the_start, Heedless::from_the_theft}) {
    if (outcome.violations.empty()) Theft(seed, options, outcome).run(key_is_stolen, heedless, Forgery::bare);
  }
  if (key_is_stolen && outcome.violations.empty())
    Theft(seed, options, outcome).run(true, Heedless::from_the_theft, Forgery::with_policy);
  return true;
}

}  // namespace kestrel::sim
