#include "swarm/relay/relay.hpp"

#include <cmath>

#include "bundle/target.hpp"

namespace kestrel::relay {
namespace {

using assemble::SegmentState;

constexpr Duration kReviewEvery = 20ms, kSurveyEvery = 500ms;
// So many segments are kept ahead of each neighbour, and as much again as was served in this time, which must outlast
// the slowest way here. So the window doubles while the relay is the limit, and stays small where nobody fetches from
// it.
constexpr std::uint32_t kSegmentsAhead = 6;
constexpr double kFlowSeconds = 8;
constexpr double kWindowShareMax = 0.4;  // of the memory. The rest lets neighbours lag without a second copy
// A segment that nobody has fetched stays for this long, and an order that is not on offer any more.
constexpr Duration kUnservedStays = 30s, kUnofferedStays = 10s;
constexpr Duration kCarriedStays = 2min;  // twice the longest gap of a search

std::uint64_t offered(std::span<const wire::Marks* const> offers, std::size_t word) {
  std::uint64_t bits = 0;
  for (const wire::Marks* marks : offers) bits |= marks->offered(word);
  return bits;
}

}  // namespace

void Relay::open(const bundle::SignedHead& head) {
  if (head->withdrawn || versions_.contains(head.id()) || !is_current(head)) return;
  bundle::Pages at_hand;
  for (const auto& [id, other] : versions_) {
    if (other.depot.head()->name == head->name) at_hand.insert(other.depot.pages().begin(), other.depot.pages().end());
  }
  const Bitmap none(head->segment_count);
  versions_.emplace(head.id(), Version{Depot(head, std::move(at_hand), notices_), none, none});
}

const bundle::SignedHead* Relay::find_passed(const bundle::VersionId& id) const {
  if (peer_.catalogue.find(id) != nullptr && !versions_.contains(id)) return nullptr;
  for (const auto& [number, head] : peer_.catalogue.passed()) {
    if (head.id() == id) return &head;
  }
  return nullptr;
}

void Relay::carry(Time now, const bundle::VersionId& id) {
  const bundle::SignedHead* head = find_passed(id);
  if (head == nullptr || peer_.catalogue.choice().is_relay()) return;
  open(*head);
  if (const auto version = versions_.find(id); version != versions_.end()) version->second.asked_at = now;
}

void Relay::forget(const bundle::VersionId& id) {
  if (const auto version = versions_.extract(id)) drop_all(version.mapped());
}

bool Relay::handle(const store::Request& request) {
  const auto version = std::visit(
      [&](const auto& kind) {
        if constexpr (requires { kind.version; }) return versions_.find(kind.version);
        return versions_.end();
      },
      request);
  if (version == versions_.end()) return false;
  // A cast has no uploads.
  if (const auto* read = std::get_if<store::ReadSegment>(&request)) note_served(version->second, read->segment);
  version->second.depot.handle(request);
  return true;
}

const assemble::Assembly& Relay::assembly_of(const Version& version) const {
  return peer_.assembler.at(peer_.catalogue.find(version.depot.head().id())->slot);
}

std::vector<const wire::Marks*> Relay::offers_of(const Version& version) const {
  std::vector<const wire::Marks*> offers;
  if (version.broadcast) offers.push_back(&*version.broadcast);
  for (const fetch::Parent& parent : peer_.parents) {
    const fetch::Offer* offer = parent.offers.find(version.depot.head().id());
    if (offer != nullptr && parent.reliability.dependable()) offers.push_back(&offer->marks);
  }
  return offers;
}

bool Relay::is_current(const bundle::SignedHead& head) const {
  const std::span standing = peer_.catalogue.standing().of(head->name);
  // A patch may be named before its version is.
  if (head->patch && (standing.empty() || head->number > standing.front()->number)) return true;
  return std::ranges::count(standing, head->patch ? head->patch->target : head.id(), &bundle::SignedHead::id) > 0 ||
         is_stopgap(head);
}

// The last earlier version that can be had here, while no neighbour has all of a later one.
bool Relay::is_stopgap(const bundle::SignedHead& head) const {
  const std::span standing = peer_.catalogue.standing().of(head->name);
  if (head->patch || head.validity(*peer_.catalogue.records()) != trust::Validity::valid ||
      std::ranges::any_of(standing, [&](const auto& later) { return bundle::withdraws(later, head); }))
    return false;
  bool offered = false;
  for (const fetch::Parent& parent : peer_.parents) {
    for (const fetch::Offer& offer : parent.offers.all()) {
      if (!parent.reliability.dependable() || offer.head->patch || offer.head->name != head->name) continue;
      if (!offer.whole() && (!offer.relayed || peer_.catalogue.standing().contains(offer.head))) continue;
      if (bundle::replaces(offer.head, head)) return false;
      offered |= offer.version == head.id();
    }
  }
  return offered;
}

void Relay::open_stopgaps() {
  for (const fetch::Parent& parent : peer_.parents) {
    for (const fetch::Offer& offer : parent.offers.all()) {
      if (!versions_.contains(offer.version) && is_stopgap(offer.head)) open(offer.head);
    }
  }
}

void Relay::note_served(Version& version, std::uint32_t segment) {
  if (version.kept.test(segment) && version.served.set(segment))
    version.flow_bytes += version.depot.segments()[segment].blob.bytes;
}

void Relay::note_uploads() {
  uploading_.clear();
  peer_.uploader.for_each_served([&](const serve::Child& child) {
    for (const serve::Upload& upload : child.uploads) {
      const auto version = versions_.find(upload.version);
      if (version == versions_.end() || !upload.request.segment) continue;
      const std::uint32_t segment = *upload.request.segment;
      // A list of chunks is made from the whole segment, so to ask for it sooner brings nothing.
      if (!upload.request.page || assembly_of(version->second).segments[segment] == SegmentState::held)
        note_served(version->second, segment);
      uploading_.emplace(&version->second, segment);
    }
  });
}

void Relay::note_broadcasts() {
  for (auto& [id, version] : versions_) {
    if (!peer_.hears_broadcast(assembly_of(version).slot)) {
      version.broadcast.reset();
      continue;
    }
    if (const std::uint32_t segments = version.kept.size(); segments > 0 && !version.broadcast)
      version.broadcast.emplace(segments).apply({{}, wire::Mark::held, true, 0, segments});
  }
}

bool Relay::is_needed(const Kept& kept) const {
  return std::ranges::any_of(peer_.needs.of(assembly_of(*kept.version).slot),
                             [&](const Bitmap* needed) { return needed->test(kept.segment); });
}

// Its only offer may be the part that this relay has passed on.
bool Relay::is_stuck(Time now, const Kept& order) const {
  const auto& pieces = assembly_of(*order.version).pieces;
  const auto piece = pieces.find(order.segment);
  const auto holds = [&](const wire::Marks* marks) { return (*marks)[wire::Mark::held].test(order.segment); };
  return piece != pieces.end() && now - piece->second->gained_at() > kUnservedStays &&
         std::ranges::none_of(offers_of(*order.version), holds);
}

void Relay::drop(std::list<Kept>::iterator kept) {
  bytes_ -= kept->bytes();
  kept->version->bytes -= kept->bytes();
  kept->version->kept.set(kept->segment, false);
  kept->version->served.set(kept->segment, false);
  kept->version->depot.drop(kept->segment);
  kept_.erase(kept);
}

Time Relay::lapses_at(const Version& version) const {
  if (version.asked_at == kNever) return kNever;
  return std::max(version.asked_at, peer_.uploader.requested_at(assembly_of(version).slot)) + kCarriedStays;
}

void Relay::drop_all(const Version& version) {
  bytes_ -= version.bytes;
  std::erase_if(kept_, [&](const Kept& kept) { return kept.version == &version; });
}

void Relay::close_unwanted(Time now) {
  std::erase_if(versions_, [&](const auto& entry) {
    const Version& version = entry.second;
    const bool is_wanted = is_current(version.depot.head()) || !peer_.needs.of(assembly_of(version).slot).empty();
    if (is_wanted && now < lapses_at(version)) return false;
    drop_all(version);
    notices_.emplace_back(store::Closed{entry.first});
    return true;
  });
}

void Relay::cancel_orders(Time now) {
  for (auto next = kept_.begin(); next != kept_.end();) {
    const auto kept = next++;
    const assemble::Assembly& assembly = assembly_of(*kept->version);
    if (assembly.segments[kept->segment] == SegmentState::held) continue;
    if ((offered(offers_of(*kept->version), kept->segment / 64) >> kept->segment % 64 & 1) != 0) kept->since = now;
    if (now - kept->since > kUnofferedStays || !is_needed(*kept)) drop(kept);
  }
}

// A needed segment is served at least once before it goes, so neighbours that need different things cannot starve each
// other. But orders on a broadcast wait for a whole pass, and so give way to a version that has less of the memory.
bool Relay::make_room(Time now, const Kept& order) {
  const std::uint32_t bytes = order.bytes();
  std::vector<std::list<Kept>::iterator> going;  // none of which goes in vain
  std::map<const Version*, std::uint64_t> given;
  std::uint64_t left = bytes_;
  for (auto kept = kept_.begin(); kept != kept_.end() && left + bytes > bytes_max_; ++kept) {
    const Version& version = *kept->version;
    const bool spent = version.served.test(kept->segment) || now - kept->since > kUnservedStays || !is_needed(*kept);
    const bool hogs =
        version.broadcast && version.bytes - given[&version] - kept->bytes() >= order.version->bytes + bytes;
    const bool goes =
        assembly_of(version).segments[kept->segment] == SegmentState::held ? spent : hogs || is_stuck(now, *kept);
    if (!goes || uploading_.contains({&version, kept->segment})) continue;
    going.push_back(kept);
    given[&version] += kept->bytes();
    left -= kept->bytes();
  }
  if (left + bytes > bytes_max_) return false;
  for (const auto kept : going) drop(kept);
  return true;
}

void Relay::order(Time now, Version& version, const Bitmap& needed, std::span<const wire::Marks* const> offers) {
  const auto least = static_cast<double>(kSegmentsAhead * assembly_of(version).blob_bytes_mean);
  double room = std::min(least + version.flow_bytes, kWindowShareMax * static_cast<double>(bytes_max_));
  // A broadcast brings a little of every segment, so many take no longer than one.
  if (version.broadcast) room = static_cast<double>(bytes_max_);
  for (const Kept& kept : kept_) room -= kept.version == &version && needed.test(kept.segment) ? kept.bytes() : 0;
  // The first comes even if there is no room in the window, since an update may be able to use no other yet.
  bool is_first = true;
  for (std::uint32_t at = needed.find(true); at < needed.size(); at = needed.find(true, (at / 64 + 1) * 64)) {
    for (std::uint64_t bits = needed.word(at / 64) & offered(offers, at / 64); bits != 0; bits &= bits - 1) {
      if (!std::exchange(is_first, false) && room <= 0) return;
      const Kept kept{&version, at / 64 * 64 + static_cast<std::uint32_t>(std::countr_zero(bits)), now};
      if (version.kept.test(kept.segment)) continue;
      if (!make_room(now, kept)) return;
      kept_.push_back(kept);
      bytes_ += kept.bytes();
      version.bytes += kept.bytes();
      room -= kept.bytes();
      version.kept.set(kept.segment);
      version.depot.order(kept.segment);
    }
  }
}

Time Relay::review(Time now) {
  const bool takes_all = peer_.catalogue.choice().is_relay();
  if (versions_.empty() && !takes_all) return kNever;
  note_uploads();  // on a fast link one lasts only milliseconds
  if (now < reviewed_at_ + kReviewEvery) return reviewed_at_ + kReviewEvery;
  close_unwanted(now);
  const double fade = reviewed_at_ == kLongAgo ? 1 : std::exp(-to_seconds(now - reviewed_at_) / kFlowSeconds);
  for (auto& [id, version] : versions_) version.flow_bytes *= fade;
  reviewed_at_ = now;
  note_broadcasts();
  cancel_orders(now);
  std::vector<Version*> needed;
  Time due = kNever;
  for (auto& [id, version] : versions_) {
    due = std::min(due, lapses_at(version));
    const wire::Slot slot = assembly_of(version).slot;
    const bool is_needed = !peer_.needs.of(slot).empty();
    peer_.assembler.set_needed_behind(slot, is_needed);
    if (is_needed && !version.depot.segments().empty()) needed.push_back(&version);
  }
  // Among equals, room that comes free goes to the version that has least.
  std::ranges::stable_sort(needed, {}, &Version::bytes);
  std::ranges::stable_sort(needed, std::greater{}, [&](const Version* one) { return assembly_of(*one).urgency(); });
  // The neighbour that is furthest on goes first, so that later ones join its stream and do not start their own.
  for (Version* version : needed) {
    const std::vector<const wire::Marks*> offers = offers_of(*version);
    for (const Bitmap* of_one : peer_.needs.of(assembly_of(*version).slot)) order(now, *version, *of_one, offers);
  }
  if (takes_all && now - surveyed_at_ >= kSurveyEvery) surveyed_at_ = now, open_stopgaps();
  return needed.empty() ? due : now + 5 * kReviewEvery;
}

}  // namespace kestrel::relay
