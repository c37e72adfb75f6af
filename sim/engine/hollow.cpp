#include "sim/engine/hollow.hpp"

#include <map>
#include <set>

#include "bundle/build.hpp"
#include "bundle/cuts.hpp"
#include "sim/must.hpp"
#include "store/serving/groups.hpp"

namespace kestrel::sim {

namespace {

using namespace store;

constexpr std::uint32_t kIndexBytesPerSegment = 50, kIndexBytesPerFile = 16, kIndexBytesPerPage = 36;
constexpr std::uint32_t kLeafPageBytes = 16 << 10;
constexpr Duration kCallTime = 150us, kSyncTime = 10ms, kCommitPeriod = 500ms;
constexpr double kCacheBytesPerSecond = 800e6;  // copying and hashing

struct HollowVersion {
  bundle::SignedHead head;
  std::vector<BlobRef> leaves;  // the pages beneath the root
  std::shared_ptr<const std::vector<BlobRef>> segments;
};
using Catalogue = std::map<VersionId, HollowVersion>;

class HollowStorage final : public Storage {
 public:
  HollowStorage(const Catalogue& catalogue, const HostSpec& host) : catalogue_(catalogue), host_(host) {}

  std::optional<crypto::Secret> boot(Time now, const crypto::Secret& fresh_identity) override {
    if (!disk_.identity) disk_.identity = fresh_identity;
    running_ = true;
    if (disk_.version != nullptr) open(now);
    return disk_.identity;
  }

  void halt(bool /*power_cut*/) override {
    running_ = false;
    notices_.clear();
    commit_at_ = kNever;
  }

  void publish(Time now, const HollowVersion& version) {
    adopt(version, true);
    disk_.pages.insert(version.head->root);
    disk_.pages.insert(version.leaves.begin(), version.leaves.end());
    if (running_) open(now);
  }

  void submit(Time now, Request request) override {
    std::visit([&](auto& typed) { handle(now, typed); }, request);
  }

  [[nodiscard]] Time next() const override {
    return std::min(commit_at_, notices_.empty() ? kNever : notices_.begin()->first);
  }

  void step(Time now, std::vector<Notice>& notices) override {
    if (commit_at_ <= now) commit(now);
    while (next() <= now) notices.push_back(std::move(notices_.extract(notices_.begin()).mapped()));
  }

  void remember() override { remembered_ = disk_; }
  void roll_back() override { disk_ = remembered_; }
  void wipe() override { disk_ = {}; }
  void rot(Random& random) override {
    for (int i = 0; i < 8 && disk_.held.size() > 0; ++i) disk_.held.set(random.below(disk_.held.size()), false);
  }

 private:
  struct Disk {
    std::optional<crypto::Secret> identity;
    const HollowVersion* version = nullptr;
    std::set<BlobRef> pages;
    Bitmap held;
    std::map<std::uint32_t, std::vector<code::Packet>> packets;
    std::map<std::uint32_t, bundle::Form> forms;  // of those
  };

  [[nodiscard]] const VersionId& id() const { return disk_.version->head.id(); }
  [[nodiscard]] bool current(const VersionId& version) const { return disk_.version != nullptr && id() == version; }

  // Notices of the work lane come in order, each after the work before it.
  void after_work(Time now, Duration work, Notice notice) {
    work_done_at_ = std::max(work_done_at_, now) + work;
    notices_.emplace(work_done_at_, std::move(notice));
  }
  [[nodiscard]] Duration write_time(std::uint64_t bytes) const {
    return kCallTime + from_seconds(bytes / (host_.disk_mb_s > 0 ? host_.disk_mb_s * 1e6 : kCacheBytesPerSecond));
  }
  void after_reading(Time now, std::uint64_t bytes, Notice notice) {
    const double rate = host_.disk_read_mb_s > 0 ? host_.disk_read_mb_s * 1e6 : kCacheBytesPerSecond;
    serve_done_at_ = std::max(serve_done_at_, now) + kCallTime + from_seconds(bytes / rate);
    notices_.emplace(serve_done_at_, std::move(notice));
  }
  void serve(Time now, const VersionId& version, const BlobRef& blob, bool found) {
    after_reading(now, blob.bytes, BlobRead{version, blob, found ? std::make_shared<const Bytes>() : nullptr});
  }

  void adopt(const HollowVersion& version, bool whole) {
    disk_ = {.identity = disk_.identity, .version = &version, .held = Bitmap(version.segments->size())};
    for (std::uint32_t i = 0; whole && i < disk_.held.size(); ++i) disk_.held.set(i);
  }

  void open(Time now) {
    after_work(now, kSyncTime, Opened{disk_.version->head});
    ask_for_pages(now);
  }

  void ask_for_pages(Time now) {
    const BlobRef& root = disk_.version->head->root;
    PagesWanted wanted{id()};
    for (const BlobRef& page : disk_.pages.contains(root) ? disk_.version->leaves : std::vector{root}) {
      if (!disk_.pages.contains(page)) wanted.pages.push_back({page});
    }
    if (!wanted.pages.empty()) return after_work(now, kCallTime, std::move(wanted));
    after_work(now, kCallTime, Indexed{id()});
    const Bitmap none(disk_.held.size());
    Planned plan{id(), disk_.version->segments, disk_.held, none, none, none};
    for (const auto& [segment, packets] : disk_.packets) plan.saved.set(segment);
    after_work(now, kSyncTime, std::move(plan));
    commit(now);
  }

  void commit(Time now) {
    commit_at_ = kNever;
    Progress progress{id(), 0, 0};
    for (std::uint32_t i = 0; i < disk_.held.size(); ++i) {
      if (disk_.held.test(i)) progress.decoded_bytes += (*disk_.version->segments)[i].bytes;
    }
    progress.saved_bytes = progress.decoded_bytes;
    for (const auto& [segment, packets] : disk_.packets) {
      progress.saved_bytes += std::min<std::uint64_t>(packets.size() * disk_.version->head->geometry.symbol_bytes,
                                                      (*disk_.version->segments)[segment].bytes);
    }
    after_work(now, kSyncTime, progress);
    if (disk_.held.all()) after_work(now, 2 * kSyncTime, Completed{id(), "hollow"});
  }

  void handle(Time now, const Adopt& request) {
    if (disk_.version != nullptr && !request.head.supersedes(disk_.version->head)) return;
    adopt(catalogue_.at(request.head.id()), host_.role == Role::source && request.head->number == 1);
    open(now);
  }
  void handle(Time now, const PutPage& request) {
    if (!current(request.version) || !disk_.pages.insert(request.page).second) return;
    if (disk_.pages.size() == 1 || disk_.pages.size() > disk_.version->leaves.size()) ask_for_pages(now);
  }
  void handle(Time now, const PutSegment& request) {
    const std::uint32_t bytes = (*catalogue_.at(request.version).segments)[request.segment].bytes;
    after_work(now, write_time(bytes), Stored{request.version, request.segment});
    if (!current(request.version) || !disk_.held.set(request.segment)) return;
    disk_.packets.erase(request.segment);
    commit_at_ = std::min(commit_at_, disk_.held.all() ? now : now + kCommitPeriod);
  }
  void handle(Time now, SavePackets& request) {
    save(now, request);
    const auto saved = disk_.packets.find(request.segment);
    const bool ripe = request.spooled && current(request.version) && saved != disk_.packets.end() &&
                      saved->second.size() * disk_.version->head->geometry.symbol_bytes >=
                          (*disk_.version->segments)[request.segment].bytes;
    after_work(now, 0s, Logged{request.version, request.segment, ripe});
  }
  void save(Time now, SavePackets& request) {
    if (!current(request.version) || disk_.held.test(request.segment)) return;
    const std::uint64_t bytes = request.packets.size() * disk_.version->head->geometry.symbol_bytes;
    work_done_at_ = std::max(work_done_at_, now) + write_time(bytes);
    if (std::exchange(disk_.forms[request.segment], request.form) != request.form) disk_.packets.erase(request.segment);
    std::ranges::move(request.packets, std::back_inserter(disk_.packets[request.segment]));
    commit_at_ = std::min(commit_at_, now + kCommitPeriod);
  }
  // It keeps one version, and no packets of pages.
  void handle(Time /*now*/, const FallBack& /*request*/) {}
  void handle(Time now, const Remember& request) {
    if (disk_.version == nullptr) handle(now, Adopt{request.head});
  }
  void handle(Time /*now*/, const Pass& /*request*/) {}
  void handle(Time /*now*/, const Trust& /*request*/) {}
  void handle(Time /*now*/, const ServeFrom& /*request*/) {}
  void handle(Time /*now*/, const ReadAgain& /*request*/) {}
  void handle(Time now, const LookAgain& request) { after_work(now, kCallTime, Looked{request.version}); }
  void handle(Time /*now*/, const Pin& /*request*/) {}
  void handle(Time /*now*/, const HearPatch& /*request*/) {}
  void handle(Time /*now*/, const ForgoPatches& /*request*/) {}
  void handle(Time /*now*/, const SavePagePackets& /*request*/) {}
  void handle(Time /*now*/, const DiscardPackets& request) {
    if (current(request.version)) disk_.packets.erase(request.segment);
  }
  void handle(Time now, const Recall& request) {
    if (!current(request.version)) return;
    Recalled recalled{request.version, request.segment};
    if (disk_.packets.contains(request.segment)) recalled.packets = disk_.packets[request.segment];
    if (disk_.forms.contains(request.segment)) recalled.form = disk_.forms[request.segment];
    after_work(now, kCallTime, std::move(recalled));
  }
  void handle(Time now, const ReadSegment& request) {
    serve(now, request.version, request.blob, current(request.version) && disk_.held.test(request.segment));
  }
  void handle(Time now, const ReadGroups& request) {
    const bool found = current(request.version) && disk_.held.test(request.segment);
    after_reading(now, request.groups.size() * request.layout->members(0).size() * request.layout->symbol_bytes(),
                  groups_of(request, found ? std::make_shared<const Bytes>() : nullptr));
  }
  void handle(Time now, const ReadPage& request) {
    serve(now, request.version, request.blob, current(request.version) && disk_.pages.contains(request.blob));
  }

  const Catalogue& catalogue_;
  HostSpec host_;
  Disk disk_, remembered_;
  bool running_ = false;
  std::multimap<Time, Notice> notices_;
  Time work_done_at_{}, serve_done_at_{}, commit_at_ = kNever;
};

class HollowContent final : public Content {
 public:
  HollowContent(const BundleSpec& spec, std::uint64_t seed) : spec_(spec), random_(seed) {}

  std::unique_ptr<Storage> make_storage(const HostSpec& host, std::uint64_t /*seed*/) override {
    return std::make_unique<HollowStorage>(catalogue_, host);
  }

  Release publish(Time now, Storage& on) override {
    const code::Geometry& geometry = spec_.geometry;
    const std::uint32_t target = spec_.segment_groups > 0 ? spec_.segment_groups * geometry.own * geometry.symbol_bytes
                                                          : bundle::segment_target(spec_.bytes, geometry, 0);
    const auto segments =
        std::make_shared<const std::vector<BlobRef>>(cut(spec_.bytes, target, geometry.segment_bytes_max()));
    const std::uint64_t index_bytes = segments->size() * kIndexBytesPerSegment + spec_.files * kIndexBytesPerFile;
    std::vector<BlobRef> leaves;
    if (index_bytes > bundle::kPageBytesMax) leaves = cut(index_bytes, kLeafPageBytes, bundle::kPageBytesMax);
    const std::uint64_t root_bytes = leaves.empty() ? index_bytes : leaves.size() * kIndexBytesPerPage;

    const bundle::Head head{.name = "bundle",
                            .number = catalogue_.size() + 1,
                            .total_bytes = spec_.bytes,
                            .segment_count = static_cast<std::uint32_t>(segments->size()),
                            .geometry = geometry,
                            .root = made_up(std::min<std::uint64_t>(root_bytes, bundle::kPageBytesMax))};
    const bundle::SignedHead signed_head = must(bundle::SignedHead::sign(head, publisher_key()));
    const auto added = catalogue_.emplace(signed_head.id(), HollowVersion{signed_head, std::move(leaves), segments});
    dynamic_cast<HollowStorage&>(on).publish(now, added.first->second);
    return {signed_head, spec_.bytes};
  }

 private:
  BlobRef made_up(std::uint32_t bytes) {
    BlobRef blob{.bytes = bytes};
    for (std::uint8_t& byte : blob.hash) byte = random_.next();
    return blob;
  }

  // Lengths vary as the real cuts do.
  std::vector<BlobRef> cut(std::uint64_t bytes, std::uint32_t target, std::uint64_t most) {
    const std::uint64_t longest = std::min<std::uint64_t>(most, bundle::segment_bytes_max(target));
    const std::uint64_t shortest = std::min<std::uint64_t>(longest, bundle::segment_bytes_min(target));
    std::vector<BlobRef> blobs;
    for (; bytes > 0; bytes -= blobs.back().bytes) {
      blobs.push_back(made_up(bytes <= longest ? bytes : shortest + random_.below(longest - shortest + 1)));
    }
    return blobs;
  }

  BundleSpec spec_;
  Random random_;
  Catalogue catalogue_;
};

}  // namespace

std::unique_ptr<Content> make_hollow_content(const BundleSpec& spec, std::uint64_t seed) {
  return std::make_unique<HollowContent>(spec, seed);
}

}  // namespace kestrel::sim
