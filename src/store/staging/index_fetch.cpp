#include "store/staging/index_fetch.hpp"

namespace kestrel::store {
namespace {

constexpr Duration kReadAgainEvery = 10s, kSyncDelay = 200ms;

}  // namespace

IndexFetch::IndexFetch(const Context& context, SavedVersion& version)
    : context_(context), version_(version), gatherer_(*version.head()), arriving_(context.disk, version) {}

Status IndexFetch::start(const std::vector<VersionId>& earlier) {
  records::StoredPages own =
      KESTREL_TRY(records::read_pages(context_.disk, context_.config.state, version_.head().id()));
  const std::size_t own_count = own.pages.size();
  gatherer_.at_hand = std::move(own.pages);
  if (!version_.ledger().indexed) saved_ = arriving_.read_packets();
  doubts_disk_ = !own.sound || version_.ledger().indexed;
  for (const VersionId& id : earlier) {
    if (auto stored = records::read_pages(context_.disk, context_.config.state, id))
      gatherer_.at_hand.merge(stored->pages);
  }
  ask_for(gatherer_.begin());
  if (!own.sound || !done() || gatherer_.assembler().pages().size() != own_count) version_.set_indexed(false);
  return {};
}

void IndexFetch::put(const BlobRef& page, const SharedBytes& bytes) {
  if (refusal_ || !bytes || !gatherer_.assembler().wanted().contains(page)) return;
  gatherer_.at_hand[page] = bytes;
  ask_for(gatherer_.take({page}));
  if (!done()) arriving_.add_page(*bytes);
}

void IndexFetch::save(const SavePagePackets& request) {
  if (gatherer_.assembler().wanted().contains(request.page)) arriving_.add_packets(request.page, request.packets);
}

Time IndexFetch::step(Time now) {
  if (sync_at_ == kNever && arriving_.unsynced()) sync_at_ = now + kSyncDelay;
  if (now >= sync_at_) flush();
  return std::min(sync_at_, read_again(now));
}

void IndexFetch::flush() {
  if (arriving_.unsynced()) arriving_.sync();
  sync_at_ = kNever;
}

Time IndexFetch::read_again(Time now) {
  if (!doubts_disk_ || done()) return kNever;
  if (read_at_ == kNever) read_at_ = now + kReadAgainEvery;
  if (now < read_at_) return read_at_;
  read_at_ = kNever;
  if (auto own = records::read_pages(context_.disk, context_.config.state, version_.head().id()))
    gatherer_.at_hand.merge(own->pages);
  std::vector<BlobRef> found;
  std::ranges::copy_if(gatherer_.assembler().wanted(), std::back_inserter(found),
                       [&](const BlobRef& page) { return gatherer_.at_hand.contains(page); });
  ask_for(gatherer_.take(std::move(found)));
  return now;
}

void IndexFetch::ask_for(const Result<std::vector<BlobRef>>& missing) {
  if (!missing) return void(refusal_ = missing.error());
  PagesWanted wanted{.version = version_.head().id()};
  for (const BlobRef& page : *missing) wanted.pages.push_back({.blob = page, .saved = std::move(saved_[page])});
  if (!wanted.pages.empty()) context_.outputs.notify(std::move(wanted));
}

Result<bundle::Index> IndexFetch::finish() const {
  if (refusal_) return tl::unexpected(*refusal_);
  return gatherer_.assembler().finish();
}

}  // namespace kestrel::store
