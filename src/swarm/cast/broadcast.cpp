#include "swarm/cast/broadcast.hpp"

#include <cmath>

namespace kestrel::cast {
namespace {

constexpr double kIndexShareMax = 0.5;
constexpr Duration kAnnounceGapMax = 900ms;
constexpr double kCorrectionSpare = 16;  // packets, since chance matters more to a short segment
constexpr Duration kTurningTime = 4s;    // for which a listener may hope to finish the version before

double packets_of(const code::Layout& layout) { return std::ceil(Broadcast::kSurplus * (layout.symbols() + 2)); }

}  // namespace

Cipher announcement_cipher(const link::Suite& suite, const crypto::Secret& key, std::uint64_t salt) {
  return Cipher::of_member(suite, crypto::hmac(key, as_bytes("kestrel cast 1 broadcast")), salt);
}

Broadcast::Broadcast(Time now, const Settings& settings, const link::Suite& suite, const assemble::Assembler& assembler,
                     Outputs& outputs)
    : settings_(settings),
      head_(assembler.at(settings.slot).head),
      outputs_(outputs),
      emitter_(suite, settings.invitation, settings.medium.group, assembler.coder(), outputs),
      announcer_(announcement_cipher(suite, settings.announcement_key, settings.salt)),
      index_(*head_),
      began_at_(now),
      announce_at_(now) {
  // It starts anywhere, or else a sender that is often restarted would never reach the last segments.
  std::vector<std::uint32_t> segments(head_->segment_count);
  for (std::uint64_t place = settings.salt / 2; std::uint32_t & segment : segments) segment = place++ % segments.size();
  const Stock stock(assembler, settings.slot, settings.invitation, outputs, /*often=*/true);
  if (!segments.empty()) round_.emplace(stock, std::move(segments));
  if (!settings.corrected.empty()) correction_.emplace(stock, settings.corrected);
  for (const std::uint32_t segment : settings.corrected)
    correction_left_ +=
        kCorrectionSpare +
        packets_of(*code::Layout::of(head_->geometry, assembler.at(settings.slot).blob_of(segment, false).bytes));
  for (const bundle::BlobRef& blob : *assembler.at(settings.slot).blobs) data_bytes_ += blob.bytes;
  bucket_.fill(now, settings.medium.rate, 0);
  read_pages(std::vector(index_.wanted().begin(), index_.wanted().end()));
}

void Broadcast::read_pages(std::span<const bundle::BlobRef> pages) {
  reading_ += pages.size();
  for (const bundle::BlobRef& page : pages) outputs_.submit(store::ReadPage{head_.id(), page});
}

void Broadcast::on_read(const store::BlobRead& read) {
  if (round_) round_->stock().on_read(read);
  if (correction_) correction_->stock().on_read(read);
  if (read.version != head_.id() || reading_ == 0 || !index_.wanted().contains(read.blob)) return;
  --reading_;
  if (!read.bytes) return;
  pages_.push_back({{.page = read.blob}, code::Layout::of(head_->geometry, read.blob.bytes), read.bytes});
  index_bytes_ += packets_of(*pages_.back().layout) * rate::kPacketBytes;
  if (const auto more = index_.add(read.blob, read.bytes)) read_pages(*more);
}

void Broadcast::announce(Time now) {
  const Bytes message = Announcement{invitation(), head_.bytes()}.encode();
  const Envelope envelope{link::Kind::cast_announcement, invitation().id, announcements_++, settings_.salt};
  const double bytes =
      emitter_.send(announcer_.seal(envelope, message)) +
      emitter_.send_tick(
          {.stage = Tick::Stage::running, .whole = true, .one_way = true, .rate = settings_.medium.rate});
  bucket_.spend(bytes);
  // Fragments are often dropped. Narrow symbols would not fit those that listeners have saved.
  emitter_.slice_above(outputs_.datagram_bytes_max(settings_.medium.group));
  announce_at_ = now + std::clamp<Duration>(from_seconds(bytes / kAnnouncementShare / settings_.medium.rate),
                                            kAnnounceEvery, kAnnounceGapMax);
}

double Broadcast::send(Time now, const Plan::Choice& choice, const SharedBytes& blob) {
  const double bytes = emitter_.add_data(now, choice, blob);
  emitter_.send_added();
  return bytes;
}

double Broadcast::send_index(Time now) {
  if (page_ == pages_.size() && reading_ == 0) page_ = 0, index_sent_ = true;
  if (page_ == pages_.size()) return 0;
  const auto& [blob, layout, bytes] = pages_[page_];
  const double sent = send(now, {blob, *layout, page_packets_ % layout->groups()}, bytes);
  if (++page_packets_ >= packets_of(*layout)) page_packets_ = 0, ++page_;
  if (index_sent_) index_credit_ -= sent;
  return sent;
}

double Broadcast::send_data(Time now) {
  const bool corrects = is_correcting() && now >= began_at_ + kTurningTime;
  BroadcastRound& round = corrects ? *correction_ : *round_;
  const auto choice = round.next(now);
  if (!choice) return 0;
  const double sent = send(now, *choice, round.stock().bytes(choice->blob));
  ++packets_;
  corrects ? --correction_left_ : data_bytes_sent_ += choice->layout.symbol_bytes();
  // A late listener waits for the index, and then for data that the index slows. Near this share the sum is least.
  index_credit_ += sent * std::min(std::sqrt(index_bytes_ / (kSurplus * data_bytes_)) / 2, kIndexShareMax);
  return sent;
}

double Broadcast::share_done() const {
  return data_bytes_ > 0 ? settings_.share_done + data_bytes_sent_ / (kSurplus * data_bytes_) : 1;
}

bool Broadcast::is_over(Time now) const {
  return emitter_.worn_out() || (index_sent_ && share_done() >= 1 && now >= began_at_ + kPassMin);
}

Time Broadcast::poll(Time now) {
  if (is_over(now)) return kNever;
  if (now >= announce_at_) announce(now);
  const double rate = settings_.medium.rate;
  bucket_.fill(now, rate, std::max(3 * to_seconds(kRest) * rate, rate::kPacketBytes));
  while (bucket_.credit() >= 0) {
    const double sent = !index_sent_ || index_credit_ > 0 || !round_ ? send_index(now) : send_data(now);
    if (sent == 0) break;
    bucket_.spend(sent);
  }
  return std::min(announce_at_, std::max(now + kRest, bucket_.ready_at(rate)));
}

}  // namespace kestrel::cast
