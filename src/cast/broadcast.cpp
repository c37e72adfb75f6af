#include "cast/broadcast.hpp"

namespace kestrel::cast {
namespace {

// Packets for each symbol. At 30% loss one pass is then nearly always enough, and at 35% it is for most segments.
constexpr double kSurplus = 1.75;
constexpr double kIndexShare = 0.02, kAnnouncementShare = 0.01;  // of the rate, at most
constexpr Duration kAnnounceEvery = 100ms, kAnnounceGapMax = 900ms, kIndexEvery = 1s;
constexpr Duration kLeadIn = 300ms;  // for listeners to open a version that is new to them
constexpr Duration kPassMin = 2s, kRest = 4ms;
constexpr std::size_t kPagesAtOnce = 8;

}  // namespace

Cipher announcement_cipher(const link::Suite& suite, const crypto::Secret& fleet_secret, std::uint64_t salt) {
  return Cipher::of_member(suite, crypto::hmac(fleet_secret, as_bytes("kestrel cast 1 broadcast")), salt);
}

Broadcast::Broadcast(Time now, const Settings& settings, const link::Suite& suite, const assemble::Assembler& assembler,
                     Outputs& outputs)
    : settings_(settings),
      head_(assembler.at(settings.slot).head),
      outputs_(outputs),
      emitter_(suite, settings.invitation, settings.medium.group, assembler.coder(), outputs),
      announcer_(announcement_cipher(suite, settings.medium.fleet_secret, settings.salt)),
      stock_(assembler, settings.slot, outputs),
      index_(*head_),
      began_at_(now),
      announce_at_(now),
      index_at_(now) {
  plan_.set_conditions(
      {.survival = 1 / kSurplus, .packets_per_second = settings.medium.rate / rate::kPacketBytes, .pads = false});
  bucket_.fill(now, settings.medium.rate, 0);
  read_pages(std::array{head_->root});
}

void Broadcast::read_pages(std::span<const bundle::BlobRef> pages) {
  reading_ += pages.size();
  for (const bundle::BlobRef& page : pages) outputs_.submit(store::ReadPage{head_.id(), page});
}

void Broadcast::on_read(const store::BlobRead& read) {
  stock_.on_read(read);
  if (read.version != head_.id() || reading_ == 0 || !index_.wanted().contains(read.blob)) return;
  --reading_;
  if (!read.bytes || std::ranges::count(pages_, read.blob) > 0) return;
  pages_.push_back(read.blob);
  index_bytes_ += read.blob.bytes;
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
  announce_at_ = now + std::clamp<Duration>(from_seconds(bytes / kAnnouncementShare / settings_.medium.rate),
                                            kAnnounceEvery, kAnnounceGapMax);
  plan_.trim(now);
  stock_.trim(now);
}

void Broadcast::order(Time now) {
  Report wanted{.end = emitter_.counter()};
  if (pages_ordered_ == pages_.size() && reading_ == 0 &&
      now >= index_at_ + std::max<Duration>(kIndexEvery, from_seconds(kSurplus * index_bytes_ / kIndexShare /
                                                                      settings_.medium.rate))) {
    pages_ordered_ = 0;
    index_at_ = now;
  }
  for (std::size_t sending = plan_.urgent(); sending < kPagesAtOnce && pages_ordered_ < pages_.size(); ++sending)
    wanted.needs.push_back({{.page = pages_[pages_ordered_++]}});
  const bool has_led_in =
      segments_ordered_ > 0 || (now >= began_at_ + kLeadIn && reading_ == 0 && plan_.idle() && wanted.needs.empty());
  if (has_led_in && plan_.asking() && segments_ordered_ < head_->segment_count) {
    wanted.runs.push_back(
        {segments_ordered_, std::min(Report::kSegmentsMax, head_->segment_count - segments_ordered_)});
    segments_ordered_ += wanted.runs.back().count;
  }
  if (!wanted.needs.empty() || !wanted.runs.empty()) plan_.on_report(now, 0, false, wanted);
}

Time Broadcast::poll(Time now) {
  if (now >= announce_at_) announce(now);
  const double rate = settings_.medium.rate;
  bucket_.fill(now, rate, std::max(3 * to_seconds(kRest) * rate, rate::kPacketBytes));
  if (bucket_.credit() >= 0) order(now);
  while (bucket_.credit() >= 0) {
    const auto choice = plan_.next(now, emitter_.counter());
    const bool over =
        !choice && plan_.idle() && segments_ordered_ == head_->segment_count && now >= began_at_ + kPassMin;
    if (over) return kNever;
    if (!choice) break;
    bucket_.spend(emitter_.send_data(now, *choice, stock_.bytes(choice->blob), rate::Half::neither));
    packets_ += choice->blob.page ? 0 : 1;
  }
  return std::min(announce_at_, std::max(now + kRest, bucket_.ready_at(rate)));
}

}  // namespace kestrel::cast
