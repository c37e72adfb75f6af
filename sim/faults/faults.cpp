#include "sim/faults/faults.hpp"

#include <cmath>
#include <utility>

#include "core/disk/files.hpp"
#include "sim/must.hpp"

namespace kestrel::sim {

namespace {
constexpr Duration kShortRun = 10s;
constexpr int kShortRunsWithBoots = 6;
}  // namespace

std::span<const Faults::Kind> Faults::kinds() {
  static constexpr auto kKinds = std::to_array<Kind>({
      {"kill", false, &Faults::kill},
      {"kill_in_call", false, &Faults::kill_in_call},
      {"power_cut", false, &Faults::power_cut},
      {"power_cut_in_call", false, &Faults::power_cut_in_call},
      {"fleet_power_cut", false, &Faults::fleet_power_cut},
      {"failed_writes", false, &Faults::failed_writes},
      {"failed_reads", true, &Faults::failed_reads},
      {"lying_disk", true, &Faults::lying_disk},
      {"full_disk", false, &Faults::full_disk},
      {"rollback", true, &Faults::rollback},
      {"wipe", true, &Faults::wipe},
      {"rot", true, &Faults::rot},
      {"live_edit", true, &Faults::live_edit},
      {"program_writes", true, &Faults::program_writes},
      {"source_edit", true, &Faults::source_edit},
      {"pause", false, &Faults::pause},
      {"long_sleep", false, &Faults::long_sleep},
      {"clock_jump", false, &Faults::clock_jump},
      {"clock_drift", false, &Faults::clock_drift},
      {"cut", false, &Faults::cut},
      {"partition", false, &Faults::partition},
      {"readdress", true, &Faults::readdress},
      {"nat_forgets", false, &Faults::nat_forgets},
      {"nat_rebinds", false, &Faults::nat_rebinds},
      {"mischief", false, &Faults::mischief},
      {"lose_contacts", true, &Faults::lose_contacts},
      {"stranger", false, &Faults::stranger},
      {"publish", true, &Faults::publish},
      {"quick_versions", true, &Faults::quick_versions},
      {"orphan_head", true, &Faults::orphan_head},
      {"withdraw", true, &Faults::withdraw},
      {"publisher_power_cut", true, &Faults::publisher_power_cut},
      {"twin_heads", true, &Faults::twin_heads},
      {"publisher_amnesia", true, &Faults::publisher_amnesia},
      {"other_name", true, &Faults::other_name},
      {"clean_stop", true, &Faults::clean_stop, true},
      {"short_runs", true, &Faults::short_runs, true},
  });
  return kKinds;
}

Faults::Faults(Trial& trial, std::uint64_t seed)
    : trial_(trial),
      fleet_(trial.fleet),
      random_(seed),
      programs_(trial, Random::mix(seed)),
      sources_(fleet_.scenario().hosts_with(Role::source)) {}

void Faults::strike(const Kind& kind) {
  strike(kind, fleet_.host(trial_.honest()[random_.below(trial_.honest().size())]));
}

void Faults::strike(const Kind& kind, Host& host) {
  trial_.history.record(now(), host, "fault", {{"kind", kind.name}});
  trial_.storage(host.index()).set_time(now());
  (this->*kind.strike)(host);
}

void Faults::end_all() {
  trial_.history.record(now(), fleet_.host(0), "calm");
  calm_ = true;
  programs_.calm();
  for (std::function<void()>& undo : undos_) {
    if (undo) std::exchange(undo, {})();
  }
  for (const std::uint32_t index : trial_.honest()) {
    Host& host = fleet_.host(index);
    disk(host).restart();
    host.pause_until(now());
    if (!host.running() || to_restart_.contains(index)) restart(host, 0s);
  }
  if (contacts_moved_) fleet_.refresh_contacts();
}

void Faults::calm() {
  end_all();
  if (!publisher_harmed_) return;
  for (const std::string& name : trial_.names()) {
    const bundle::VersionId before = trial_.content.newest(name).head.id();
    const auto next_number = [&] {
      std::uint64_t highest = 0;
      for (const auto& [id, truth] : trial_.content.truths())
        highest = std::max(highest, truth.head->name == name ? truth.head->number : 0);
      return highest + 1;
    };
    const auto head = publish_changed(sources_.front(), name, next_number());
    // As the manual says, for a publisher that has lost the record of a withdrawal.
    if (head && (*head)->last_withdrawal < trial_.content.newest(name).head->last_withdrawal &&
        trial_.publish(sources_.front(), name, {}, next_number()))
      publish_changed(sources_.front(), name, {});
    if (const auto& newest = trial_.content.newest(name).head; newest.id() == before || newest->withdrawn) {
      trial_.history.violation(now(), fleet_.host(sources_.front()), "it cannot publish {} any more", name);
    }
  }
}

Duration Faults::draw_time(Duration most) {
  return from_seconds(0.01 * std::pow(to_seconds(most) / 0.01, std::sqrt(random_.uniform())));
}

void Faults::restart(Host& host, Duration after, bool power_cut) {
  host.kill(now(), power_cut);
  host.start_at(now() + after);
}

void Faults::for_a_while(std::function<void()> undo) {
  std::function<void()>& kept = undos_.emplace_back(std::move(undo));
  fleet_.at(now() + draw_time(), [&kept] {
    if (kept) std::exchange(kept, {})();
  });
}

// ---- Machines and disks ----

void Faults::kill(Host& host) { restart(host, draw_time()); }

void Faults::kill_in_call(Host& host) { disk(host).kill_after(random_.below(40)); }

void Faults::slow_down_reading(Host& host, Duration for_the_bundle) {
  trial_.storage(host.index()).read_back_s_per_byte = to_seconds(for_the_bundle) / fleet_.scenario().bundle.bytes;
}

void Faults::close_store(Host& host, std::function<void()> then) {
  host.pause_until(now());
  trial_.storage(host.index()).close(now());
  fleet_.at(now() + 50ms, std::move(then));
}

void Faults::clean_stop(Host& host) {
  slow_down_reading(host, draw_time());
  close_store(host, [this, &host] {
    restart(host, draw_time(2s), random_.chance(0.5));
    trial_.storage(host.index()).set_time(now());
    if (!calm_ && random_.chance(0.3)) live_edit(host);
  });
}

// No calm ends these. No reading outlasts a boot, so after the first runs only the peer stops, and the machine stays
// on. On other disks nothing shows that a file has stayed as it was.
void Faults::short_runs(Host& host) {
  const MemoryDisk::Options& options = disk(host).options();
  if (options.clock_tick >= 1s || !options.leases || std::ranges::count(sources_, host.index()) > 0) return;
  if (!on_briefly_.emplace(host.index(), 0).second) return;
  slow_down_reading(host, 3 * kShortRun);
  restart(host, 0s);
  fleet_.at(now() + kShortRun, [this, &host] { end_short_run(host); });
}

void Faults::end_short_run(Host& host) {
  if (has_finished(host)) {
    on_briefly_.erase(host.index());
    return slow_down_reading(host, 0s);
  }
  close_store(host, [this, &host] {
    restart(host, 0s, ++on_briefly_[host.index()] <= kShortRunsWithBoots);
    fleet_.at(now() + kShortRun, [this, &host] { end_short_run(host); });
  });
}

void Faults::power_cut(Host& host) { restart(host, draw_time(), true); }

void Faults::power_cut_in_call(Host& host) {
  if (random_.chance(0.3)) restart(host, 0s, random_.chance(0.5));  // so that the cut falls in the recovery
  disk(host).cut_power_after(random_.below(random_.chance(0.5) ? 12 : 120));
}

void Faults::fleet_power_cut(Host& /*host*/) {
  for (const std::uint32_t each : trial_.honest()) restart(fleet_.host(each), draw_time(3s), true);
}

void Faults::failed_writes(Host& host) {
  if (random_.chance(0.3)) return disk(host).fail_after(random_.below(40));
  MemoryDisk::Options& options = disk(host).options();
  (random_.chance(0.5) ? options.write_failure : options.sync_failure) = random_.chance(0.2) ? 1 : 0.2;
  for_a_while([&options] { options.write_failure = options.sync_failure = 0; });
}

void Faults::failed_reads(Host& host) {
  trial_.checker(host.index()).excuse_discards();
  MemoryDisk::Options& options = disk(host).options();
  options.read_failure = random_.chance(0.2) ? 1 : 0.1;
  for_a_while([&options] { options.read_failure = 0; });
}

void Faults::lying_disk(Host& host) {
  trial_.checker(host.index()).excuse_discards();
  MemoryDisk::Options& options = disk(host).options();
  options.lies_beneath = "/out";
  options.lying_write = random_.chance(0.2) ? 1 : 0.1;
  for_a_while([&options] { options.lying_write = 0; });
}

void Faults::full_disk(Host& host) {
  std::uint64_t& capacity = disk(host).options().capacity_bytes;
  capacity = disk(host).snapshot().used_bytes() + random_.below(fleet_.scenario().bundle.bytes / 4);
  trial_.checker(host.index()).look_at_room(now());
  for_a_while([&capacity] { capacity = MemoryDisk::Options{}.capacity_bytes; });
}

void Faults::rollback(Host& host) {
  for_a_while([this, &host, image = disk(host).snapshot()] {
    restart(host, draw_time(2s));
    disk(host).restore(image);
    programs_.excuse(host.index());
    note_harm(host, "/state");
    trial_.history.record(now(), host, "restored");
  });
}

void Faults::wipe(Host& host) {
  restart(host, draw_time(2s));
  const std::uint64_t parts = 1 + random_.below(3);
  for (const auto& [bit, folder] : {std::pair{1, "/state"}, std::pair{2, "/out"}}) {
    if ((parts & bit) == 0) continue;
    must(disk::remove_tree(disk(host).outside(), folder));
    note_harm(host, folder);
  }
}

// Decay beneath a running peer, after its check of those bytes, cannot be noticed until it reads them again.
void Faults::rot(Host& host) {
  restart(host, draw_time(2s), random_.chance(0.5));
  for (std::uint64_t flips = 1 + random_.below(random_.chance(0.5) ? 2 : 30); flips > 0; --flips) {
    const std::optional<std::string> path = draw_file(host, {random_.chance(0.5) ? "/state" : "/out"});
    if (!path) continue;
    disk(host).flip(*path, random_.below(disk(host).outside().stat(*path)->size));
    note_harm(host, *path);
  }
}

void Faults::live_edit(Host& host) {
  const std::optional<std::string> path = draw_file(host, {"/out"});
  if (!path) return;
  note_harm(host, *path);
  const auto is_it = [&](const std::string& name) { return disk(host).outside().resolve(name) == *path; };
  if (std::ranges::any_of(installed_files(disk(host)), is_it)) to_restart_.insert(host.index());
  const std::uint64_t size = disk(host).outside().stat(*path)->size;
  if (random_.chance(0.15)) return must(disk(host).outside().remove(*path));
  if (random_.chance(0.15)) return must(must(disk(host).outside().open(*path, disk::Access::write))->resize(size / 2));
  disk(host).edit(*path, random_.below(size + 1), as_bytes("edited"), random_.chance(0.3));
}

// On several hosts, since some may have installed nothing yet, and often just before an update.
void Faults::program_writes(Host& host) {
  for (const std::uint32_t each : trial_.honest()) {
    if (!random_.chance(0.4) || !programs_.start(each)) continue;
    trial_.checker(each).excuse_discards();
    to_restart_.insert(each);
  }
  if (random_.chance(0.5)) publish(host);
}

void Faults::source_edit(Host& /*host*/) {
  Host& source = fleet_.host(sources_[random_.below(sources_.size())]);
  const std::optional<std::string> path = draw_file(source, {"/source", RealContent::kSeedPath});
  if (!path) return;
  disk(source).edit(*path, random_.below(disk(source).outside().stat(*path)->size), as_bytes("edited"));
  note_harm(source, *path);
  trial_.excuse_from_finishing(source.index());
}

std::optional<std::string> Faults::draw_file(Host& host, std::initializer_list<const char*> folders) {
  std::vector<std::string> paths;
  for (const char* folder : folders) std::ranges::copy(disk(host).files(folder), std::back_inserter(paths));
  std::erase_if(paths, [&](const std::string& path) { return disk(host).outside().stat(path)->size == 0; });
  if (paths.empty()) return std::nullopt;
  return paths[random_.below(paths.size())];
}

void Faults::note_harm(Host& host, const std::string& path) {
  trial_.history.record(now(), host, "harm", {{"path", path}});
  Checker& checker = trial_.checker(host.index());
  path.starts_with("/state") ? checker.forget_reports() : checker.excuse_discards();
  if (path.starts_with("/out")) programs_.excuse(host.index());
  publisher_harmed_ = publisher_harmed_ || host.spec().role == Role::source;
}

// ---- Time and the network ----

void Faults::pause(Host& host) { host.pause_until(now() + draw_time(2min)); }

// Its clock says that hours have passed, and the others have waited long enough to give it up.
void Faults::long_sleep(Host& host) {
  host.pause_until(now() + 100s);
  host.jump_clock(1h + draw_time(50h));
}

void Faults::clock_jump(Host& host) { host.jump_clock(draw_time(10h)); }

// For good, from a sound crystal's 10 ppm to the 10% at which a time daemon may slew a clock.
void Faults::clock_drift(Host& host) {
  const double ppm = 10 * std::pow(1e4, random_.uniform());
  host.set_clock_ppm(now(), random_.chance(0.5) ? ppm : -ppm);
}

void Faults::cut(Host& host) {
  int& cuts = fleet_.network().access(host.index()).mischief.cuts;
  ++cuts;
  for_a_while([&cuts] { --cuts; });
}

void Faults::partition(Host& /*host*/) {
  fleet_.network().reaches = [sides = random_.next(), one_way = random_.chance(0.5)](auto from, auto to) {
    const auto side = [&](std::uint32_t host) { return sides >> (host % 64) & 1; };
    return one_way ? side(from) <= side(to) : side(from) == side(to);
  };
  for_a_while([this] { fleet_.network().reaches = {}; });
}

void Faults::readdress(Host& host) {
  fleet_.network().addresses().readdress(host.index());
  contacts_moved_ = contacts_moved_ || host.spec().role == Role::source;
}

// As when the router restarts: all who are behind it lose their ports.
void Faults::nat_forgets(Host& /*host*/) {
  if (const auto host = draw_host_behind_nat()) fleet_.network().addresses().forget_all(*host);
}

void Faults::nat_rebinds(Host& /*host*/) {
  if (const auto host = draw_host_behind_nat()) fleet_.network().addresses().rebind(*host);
}

std::optional<std::uint32_t> Faults::draw_host_behind_nat() {
  std::vector<std::uint32_t> hosts = trial_.honest();
  std::erase_if(hosts, [&](std::uint32_t host) { return !fleet_.network().addresses().is_behind_nat(host); });
  if (hosts.empty()) return std::nullopt;
  return hosts[random_.below(hosts.size())];
}

void Faults::mischief(Host& /*host*/) {
  const auto chance = [&] { return random_.chance(0.6) ? 0.3 * random_.uniform() : 0; };
  for (const std::uint32_t each : trial_.honest()) {
    Mischief& mischief = fleet_.network().access(each).mischief;
    mischief = {mischief.cuts, chance(), chance(), chance(), chance()};
    for_a_while([&mischief] { mischief = {mischief.cuts}; });
  }
}

void Faults::lose_contacts(Host& /*host*/) {
  for (const std::uint32_t source : sources_) restart(fleet_.host(source), 1h);
}

// A peer of another fleet dials the host, and noise comes from its address too.
void Faults::stranger(Host& host) {
  for (const std::uint32_t index : fleet_.scenario().hosts_with(Role::bystander)) {
    Host& stranger = fleet_.host(index);
    const link::Address target = fleet_.network().address(host.index());
    trial_.record.strangers.insert(fleet_.network().address(index));
    stranger.taps.clear();
    stranger.config.link.fleet_secret = {};
    stranger.set_contacts({target});
    stranger.start_at(now());
    for (int i = 0; i < 200; ++i) {
      auto noise = std::make_unique<Datagram>(Datagram{.bytes = Bytes(random_.below(link::kDatagramBytesMax + 40))});
      for (std::uint8_t& byte : noise->bytes) byte = random_.next();
      if (!noise->bytes.empty() && i % 2 == 0) noise->bytes[0] %= 8;  // a kind that a peer knows
      noise->wire_bytes = 1;                                          // so that they all fit the queues
      fleet_.network().send(now(), index, target, std::move(noise));
    }
  }
}

// ---- Versions ----

std::optional<bundle::SignedHead> Faults::publish_changed(std::uint32_t host, const std::string& name,
                                                          std::optional<std::uint64_t> number) {
  FileTree tree = trial_.content.newest(name).tree;
  if (tree.empty()) tree = trial_.content.first();  // it has been withdrawn
  change_tree(tree, 1 + random_.below(fleet_.scenario().bundle.bytes / (random_.chance(0.5) ? 3 : 30) + 1), random_);
  return trial_.publish(host, name, std::move(tree), number);
}

void Faults::publish(Host& /*host*/) { publish_changed(sources_.front(), RealContent::kName, {}); }

void Faults::quick_versions(Host& host) {
  const Duration period = draw_time(3s);
  for (int left = 2 + static_cast<int>(random_.below(4)); left >= 0; --left) {
    fleet_.at(now() + left * period, [this, &host] {
      if (!calm_) publish(host);
    });
  }
}

// The head gets out, and little else.
void Faults::orphan_head(Host& host) {
  publish(host);
  fleet_.at(now() + 1s + draw_time(1s), [this] {
    if (!calm_) restart(fleet_.host(sources_.front()), 1h);
  });
}

void Faults::withdraw(Host& /*host*/) { trial_.publish(sources_.front(), RealContent::kName, {}); }

// No other machine has a byte of the new version yet.
void Faults::publisher_power_cut(Host& /*host*/) {
  Host& publisher = fleet_.host(sources_.front());
  const std::optional<bundle::SignedHead> head = publish_changed(publisher.index(), RealContent::kName, {});
  restart(publisher, draw_time(), true);
  if (!head) return;
  const RealContent::Truth& truth = trial_.content.truths().at(head->id());
  const std::string loss = first_difference(truth.tree, read_tree(disk(publisher), truth.path));
  if (!loss.empty()) trial_.history.violation(now(), publisher, "a power cut undid what it published: {}", loss);
}

void Faults::twin_heads(Host& /*host*/) {
  const std::uint64_t number = trial_.content.newest(RealContent::kName).head->number + 1;
  for (const std::uint32_t host : {sources_.front(), sources_.back()})
    publish_changed(host, RealContent::kName, number);
}

// It publishes with a number that the fleet may have passed long ago.
void Faults::publisher_amnesia(Host& /*host*/) {
  Host& publisher = fleet_.host(sources_.front());
  restart(publisher, draw_time(2s));
  must(disk::remove_tree(disk(publisher).outside(), "/state"));
  note_harm(publisher, "/state");
  publish_changed(publisher.index(), RealContent::kName, {});
}

void Faults::other_name(Host& /*host*/) {
  const BundleSpec spec{.bytes = random_.chance(0.1) ? 0 : random_.below(fleet_.scenario().bundle.bytes / 2),
                        .files = random_.chance(0.5) ? 1U : 4U};
  trial_.publish(sources_.front(), fmt::format("extra{}", random_.below(2)), make_tree(spec, random_));
}

}  // namespace kestrel::sim
