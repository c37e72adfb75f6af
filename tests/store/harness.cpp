#include "tests/store/harness.hpp"

#include "bundle/chunk_list.hpp"
#include "bundle/packing.hpp"
#include "bundle/stream.hpp"
#include "core/disk/files.hpp"
#include "store/records/ledger.hpp"
#include "store/records/leftovers.hpp"

namespace kestrel::store {
namespace {

constexpr Duration kTick = 250ms;  // one segment arrives in each
constexpr std::uint64_t kPacketsInATick = 3;
constexpr int kStepsInATickMax = 100'000;

void put_files(sim::MemoryDisk& disk, const std::string& top, const Files& files, bool bare) {
  for (const auto& [path, bytes] : files)
    disk.put(disk::join(top, path), bytes, path == "run" || path.empty() ? 0755 : 0644);
  if (files.contains("")) return;
  if (!bare) {
    disk.put(top + "/empty", {});
    must(disk.outside().make_folder(top + "/hollow"));
    must(disk.outside().make_link(top + "/link", "empty"));
  }
  must(disk.outside().sync_all(top));
}

Release build(const Files& files, std::uint64_t number, const std::string& name, bool is_private, bool bare) {
  sim::MemoryDisk disk;
  put_files(disk, "/top", files, bare);
  bundle::Built built =
      must(bundle::build_version(disk, "/top", {.geometry = {.symbol_bytes = symbol_bytes()}, .segment_groups = 1}));
  built.head.name = name;
  built.head.number = number;
  built.head.is_private = is_private;
  Release release{must(bundle::SignedHead::sign(built.head, kKey)), built.index, files, list_tree(disk, "/top")};
  release.bare = bare;
  release.pages = built.index.pages;
  for (std::uint32_t i = 0; i < built.index.segments.size(); ++i) {
    const SharedBytes plain = must(bundle::read_segment(disk, "/top", built.index, i));
    release.blobs.push_back(bundle::pack(built.index.segments[i], plain));
    release.pages[built.index.segments[i].chunk_list] =
        std::make_shared<const Bytes>(bundle::make_chunk_list(built.index.segments[i], *plain, *release.blobs.back()));
  }
  return release;
}

code::Packet nth_packet(const BlobRef& blob, std::uint64_t n) {
  const std::uint64_t seed = Reader(blob.hash).fixed<std::uint64_t>() + (n << 32);
  return {static_cast<std::uint32_t>(n), noise(40, seed), noise(symbol_bytes(), ~seed)};
}

}  // namespace

std::uint32_t symbol_bytes() {
  static const bool full_size = std::getenv("KESTREL_FULL_SIZE") != nullptr;
  return full_size ? code::Geometry{}.symbol_bytes : 1152;
}

Bytes database(std::uint64_t seed, std::size_t size) {
  Bytes bytes = noise(size, seed);
  std::ranges::copy(as_bytes(std::string_view("SQLite format 3\0\x10\0\2\2", 20)), bytes.begin());
  return bytes;
}

testing::Matcher<std::string> InAHome(const std::string& entry) {  // NOLINT(readability-identifier-naming)
  const std::string rest = entry.empty() || entry.starts_with('-') ? entry : '/' + entry;
  return testing::MatchesRegex("/[a-z]+/_versions/maps/[0-9]+-[0-9a-f]{24}/maps" + rest);
}

const crypto::PublicKey& publisher() {
  static const crypto::PublicKey key = crypto::public_key(kKey);
  return key;
}

Release Release::make(const Files& files, std::uint64_t number, const std::string& name, bool is_private) {
  return build(files, number, name, is_private, false);
}

Release Release::make_bare(const Files& files, std::uint64_t number) {
  return build(files, number, "maps", false, true);
}

Release Release::withdrawal(std::uint64_t number) {
  bundle::Built built = must(bundle::build_empty());
  built.head.name = "maps";
  built.head.number = built.head.floor = number;
  built.head.withdrawn = true;
  return {must(bundle::SignedHead::sign(built.head, kKey)), built.index};
}

Release Release::with_floor(std::uint64_t floor) const {
  bundle::Head changed = *head;
  changed.floor = floor;
  Release release = *this;
  release.head = must(bundle::SignedHead::sign(changed, kKey));
  return release;
}

void Release::put(sim::MemoryDisk& disk, const std::string& top) const { put_files(disk, top, files, bare); }

const Release& folder_v1() {
  static const Release release = Release::make({{"a/big", noise(200'000, 1)},
                                                {"a/b/small", noise(300, 2)},
                                                {"a/b/tiny", noise(20, 3)},
                                                {"ledger.csv", bundle::records(120'000, 4)},
                                                {"run", noise(70'000, 5)}});
  return release;
}

const Release& folder_v2() {
  static const Release release = [] {
    Files files = folder_v1().files;
    files["a/big"] = bundle::inserted(files["a/big"], 150'000, noise(500, 6));
    files.erase("a/b/tiny");
    files["z/new"] = noise(40'000, 7);
    return Release::make(files, 2);
  }();
  return release;
}

const Release& file_v1() {
  static const Release release = Release::make({{"", noise(400'000, 8)}});
  return release;
}

const Release& file_v2() {
  static const Release release =
      Release::make({{"", bundle::inserted(file_v1().files.at(""), 300'000, noise(30'000, 9))}}, 2);
  return release;
}

// ---- Driving ----

Status Peer::start() {
  stop();
  store_ = KESTREL_TRY(Store::open(*through, config, *this));
  for (const Release* release : offered_) requests_.emplace_back(Adopt{release->head});
  return {};
}

void Peer::stop() {
  store_.reset();
  requests_.clear();
  withheld_.clear();
  transfers_.clear();
  blocked.reset();
  disk.restart();
}

void Peer::shut_down() {
  store_->flush(now_, Pruning::leave);
  stop();
}

void Peer::offer(const Release& release) {
  releases_[release.head.id()] = &release;
  offered_.push_back(&release);
  requests_.emplace_back(Adopt{release.head});
}

void Peer::send(const Release& release, Request request) {
  releases_[release.head.id()] = &release;
  sent_.push_back(&release);
  if (std::holds_alternative<FallBack>(request)) falls_back_ = true;
  requests_.push_back(std::move(request));
}

void Peer::publish(const Release& release, const std::string& top) {
  releases_[release.head.id()] = &release;
  release.put(disk, top);
  must(records::record_publication(disk.outside(), config.state, publisher(), release.head, release.index, top));
}

void Peer::settle() {
  for (int steps = 0; store_ && disk.running() && !(interrupts && interrupts()); ++steps) {
    ASSERT_LT(steps, kStepsInATickMax) << "the store never rests";
    for (; !requests_.empty(); requests_.pop_front()) store_->submit(std::move(requests_.front()));
    const Time next = std::min(store_->step(Lane::serve, now_), store_->step(Lane::work, now_));
    meddled = false;
    if (between_steps) between_steps();
    if (next > now_ && requests_.empty()) return;
  }
}

void Peer::run(Duration duration) {
  for (const Time end = now_ + duration; now_ < end && store_ && disk.running(); now_ += kTick) {
    for (const PagesWanted& wanted : std::exchange(withheld_, {})) hear(wanted);
    for (auto& [id, transfer] : transfers_) fetch(transfer);
    settle();
    disk.advance_clock(kTick);
  }
}

bool Peer::complete(const Release& release, Duration patience) {
  const auto done = [&] {
    const auto transfer = transfers_.find(release.head.id());
    return transfer != transfers_.end() && transfer->second.completed;
  };
  for (; patience > 0s && !done(); patience -= kTick) run(kTick);
  return done();
}

void Peer::fetch(Transfer& transfer) {
  if (transfer.release != nullptr && unheld.contains(transfer.release->head.id())) return;
  if (transfer.wanted.empty() || transfer.blocked || transfer.lent) return;
  const Release& release = *transfer.release;
  const std::uint32_t segment = transfer.wanted.front();
  if (transfer.to_recall.erase(segment) != 0) {
    transfer.recalling.insert(segment);
    requests_.emplace_back(Recall{release.head.id(), segment});
  }
  if (transfer.recalling.contains(segment)) return;
  if (transfer.wanted.size() > 3) save_packets(release, transfer.wanted[3]);
  if (puts_left == 0) return;
  --puts_left;
  ++puts;
  put_bytes += release.blobs[segment]->size();
  transfer.wanted.pop_front();
  transfer.held.set(segment);
  requests_.emplace_back(PutSegment{release.head.id(), segment, release.blobs[segment]});
}

void Peer::save_packets(const Release& release, std::uint32_t segment) {
  SavePackets request{release.head.id(), segment};
  std::uint64_t& sent = records_[release.head.id()].packets_sent[segment];
  while (request.packets.size() < kPacketsInATick)
    request.packets.push_back(nth_packet(release.index.segments[segment].blob, sent++));
  requests_.emplace_back(std::move(request));
}

SharedBytes Peer::ask(Request read) {
  last_read_ = nullptr;
  requests_.push_back(std::move(read));
  settle();
  return last_read_;
}

Progress Peer::progress(const Release& release) const {
  const auto record = records_.find(release.head.id());
  return record == records_.end() ? Progress{} : record->second.progress;
}

bool Peer::holds(const Release& release, std::uint32_t segment) const {
  const auto transfer = transfers_.find(release.head.id());
  return transfer != transfers_.end() && transfer->second.held.test(segment);
}

std::vector<std::string> Peer::kept() {
  std::vector<std::string> paths;
  for (const std::string& path : records::list_kept(disk.outside(), config.out, "maps")) {
    if (must(disk.outside().stat(path)).kind != disk::Kind::folder) {
      paths.push_back(path);
    } else {
      std::ranges::copy(disk.files(path), std::back_inserter(paths));
    }
  }
  std::ranges::sort(paths);
  return paths;
}

std::vector<std::string> Peer::scraps() {
  const std::vector<std::string> listed = kept();
  const std::string top = top_of(disk, disk::join(config.out, "maps"));
  const std::vector<std::string> homes = homes_in(disk, config.out);
  const auto is_note_about = [&](const std::string& home, const std::string& path) {
    return path.starts_with(disk::join(config.out, ".kestrel/_home.maps@" + disk::name_of(home)));
  };
  std::vector<std::string> found = disk.files(config.out);
  std::erase_if(found, [&](const std::string& path) {
    return path == top || path.starts_with(top + '/') || path == disk::join(config.out, ".kestrel/lock") ||
           (path == disk::join(config.out, "_link.maps@") && disk.outside().stat(top)) ||
           std::ranges::any_of(homes, [&](const auto& home) { return is_note_about(home, path); }) ||
           std::ranges::binary_search(listed, path);
  });
  return found;
}

std::vector<Listing> Peer::replaced() {
  const std::vector<std::string> listed = kept();
  const auto is_kept = [&](const std::string& path) { return std::ranges::binary_search(listed, path); };
  std::vector<Listing> trees;
  for (const std::string& home : homes_in(disk, config.out)) {
    const std::string top = home + "/maps";
    if (top == top_of(disk, disk::join(config.out, "maps")) || std::ranges::all_of(disk.files(home), is_kept)) continue;
    std::erase_if(trees.emplace_back(list_tree(disk, top)),
                  [&](const auto& entry) { return is_kept(disk::join(top, entry.first)); });
  }
  return trees;
}

void make_real(Peer& peer, const Release& release) {
  peer.stop();
  disk::FileSystem& outside = peer.disk.outside();
  auto ledger = must(records::read_saved_ledger(outside, peer.config.state, to_hex(release.head.id())));
  const std::string out = peer.config.out, top = ledger.top();
  for (const std::string& path : {ledger.path, out + "/_link.maps@", peer.config.state + "/links"})
    must(disk::remove_tree(outside, path));
  must(outside.rename(top, ledger.path));
  must(outside.remove(disk::parent_of(top)));
  ledger.home.clear();
  must(records::SavedVersion(outside, peer.config.state, ledger).save());
  for (const std::string& folder : {out, out + "/.kestrel", out + "/_versions/maps", peer.config.state})
    must(outside.sync_folder(folder));
}

bool is_amid_switch(Peer& peer, const Release& release) {
  const auto ledger = records::read_saved_ledger(peer.disk.outside(), peer.config.state, to_hex(release.head.id()));
  return ledger && (ledger->switching || ledger->is_pending());
}

void Peer::leave_free(std::uint64_t bytes) { disk.options().capacity_bytes = disk.snapshot().used_bytes() + bytes; }

void Peer::forget_history() {
  records_.clear();
  reported_numbers_.clear();
}

// ---- Checking ----

void expect_kept_as(Peer& peer, const std::string& top, const Listing& listing) {
  for (const std::string& path : peer.kept()) {
    ASSERT_THAT(path, testing::StartsWith(top + '/'));
    EXPECT_EQ(list_tree(peer.disk, path).at(""), listing.at(path.substr(top.size() + 1)));
  }
}

void Peer::notify(Notice notice) {
  if (disk.running()) std::visit([&](const auto& heard) { hear(heard); }, notice);
}

void Peer::hear(const Opened& notice) {
  const std::string& name = notice.head->name;
  if (notice.target) {
    EXPECT_TRUE(std::exchange(falls_back_, false) || notice.head->number >= reported_numbers_[name])
        << "the head rolled back";
    std::erase_if(transfers_, [&](const auto& it) { return it.second.release->head->name == name && !it.second.lent; });
  }
  transfers_[notice.head.id()] = {.release = releases_.at(notice.head.id()), .lent = !notice.target};
}

void Peer::hear(const PagesWanted& notice) {
  if (withheld_indexes.contains(notice.version)) return withheld_.push_back(notice);
  const Release* release = transfers_.at(notice.version).release;
  if (std::ranges::count(offered_, release) + std::ranges::count(sent_, release) == 0) return;
  for (const WantedPage& page : notice.pages) {
    lists_wanted += page.of_segment ? 1 : 0;
    requests_.emplace_back(PutPage{notice.version, page.blob, release->pages.at(page.blob)});
  }
}

void Peer::hear(const Planned& notice) {
  Transfer& transfer = transfers_.at(notice.version);
  EXPECT_EQ(*notice.segments, transfer.release->index.blobs());
  transfer.held = notice.held;
  for (std::uint32_t i = 0; i < notice.held.size(); ++i) {
    if (!notice.held.test(i) && !notice.local.test(i)) transfer.wanted.push_back(i);
    if (notice.saved.test(i) || notice.reusable.test(i)) transfer.to_recall.insert(i);
  }
  if (order) std::ranges::sort(transfer.wanted, {}, order);
}

void Peer::hear(const Held& notice) {
  for (const std::uint32_t segment : notice.segments) transfers_.at(notice.version).held.set(segment);
}

void Peer::hear(const Lost& notice) {
  Transfer& transfer = transfers_.at(notice.version);
  (notice.fetch ? lost : given_up) += notice.segments.size();
  transfer.completed = false;
  for (const std::uint32_t segment : notice.segments) {
    transfer.held.set(segment, false);
    if (!notice.fetch) continue;
    transfer.wanted.push_back(segment);
    if (!transfer.recalling.contains(segment)) transfer.to_recall.insert(segment);
  }
}

void Peer::hear(const Recalled& notice) {
  Transfer& transfer = transfers_.at(notice.version);
  EXPECT_EQ(transfer.recalling.erase(notice.segment), 1);
  for (const code::Packet& packet : notice.packets) {
    const code::Packet sent = nth_packet(transfer.release->index.segments[notice.segment].blob, packet.group);
    EXPECT_TRUE(packet.coefficients == sent.coefficients && packet.payload == sent.payload)
        << "a packet was recalled that was not saved for this blob";
  }
  recalled_packets += notice.packets.size();
  for (const Recalled::Range& range : notice.known) {
    const ByteView blob = *transfer.release->blobs[notice.segment];
    EXPECT_TRUE(std::ranges::equal(range.bytes, blob.subspan(range.offset, range.bytes.size())));
    recalled_bytes += range.bytes.size();
  }
}

void Peer::hear(const BlobRead& notice) {
  EXPECT_TRUE(!notice.bytes || notice.blob.matches(*notice.bytes)) << "wrong bytes were served";
  last_read_ = notice.bytes;
}

void Peer::hear(const Progress& notice) {
  const bundle::SignedHead& head = releases_.at(notice.version)->head;
  Record& record = records_[notice.version];
  EXPECT_LE(notice.decoded_bytes, notice.saved_bytes);
  EXPECT_LE(notice.saved_bytes, head->total_bytes);
  const bool fell =
      notice.saved_bytes < record.progress.saved_bytes || notice.decoded_bytes < record.progress.decoded_bytes;
  EXPECT_TRUE(!fell || record.excused) << "progress fell unannounced";
  record.excused = record.excused && !fell;
  record.progress = notice;
  if (!transfers_.at(notice.version).lent) reported_numbers_[head->name] = head->number;
}

void Peer::hear(const Discarded& notice) {
  records_[notice.version].excused = true;
  discards.push_back(notice);
}

void Peer::hear(const Completed& notice) {
  Transfer& transfer = transfers_.at(notice.version);
  const bundle::SignedHead& head = transfer.release->head;
  Listing found = list_tree(disk, head->withdrawn ? disk::join(config.out, head->name) : notice.path);
  for (const std::string& path : tolerated) found.erase(path);
  if (!meddled) {
    EXPECT_EQ(found, transfer.release->listing) << "a wrong Completed";
  }
  if (head->withdrawn && !meddled) {
    EXPECT_THAT(disk.files(disk::join(config.out, "_versions/" + head->name)), testing::IsEmpty())
        << "a withdrawal is complete, and files are left";
  }
  EXPECT_EQ(records_[notice.version].progress.decoded_bytes, transfer.release->bytes());
  transfer.completed = true;
  ++completions;
  discards_at_completion = discards.size();
  counts_at_completion = disk.counts();
}

void Peer::hear(const Blocked& notice) {
  blocked = notice.reason;
  transfers_.at(notice.version).blocked = blocked.has_value();
}

}  // namespace kestrel::store
