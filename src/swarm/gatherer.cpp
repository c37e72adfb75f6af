#include "swarm/gatherer.hpp"

#include "swarm/news.hpp"

namespace kestrel::swarm {
namespace {

constexpr std::uint64_t kOpenBytesMax = 96 << 20, kUnwrittenBytesMax = 32 << 20;
constexpr std::size_t kPagesOpenMax = 128, kRecalledAheadMax = 64;
// A piece that finishes sooner is written once, decoded. One that takes longer has its packets logged first.
constexpr Duration kSaveAfter = 3s;
constexpr Duration kSetAsideAfter = 10s;  // with no useful packet

void add_known(code::Decoder& decoder, const store::Recalled::Range& range, std::uint32_t blob_bytes) {
  const std::size_t unit = decoder.layout().symbol_bytes(), end = range.offset + range.bytes.size();
  for (std::size_t start = divide_up<std::size_t>(range.offset, unit) * unit; start < blob_bytes; start += unit) {
    const std::size_t length = std::min(unit, blob_bytes - start);
    if (start + length > end) break;
    decoder.add_symbol(static_cast<std::uint32_t>(start / unit),
                       ByteView(range.bytes).subspan(start - range.offset, length));
  }
}

}  // namespace

bool Gatherer::disk_behind() const { return unwritten_bytes_ >= kUnwrittenBytesMax; }

Gatherer::Room Gatherer::room() const {
  if (disk_behind()) return {};
  std::uint64_t open_bytes = 0;
  for (const auto& transfer : state_.transfers) {
    for (const auto& [segment, piece] : transfer->pieces)
      open_bytes += std::uint64_t{piece->blob.bytes} * (piece->evidence ? 2 : 1);
  }
  return {.for_whole = open_bytes < kOpenBytesMax, .for_unfinished = open_bytes < kOpenBytesMax / 2};
}

std::shared_ptr<Piece> Gatherer::make_piece(Time now, const Transfer& transfer, const bundle::BlobRef& blob) const {
  return std::make_shared<Piece>(
      now, blob, code::Decoder(code::Layout::of(transfer.head->geometry, blob.bytes), state_.settings.payloads));
}

std::shared_ptr<Piece> Gatherer::open_segment(Time now, Transfer& transfer, std::uint32_t segment) {
  auto piece = transfer.pieces[segment] = make_piece(now, transfer, (*transfer.segments)[segment]);
  piece->segment = segment;
  transfer.unopened.set(segment, false);
  piece->recalling = transfer.on_disk.set(segment, false);
  if (piece->recalling) state_.surroundings.submit(store::Recall{transfer.head.id(), segment});
  return piece;
}

void Gatherer::open_ahead(Time now, Transfer& transfer) {
  for (; !transfer.pages_wanted.empty() && transfer.pages.size() < kPagesOpenMax; transfer.pages_wanted.pop_front()) {
    const auto& piece = transfer.pages.emplace_back(make_piece(now, transfer, transfer.pages_wanted.front().blob));
    piece->is_page = true;
    piece->segment = transfer.pages_wanted.front().of_segment;
  }

  if (transfer.on_disk.count() == 0) return;
  std::size_t ahead = std::ranges::count_if(transfer.pieces, [](const auto& p) { return p.second->orders == 0; });
  for (; ahead < kRecalledAheadMax && transfer.on_disk.count() > 0 && room().for_unfinished; ++ahead) {
    // Peers take them in different orders, so that they have something for each other.
    const std::uint32_t segment = transfer.on_disk.draw(true, state_.random);
    if (transfer.unopened.test(segment)) open_segment(now, transfer, segment);
    transfer.on_disk.set(segment, false);
  }
}

void Gatherer::close(Transfer& transfer, Piece& piece) {
  piece.closed = true;
  if (piece.is_page) {
    std::erase_if(transfer.pages, [&](const auto& page) { return page.get() == &piece; });
    return;
  }
  const std::uint32_t segment = *piece.segment;
  transfer.mark(Mark::started, segment, false);
  transfer.mark(Mark::claimed, segment, false);
  transfer.unopened.set(segment, !transfer.holds(segment));
  transfer.pieces.erase(segment);
}

bool Gatherer::add(Time now, Transfer& transfer, Piece& piece, code::PacketView packet, const link::Remote& from,
                   bool recoded) {
  if (!piece.decoder.add(packet)) return false;
  piece.provenance.add(from, recoded);
  piece.began_at = std::min(piece.began_at, now);
  piece.gained_at = transfer.gained_at = now;
  if (piece.decoder.full()) {
    finish(now, transfer, piece);
  } else if (!piece.is_page && state_.settings.recode) {
    transfer.mark(Mark::started, *piece.segment, true);
  }
  return true;
}

void Gatherer::on_recalled(Time now, Transfer& transfer, const store::Recalled& recalled) {
  const auto found = transfer.pieces.find(recalled.segment);
  if (found == transfer.pieces.end() || !found->second->recalling) return;
  const std::shared_ptr<Piece> piece = found->second;
  code::Decoder& decoder = piece->decoder;
  for (const code::Packet& packet : recalled.packets) {
    if (decoder.fits(packet.view())) decoder.add(packet.view());
  }
  if (decoder.rank() > 0 && state_.settings.recode) transfer.mark(Mark::started, recalled.segment, true);
  for (const auto& range : recalled.known) add_known(decoder, range, piece->blob.bytes);
  piece->recalling = false;
  piece->gained_at = now;
  piece->rank_saved = piece->rank_announced = decoder.rank();
  piece->provenance.of_packet.assign(decoder.rank(), Provenance::kDisk);
  if (decoder.full()) finish(now, transfer, *piece);
}

void Gatherer::finish(Time now, Transfer& transfer, Piece& piece) {
  Bytes solved = piece.decoder.solve();
  if (state_.settings.payloads) {
    solved.resize(piece.blob.bytes);
    if (!piece.blob.matches(solved)) return start_over(now, transfer, piece);
    if (piece.evidence) trust_.judge(now, transfer, piece, solved);
  }
  const auto bytes = std::make_shared<const Bytes>(std::move(solved));
  state_.cache.put(now, piece.blob, bytes);
  if (piece.is_page) {
    state_.surroundings.submit(store::PutPage{transfer.head.id(), piece.blob, bytes});
  } else {
    transfer.mark(Mark::held, *piece.segment, true);
    unwritten_.push_back({transfer.head.id(), *piece.segment, piece.blob.bytes, bytes});
    unwritten_bytes_ += piece.blob.bytes;
    state_.surroundings.submit(store::PutSegment{transfer.head.id(), *piece.segment, bytes});
  }
  close(transfer, piece);
}

// A new piece takes the place of the spoilt one, so that no packet still on its way for the old one can join it.
void Gatherer::start_over(Time now, Transfer& transfer, Piece& piece) {
  ++failures_;
  failed_at_ = now;
  auto fresh = make_piece(now, transfer, piece.blob);
  fresh->segment = piece.segment;
  fresh->is_page = piece.is_page;
  fresh->failed = true;
  fresh->failed_twice = piece.failed;
  fresh->evidence = std::move(piece.evidence);
  if (!trust_.judge_at_once(now, transfer, piece)) {
    fresh->evidence = std::make_unique<Evidence>(Evidence{piece.decoder, piece.provenance});
  }
  discard(transfer, piece);
  if (fresh->is_page) return transfer.pages.push_back(fresh);
  transfer.unopened.set(*fresh->segment, false);
  transfer.pieces[*fresh->segment] = fresh;
}

void Gatherer::discard(Transfer& transfer, Piece& piece) {
  const std::optional<std::uint32_t> segment = piece.is_page ? std::nullopt : piece.segment;
  close(transfer, piece);
  if (!segment) return;
  retract(state_, transfer, *segment);
  state_.surroundings.submit(store::DiscardPackets{transfer.head.id(), *segment});
}

void Gatherer::drop_tainted(Time now) {
  if (!trust_.shuns_anyone(now)) return;
  for (const auto& transfer : state_.transfers) {
    std::vector<std::shared_ptr<Piece>> tainted;
    for (const auto& [segment, piece] : transfer->pieces) {
      const auto convicted = [&](const Provenance::Supplier& supplier) { return trust_.shuns(now, supplier.peer); };
      if (std::ranges::any_of(piece->provenance.suppliers, convicted)) tainted.push_back(piece);
    }
    for (const auto& piece : tainted) discard(*transfer, *piece);
  }
}

void Gatherer::on_stored(const store::Stored& stored) {
  const auto found = std::ranges::find_if(
      unwritten_, [&](const Unwritten& u) { return u.segment == stored.segment && u.version == stored.version; });
  if (found == unwritten_.end()) return;
  unwritten_bytes_ -= found->size;
  unwritten_.erase(found);
}

void Gatherer::save(Time now) {
  for (const auto& transfer : state_.transfers) {
    for (const auto& [segment, piece] : transfer->pieces) {
      if (transfer->blocked || piece->began_at > now - kSaveAfter || piece->rank_saved == piece->decoder.rank())
        continue;
      store::SavePackets request{transfer->head.id(), segment};
      for (; piece->rank_saved < piece->decoder.rank(); ++piece->rank_saved) {
        request.packets.push_back(code::Packet::copy(piece->decoder.packet(piece->rank_saved)));
      }
      state_.surroundings.submit(std::move(request));
    }
    set_aside(now, *transfer);
  }
}

// Pieces that nobody can add to must not keep others out for good, whether those wait on the disk or in another bundle.
void Gatherer::set_aside(Time now, Transfer& transfer) const {
  if (transfer.blocked || now - transfer.gained_at < kSetAsideAfter) return;
  if (transfer.on_disk.count() == 0 && room().for_unfinished) return;
  std::vector<Piece*> stuck;
  for (const auto& [segment, piece] : transfer.pieces) {
    const bool saved = piece->rank_saved == piece->decoder.rank() && !piece->recalling && !piece->failed;
    if (saved && piece->orders == 0 && now - piece->gained_at >= kSetAsideAfter) stuck.push_back(piece.get());
  }
  std::ranges::stable_sort(stuck, {}, &Piece::gained_at);
  for (Piece* piece : std::span(stuck).first(divide_up(stuck.size(), 16))) {
    const std::uint32_t segment = *piece->segment;
    transfer.on_disk.set(segment, piece->decoder.rank() > 0);
    close(transfer, *piece);
  }
}

}  // namespace kestrel::swarm
