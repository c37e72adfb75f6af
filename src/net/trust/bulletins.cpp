#include "net/trust/bulletins.hpp"

#include "core/crypto/aead.hpp"
#include "net/trust/seal.hpp"

namespace kestrel::trust {
namespace {

constexpr std::size_t kSealsPerBulletin = kPageBytes / kSealBytes;
constexpr std::size_t kTransfersMax = 4, kHadMax = 64;

crypto::Aead page_cipher(const crypto::Secret& key) {
  return {crypto::Cipher::chacha20_poly1305, crypto::hmac(key, as_bytes("kestrel trust 1 settings"))};
}

}  // namespace

BulletinWriter::BulletinWriter(SharedRecords records, const crypto::Secret& key)
    : records_(std::move(records)),
      key_(key),
      recipients_(recipients_of(*records_)),
      made_(Page::count(records_->book(Part::rules).edition) + divide_up(recipients_.size(), kSealsPerBulletin) +
            Page::count(records_->book(Part::settings).edition)) {}

ByteView BulletinWriter::next() {
  const auto place = static_cast<std::uint32_t>(next_++ % made_.size());
  Bytes& bulletin = made_[place];
  if (!bulletin.empty()) return bulletin;
  const Book &rules = records_->book(Part::rules), &settings = records_->book(Part::settings);
  const std::size_t seals_from = Page::count(rules.edition), seals_end = made_.size() - Page::count(settings.edition);
  if (place < seals_from) return bulletin = encode(Page::of(rules, place));
  if (place < seals_end) {
    const std::span rest = std::span(recipients_).subspan((place - seals_from) * kSealsPerBulletin);
    return bulletin = encode(Seals{seal_for(rest.first(std::min(rest.size(), kSealsPerBulletin)), key_)});
  }
  bulletin = encode(Page::of(settings, static_cast<std::uint32_t>(place - seals_end)));
  if (records_->is_open()) return bulletin;
  SealedPage sealed{place, Bytes(bulletin.size() + crypto::kTagBytes)};
  page_cipher(key_).seal(place, {}, bulletin, sealed.bytes);
  return bulletin = encode(std::move(sealed));
}

BulletinReader::News BulletinReader::read(ByteView bulletin, const SharedRecords& own) {
  std::optional<Message> message = decode(bulletin);
  if (auto* sealed = message ? std::get_if<SealedPage>(&*message) : nullptr) {
    if (!key_ || !page_cipher(*key_).open(sealed->number, {}, sealed->bytes)) return {};
    message = decode(ByteView(sealed->bytes).first(sealed->bytes.size() - crypto::kTagBytes));
  }
  if (!message) return {};
  if (const auto* page = std::get_if<Page>(&*message)) return {.records = add(*page, own)};
  const auto* seals = std::get_if<Seals>(&*message);
  const auto key = seals != nullptr ? unseal_with(own_keys_, seals->bytes) : std::nullopt;
  if (key) key_ = key;
  return {.key = key};
}

std::optional<Bytes> BulletinReader::add(const Page& page, const SharedRecords& own) {
  const Edition& edition = page.edition;
  // Settings that came before their signer was known have been left out.
  const Edition& rules = own->book(Part::rules).edition;
  if (std::exchange(rules_, rules) != rules || had_.size() == kHadMax) had_.clear();
  if (had_.contains(edition)) return std::nullopt;
  if (const auto found = std::ranges::find(transfers_, edition, &Transfer::wanted); found != transfers_.end()) {
    std::rotate(found, found + 1, transfers_.end());
  } else if (own->book(edition.part).begins_with(edition)) {
    had_.insert(edition);
    return std::nullopt;
  } else {
    if (transfers_.size() == kTransfersMax) transfers_.erase(transfers_.begin());
    transfers_.emplace_back(edition, own);
  }
  if (transfers_.back().add(page) != Transfer::Outcome::whole) return std::nullopt;
  had_.insert(edition);
  Bytes bytes = to_bytes(transfers_.back().entries());
  transfers_.pop_back();
  return bytes;
}

}  // namespace kestrel::trust
