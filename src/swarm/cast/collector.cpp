#include "swarm/cast/collector.hpp"

namespace kestrel::cast {
namespace {

using assemble::Piece;
using Outcome = assemble::Assembler::Outcome;

constexpr std::size_t kEarlyMax = 16384;
constexpr Duration kEarlyLasts = 10s, kListPatience = 200ms, kMendersChance = 500ms;
// The cast has left a blob once so many rounds of turns, and so many more packets, have brought none of it.
constexpr std::uint64_t kLeftAfterRounds = 5, kLeftAfterPackets = 32;
constexpr double kDiskLoadMax = 0.5;
constexpr Duration kOverrunLasts = 10s, kPauseMax = 1s;  // a cache makes a slow disk seem fast between its syncs
constexpr double kPromptPackets = 8;                     // besides the caster's share

Blob blob_of(const Piece& piece) { return {piece.segment(), piece.blob_id().page}; }

}  // namespace

void Collector::add(Time now, Counter counter, const DataHeader& header, ByteView body) {
  if (header.slice == DataHeader::Slice::first) return sliced_ = to_bytes(body), void(awaited_ = counter + 1);
  const bool joins = header.slice == DataHeader::Slice::second;
  if (joins && std::exchange(awaited_, std::nullopt) != counter) return;
  if (joins) Writer(sliced_).raw(body), body = sliced_;
  const std::uint32_t bytes = joins ? assembly_.head->geometry.symbol_bytes : symbol_bytes();
  if (header.recoded ? body.size() <= bytes : body.size() != bytes) return;
  body = body.first(body.size() - bytes + assembler_.coder().payload_bytes(bytes));
  heard_ += is_direct(counter) ? 0 : 1;
  // One that is out of order may be a duplicate, which counting would take for news.
  Counter& end = ends_.at(is_direct(counter) ? 1 : 0);
  const bool fresh = counter >= end && !header.recoded;
  end = std::max(end, counter + 1);
  if (sheds(now, header.name) || deliver(now, counter, header, fresh, body)) return;
  if (early_.size() == kEarlyMax) early_.pop_front();
  early_.push_back({now, counter, header, fresh, to_bytes(body)});
}

void Collector::retry(Time now) {
  if (early_.empty()) return;
  if (assembly_.wanting()) assembler_.open_ahead(now, assembly_.slot);
  std::erase_if(early_, [&](const Early& early) {
    return deliver(now, early.counter, early.header, early.fresh, early.body) || now - early.at > kEarlyLasts;
  });
}

std::shared_ptr<Piece> Collector::find_page(const Name& name) const {
  const auto found =
      std::ranges::find(assembly_.pages, name, [](const auto& page) { return Name::of(blob_of(*page)); });
  return found == assembly_.pages.end() ? nullptr : *found;
}

bool Collector::sheds(Time now, const Name& name) {
  if (name.kind != Name::Kind::segment || spool_ || name.number >= assembly_.segments.size()) return false;
  const auto segment = static_cast<std::uint32_t>(name.number);
  const bool open = assembly_.segments.has_piece(segment);
  return (open || assembly_.segments.unopened().test(segment)) && !shedding_.takes(now, segment, open);
}

bool Collector::deliver(Time now, Counter counter, const DataHeader& header, bool fresh, ByteView body) {
  if (!assembly_.wanting()) return !assembly_.fetched || assembly_.holds_all();
  // The caster may have passed on another's forgery in good faith, and still be worth following.
  if (header.recoded && (spool_ || assembler_.wary(now))) return true;
  const ByteView payload = header.recoded ? body.last(assembler_.coder().payload_bytes(symbol_bytes())) : body;
  const Name& name = header.name;
  const bool of_segment = name.kind == Name::Kind::segment;
  if (const auto segment = static_cast<std::uint32_t>(name.number); of_segment && spool_ && spool_->takes(segment)) {
    if (const auto layout = spool_->layout(segment); header.group < layout->groups())
      spool_->add(counter, segment, {header.group, coefficients_.of(counter, *layout, header), payload});
    return true;
  }
  std::shared_ptr<Piece> found =
      of_segment
          ? assembler_.find_or_open(now, {assembly_.slot, static_cast<std::uint32_t>(name.number), std::nullopt, form_})
          : find_page(name);
  if (!found) {
    const bool unsettled = of_segment ? assembly_.segments[name.number] == assemble::SegmentState::absent
                                      : !assembly_.pages_wanted.empty();
    return assembly_.blobs && !unsettled;
  }
  Piece* const piece = found.get();
  if (piece->recalling()) return false;
  const code::Layout& layout = piece->decoder().layout();
  if (header.group >= layout.groups()) return true;

  Track& track = tracks_[piece->id()];
  track.piece = std::move(found);  // letting go of it after the packet is stored would wait for that memory
  track.latest = heard_;
  if (!std::exchange(track.arriving, true)) assembler_.add_sender(*piece, false);
  const std::uint64_t failures = assembler_.failures();
  const ByteView coefficients =
      header.recoded ? body.first(body.size() - payload.size()) : coefficients_.of(counter, layout, header);
  const Outcome outcome = assembler_.accept(now, *piece, {header.group, coefficients, payload, fresh}, std::nullopt);
  if (outcome != Outcome::gained && outcome != Outcome::finished) return true;
  gained_at_ = now;
  ++useful_packets_;
  finished_ |= outcome == Outcome::finished;
  track.recoded |= header.recoded;
  recoded_packets_ += header.recoded ? 1 : 0;
  spoilt_ |= assembler_.failures() != failures && !track.recoded;
  if (piece->closed()) tracks_.erase(piece->id());
  return true;
}

void Collector::settle(Time now, Counter end, bool idle) {
  settled_at_ = now;
  if (assembler_.disk_load() > kDiskLoadMax) overrun_at_ = now;
  if (spool_) finished_ |= spool_->flush(end, idle);
  for (auto& [id, track] : tracks_) {
    const bool left = idle || heard_ - track.latest > kLeftAfterRounds * width_ + kLeftAfterPackets;
    if (left && std::exchange(track.arriving, false)) assembler_.remove_sender(*track.piece);
  }
  std::erase_if(tracks_, [](const auto& entry) { return entry.second.piece->closed(); });
}

void Collector::on_broadcast(Time now) {
  if (form_.narrow) return;  // no broadcast is
  if (!spool_) spool_.emplace(assembler_, assembly_.slot);
  spool_->poll(now);
  for (const auto& [id, track] : tracks_) assemble::Assembler::set_overheard(*track.piece);
  if (!assembly_.fetches_lists) return;
  for (const auto& page : std::vector(assembly_.pages)) {
    if (page->segment() && page->senders() == 0 && now - page->gained_at() > kListPatience)
      assembler_.do_without(*page);
  }
}

bool Collector::is_needed(const Piece& piece) const {
  // Members that are nearer than the caster get the first chance.
  if (const Duration within = assembly_.menders_within;
      within > 0s && !piece.is_page() && settled_at_ - piece.gained_at() < kMendersChance + within)
    return false;
  const auto track = tracks_.find(piece.id());
  return !piece.closed() && !piece.recalling() && (piece.is_page() || piece.blob_id().form == form_) &&
         piece.missing() > 0 && (track == tracks_.end() || !track->second.arriving);
}

bool Collector::waits(const Piece& piece) const {
  return !piece.is_page() && piece.missing() > prompt_share_ * piece.decoder().layout().symbols() + kPromptPackets;
}

bool Collector::lacks_only_other_forms() const {
  const auto differs = [&](const auto& entry) { return entry.second->blob_id().form != form_; };
  return !assembly_.pieces.empty() && assembly_.segments.unopened().count() == 0 && !assembly_.wants_pages() &&
         std::ranges::all_of(assembly_.pieces, differs);
}

bool Collector::is_short() const {
  const auto is_prompt = [&](const Piece& piece) { return !waits(piece) && is_needed(piece); };
  return std::ranges::any_of(assembly_.pieces, [&](const auto& entry) { return is_prompt(*entry.second); }) ||
         std::ranges::any_of(assembly_.pages, [&](const auto& page) { return is_prompt(*page); });
}

std::uint32_t Collector::lack() const {
  const double symbols = 1.0 * assembly_.segment_bytes_mean() / symbol_bytes();
  double packets = symbols * (assembly_.blobs ? assembly_.segments.unopened().count() : assembly_.segments.size());
  for (const auto& [segment, piece] : assembly_.pieces) packets += piece->missing();
  return static_cast<std::uint32_t>(std::min<double>(packets, UINT32_MAX));
}

void Collector::add_needs(Report& report, bool all) const {
  if (!assembly_.wanting()) return;
  const auto add = [&](const Piece& piece) {
    if (!is_needed(piece) || (waits(piece) && !all)) return;
    Need& need = report.needs.emplace_back(Need{.blob = blob_of(piece), .waits = waits(piece)});
    if (piece.decoder().rank() == 0) return;
    need.counts.resize(piece.decoder().layout().groups());
    piece.decoder().shortfall(need.counts);
  };
  for (const auto& page : assembly_.pages) add(*page);
  // A report has room for a few dozen. Those that lack least go first, since the rest may have to wait anyway.
  std::vector<const Piece*> pieces;
  pieces.reserve(assembly_.pieces.size());
  for (const auto& [segment, piece] : assembly_.pieces) pieces.push_back(piece.get());
  std::ranges::stable_sort(pieces, {}, &Piece::missing);
  for (const Piece* piece : pieces) add(*piece);
}

void Collector::add_runs(Report& report) const {
  // A report asks for far more than the room that is left by then.
  if (!assembly_.wanting() || !assembly_.blobs || assembler_.disk_load() > kDiskLoadMax) return;
  // New segments alone fill its disk, and old ones would take the channel from the caster's own fetching.
  if (!whole_ && settled_at_ - overrun_at_ < kOverrunLasts && settled_at_ - gained_at_ < kPauseMax) return;
  const Bitmap &unopened = assembly_.segments.unopened(), &saved = assembly_.segments.saved();
  for (std::uint32_t first = unopened.find(true); first < unopened.size();) {
    const std::uint32_t end =
        std::min({unopened.find(false, first), saved.find(true, first), shedding_.next_shed(first)});
    if (end > first) report.runs.push_back({first, end - first});
    first = unopened.find(true, end > first ? end : std::max(saved.find(false, first), first + 1));
  }
}

}  // namespace kestrel::cast
