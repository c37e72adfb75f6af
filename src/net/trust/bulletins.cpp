#include "net/trust/bulletins.hpp"

#include "net/trust/seal.hpp"

namespace kestrel::trust {
namespace {

constexpr std::size_t kSealsPerBulletin = kPageBytes / kSealBytes;
constexpr std::size_t kTransfersMax = 4, kHadMax = 64;

}  // namespace

BulletinWriter::BulletinWriter(SharedRecords records, const crypto::Secret& key)
    : records_(std::move(records)),
      key_(key),
      recipients_(recipients_of(*records_)),
      made_(Page::count(records_->summary()) + divide_up(recipients_.size(), kSealsPerBulletin)) {}

ByteView BulletinWriter::next() {
  const std::size_t place = next_++ % made_.size(), pages = Page::count(records_->summary());
  Bytes& bulletin = made_[place];
  if (!bulletin.empty()) return bulletin;
  if (place < pages) return bulletin = encode(Page::of(*records_, static_cast<std::uint32_t>(place)));
  const std::span rest = std::span(recipients_).subspan((place - pages) * kSealsPerBulletin);
  return bulletin = encode(Seals{seal_for(rest.first(std::min(rest.size(), kSealsPerBulletin)), key_)});
}

BulletinReader::News BulletinReader::read(ByteView bulletin, const SharedRecords& own) {
  std::optional<Message> message = decode(bulletin);
  if (!message) return {};
  if (auto* page = std::get_if<Page>(&*message)) return {.records = add(std::move(*page), own)};
  if (const auto* seals = std::get_if<Seals>(&*message)) return {.key = unseal_with(own_keys_, seals->bytes)};
  return {};
}

std::optional<Bytes> BulletinReader::add(Page page, const SharedRecords& own) {
  const Summary records = page.records;
  if (had_.size() == kHadMax) had_.clear();
  if (had_.contains(records)) return std::nullopt;
  if (const auto found = std::ranges::find(transfers_, records, &Transfer::wanted); found != transfers_.end()) {
    std::rotate(found, found + 1, transfers_.end());
  } else if (own->begins_with(records)) {
    had_.insert(records);
    return std::nullopt;
  } else {
    if (transfers_.size() == kTransfersMax) transfers_.erase(transfers_.begin());
    transfers_.emplace_back(records, own);
  }
  if (transfers_.back().add(std::move(page)) != Transfer::Outcome::whole) return std::nullopt;
  had_.insert(records);
  Bytes bytes = transfers_.back().bytes();
  transfers_.pop_back();
  return bytes;
}

}  // namespace kestrel::trust
