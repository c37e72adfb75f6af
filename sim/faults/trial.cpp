#include "sim/faults/trial.hpp"

#include "core/code/decoder.hpp"
#include "core/code/encoder.hpp"
#include "core/disk/files.hpp"
#include "sim/faults/store_probe.hpp"
#include "sim/must.hpp"
#include "sim/null_cipher.hpp"

namespace kestrel::sim {

namespace {

Scenario with_payloads(Scenario scenario) {
  scenario.payloads = true;
  return scenario;
}

// Mixes of a blob that span it, with none to spare.
std::vector<code::Packet> spanning_mixes(const code::Geometry& geometry, ByteView blob, Random& random) {
  const auto layout = code::Layout::of(geometry, blob.size());
  code::Decoder decoder(layout, true);
  std::vector<code::Packet> mixes;
  while (!decoder.full()) {
    const auto group = static_cast<std::uint32_t>(random.below(layout->groups()));
    code::Packet mix{group, Bytes(layout->members(group).size()), Bytes(geometry.symbol_bytes)};
    code::coefficients_from_seed(random.next(), mix.coefficients);
    code::encode(*layout, blob, group, mix.coefficients, mix.payload);
    if (decoder.add(mix.view())) mixes.push_back(std::move(mix));
  }
  return mixes;
}

}  // namespace

Trial::Trial(Scenario scenario, std::ostream* history_out)
    : fleet(with_payloads(std::move(scenario))),
      content(dynamic_cast<RealContent&>(fleet.content())),
      history(history_out),
      record{history, content},
      random_(Random::mix(fleet.scenario().seed + 3)) {
  for (Host& host : fleet.hosts()) {
    checkers_.emplace_back(record, host, random_.next());
    host.taps.push_back(&casts_);
    storage(host.index()).config.publish_poll = 1s;
    if (host.spec().role == Role::source || host.spec().role == Role::peer) honest_.push_back(host.index());
  }
}

const Liar& Trial::make_liar(std::uint32_t host, Lie lie) {
  for (Host& each : fleet.hosts()) each.config.link.cryptography = kNullCipher;
  std::erase(honest_, host);
  return liars_.emplace_back(record, fleet.host(host), lie);
}

void Trial::forge_casts(std::uint32_t host, double share, bool only_recoded) {
  casts_.only_recoded = only_recoded;
  make_liar(host, Lie::wrong_mixes);
  casts_.forged_share = share;
}

void Trial::begin() {
  if (!fleet.prime()) history.violation(fleet.now(), fleet.host(0), "the first version never arrived");
  for (Liar& liar : liars_) liar.take_over(fleet.now());
}

void Trial::begin_with_no_holder(double overlap) {
  fleet.publish();
  deal(content.newest(RealContent::kName), overlap);
  honest_ = fleet.scenario().hosts_with(Role::peer);
  for (const std::uint32_t peer : honest_) {
    fleet.host(peer).set_contacts({fleet.network().address(honest_[peer == honest_[0] ? 1 : 0])});
    fleet.host(peer).start_at(fleet.now());
  }
}

void Trial::deal(const RealContent::Truth& truth, double overlap) {
  std::deque<StoreProbe> probes;
  for (const std::uint32_t peer : fleet.scenario().hosts_with(Role::peer)) {
    StoreProbe& probe = probes.emplace_back(storage(peer), fleet.now(), crypto::sha256(as_bytes(std::to_string(peer))));
    probe.submit(store::Adopt{truth.head});
    probe.settle();
    probe.supply_pages(truth);
  }
  for (std::uint32_t segment = 0; segment < truth.blobs.size(); ++segment) {
    const std::vector<code::Packet> mixes = spanning_mixes(truth.head->geometry, *truth.blobs[segment], random_);
    const std::size_t first = random_.below(probes.size());
    const std::size_t sharers = 2 + random_.below(probes.size() - 1);
    std::vector<std::vector<code::Packet>> hands(sharers);
    for (std::size_t i = 0; i < mixes.size(); ++i) {
      // The first two hands each get a packet that no other does.
      const std::size_t hand = i < 2 ? i : random_.below(sharers);
      hands[hand].push_back(mixes[i]);
      if (i >= 2 && random_.chance(overlap)) hands[(hand + 1) % sharers].push_back(mixes[i]);
    }
    for (std::size_t hand = 0; hand < sharers; ++hand) {
      if (hands[hand].empty()) continue;
      probes[(first + hand) % probes.size()].submit(store::SavePackets{truth.head.id(), segment, hands[hand]});
    }
  }
  for (StoreProbe& probe : probes) probe.settle(5s);
}

std::optional<bundle::SignedHead> Trial::publish(std::uint32_t host, const std::string& name, FileTree tree,
                                                 std::optional<std::uint64_t> number) {
  storage(host).set_time(fleet.now());
  const Result<bundle::SignedHead> head = content.publish(storage(host), name, std::move(tree), number);
  if (!head) {
    history.record(fleet.now(), fleet.host(host), "publish_refused", {{"reason", head.error().message}});
    return std::nullopt;
  }
  history.record(fleet.now(), fleet.host(host), "published", version_fields(*head));
  return *head;
}

std::set<std::string> Trial::names() const {
  std::set<std::string> names;
  for (const auto& [id, truth] : content.truths()) names.insert(truth.head->name);
  return names;
}

void Trial::keep_deleting_withdrawn_seeds() {
  const bool are_withdrawn = std::ranges::any_of(content.truths(), [](const auto& entry) {
    return entry.second.head->name == RealContent::kName && entry.second.head->withdrawn;
  });
  for (const std::uint32_t index : honest_) {
    // A peer that has lost its records cannot tell which bundle a withdrawn seed is of.
    const bool may_mistake = are_withdrawn && checker(index).records_harmed();
    const auto is_held_up = [&](const node::BundleStatus& it) {
      return (it.head->name == RealContent::kName || may_mistake) && it.head->withdrawn &&
             it.phase == census::Phase::blocked;
    };
    Host& host = fleet.host(index);
    MemoryDisk& disk = storage(index).disk;
    if (!disk.outside().stat(RealContent::kSeedPath) || !host.running() ||
        std::ranges::none_of(host.status().bundles, is_held_up))
      continue;
    check_untouched(index);
    history.record(fleet.now(), host, "seed_deleted");
    storage(index).config.seed_from.clear();  // `kestrel run` drops a missing seed at its next start
    std::ignore = disk::remove_tree(disk.outside(), RealContent::kSeedPath);
    std::ignore = disk.outside().sync_all("/");
  }
  fleet.at(fleet.now() + 10s, [this] { keep_deleting_withdrawn_seeds(); });
}

bool Trial::settle(Duration limit) {
  keep_deleting_withdrawn_seeds();
  std::vector<std::pair<std::uint32_t, const bundle::SignedHead*>> owed;
  for (const std::string& name : names()) {
    for (const std::uint32_t host : honest_) {
      if (!excused_.contains(host) && !fleet.host(host).gone()) owed.emplace_back(host, &content.newest(name).head);
    }
  }
  const auto paid = [&](const auto& debt) { return checkers_[debt.first].complete(debt.second->id()); };
  fleet.run_until(fleet.now() + limit,
                  [&] { return !history.violations().empty() || std::ranges::all_of(owed, paid); });
  if (!history.violations().empty()) return false;

  for (const auto& debt : owed) {
    const auto [host, head] = debt;
    if (paid(debt)) {
      checkers_[host].check_files(fleet.now(), head->id());
    } else {
      history.violation(fleet.now(), fleet.host(host), "promise 4: it never finishes {}", version_name(*head));
    }
  }
  check_end();
  return history.violations().empty();
}

void Trial::check_end() {
  for (const std::uint32_t host : honest_) {
    checkers_[host].check_no_failed_segments(fleet.now());
    check_untouched(host);
  }
}

// A peer writes in its state and output folders alone.
void Trial::check_untouched(std::uint32_t host) {
  MemoryDisk& disk = storage(host).disk;
  for (const disk::Entry& entry : must(disk.outside().list("/"))) {
    if (std::set<std::string>{"state", "out", "source", "seed"}.contains(entry.name)) continue;
    history.violation(fleet.now(), fleet.host(host), "it made /{}", entry.name);
  }
  if (excused_.contains(host)) return;
  for (const auto& [id, truth] : content.truths()) {
    const FileTree found = read_tree(disk, truth.path);
    if (found.empty() || found == truth.tree) continue;
    history.violation(fleet.now(), fleet.host(host), "it changed the published {}", truth.path);
  }
  const FileTree seed = read_tree(disk, RealContent::kSeedPath);
  if (!seed.empty() && seed != content.first()) history.violation(fleet.now(), fleet.host(host), "it changed its seed");
}

}  // namespace kestrel::sim
