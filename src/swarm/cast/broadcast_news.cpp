#include "swarm/cast/broadcast_news.hpp"

#include <set>

namespace kestrel::cast {
namespace {

constexpr std::size_t kLatestHeads = 4;  // have every other turn, so that a long history does not hold up what is new

}  // namespace

BroadcastNews::BroadcastNews(const Broadcast::Medium& medium, link::Suite& suite, Outputs& outputs)
    : medium_(medium),
      suite_(suite),
      outputs_(outputs),
      id_(static_cast<CastId>(link::first_word(suite.fresh()) << 1 | static_cast<unsigned>(Scope::routed))),
      salt_(link::first_word(suite.fresh())) {}

void BroadcastNews::set_records(const trust::SharedRecords& records) {
  if (!records->is_open()) key_ = suite_.fresh();
  if (!records->bytes().empty()) bulletins_.emplace(records, key_);
}

void BroadcastNews::set_heads(const std::vector<bundle::SignedHead>& heads) {
  std::set<bundle::VersionId> fresh;
  for (const bundle::SignedHead& head : heads) fresh.insert(head.id());
  std::erase_if(heads_, [&](const bundle::SignedHead& head) { return fresh.erase(head.id()) == 0; });
  for (const bundle::SignedHead& head : heads) {
    if (fresh.contains(head.id())) heads_.insert(heads_.begin(), head);
  }
}

Duration BroadcastNews::send(link::Kind kind, const crypto::Secret& key, ByteView message) {
  Cipher cipher = announcement_cipher(suite_, key, ++salt_);
  const ByteView datagram = cipher.seal({kind, id_, 0, salt_}, message);
  outputs_.multicast(Scope::routed, medium_.group, datagram);
  const auto bytes = static_cast<double>(datagram.size() + medium_.group.header_bytes());
  bytes_ += bytes;
  return from_seconds(bytes / Broadcast::kAnnouncementShare / medium_.rate);
}

Time BroadcastNews::poll(Time now) {
  // A small fleet's bulletins go round no faster than announcements do.
  for (bulletin_at_ = std::max(bulletin_at_, now - Broadcast::kRest); bulletins_ && bulletin_at_ <= now;) {
    bulletin_at_ += std::max(send(link::Kind::cast_bulletin, medium_.fleet_secret, bulletins_->next()),
                             Broadcast::kAnnounceEvery / static_cast<int>(bulletins_->size()));
  }
  if (!heads_.empty() && head_at_ <= now) {
    const std::size_t among = heads_sent_ % 2 == 0 ? std::min(kLatestHeads, heads_.size()) : heads_.size();
    const Announcement announcement{{.id = id_}, heads_[heads_sent_++ / 2 % among].bytes()};
    head_at_ =
        now + std::max(send(link::Kind::cast_announcement, key_, announcement.encode()), Broadcast::kAnnounceEvery);
  }
  return std::min(bulletins_ ? bulletin_at_ : kNever, heads_.empty() ? kNever : head_at_);
}

}  // namespace kestrel::cast
