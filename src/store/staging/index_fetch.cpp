#include "store/staging/index_fetch.hpp"

#include "patch/index_edits.hpp"

namespace kestrel::store {
namespace {

constexpr Duration kReadAgainEvery = 10s, kSyncDelay = 200ms;

}  // namespace

IndexFetch::IndexFetch(const Context& context, SavedVersion& version)
    : context_(context), version_(version), assembler_(*version.head()), arriving_(context.disk, version) {}

Status IndexFetch::start(const std::vector<VersionId>& earlier) {
  records::StoredPages own =
      KESTREL_TRY(records::read_pages(context_.disk, context_.config.state, version_.head().id()));
  const std::size_t own_count = own.pages.size();
  at_hand_ = std::move(own.pages);
  if (!version_.ledger().indexed) saved_ = arriving_.read_packets();
  doubts_disk_ = !own.sound || version_.ledger().indexed;
  for (const VersionId& id : earlier) {
    if (auto stored = records::read_pages(context_.disk, context_.config.state, id)) at_hand_.merge(stored->pages);
  }
  const bundle::Head& head = *version_.head();
  std::vector first(assembler_.wanted().begin(), assembler_.wanted().end());
  if (!at_hand_.contains(head.root) && patch::has_base_of_edits(head, at_hand_) &&
      std::erase(first, head.edits->page) > 0) {
    awaiting_edits_ = std::exchange(first, {head.edits->page});
  }
  seek(std::move(first));
  if (!own.sound || !done() || assembler_.pages().size() != own_count) version_.set_indexed(false);
  return {};
}

void IndexFetch::put(const BlobRef& page, const SharedBytes& bytes) {
  if (refusal_ || !bytes || !assembler_.wanted().contains(page)) return;
  at_hand_[page] = bytes;
  seek({page});
  if (!done()) arriving_.add_page(*bytes);
}

void IndexFetch::save(const SavePagePackets& request) {
  if (assembler_.wanted().contains(request.page)) arriving_.add_packets(request.page, request.packets);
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
    at_hand_.merge(own->pages);
  std::vector<BlobRef> found;
  std::ranges::copy_if(assembler_.wanted(), std::back_inserter(found),
                       [&](const BlobRef& page) { return at_hand_.contains(page); });
  seek(std::move(found));
  return now;
}

void IndexFetch::seek(std::vector<BlobRef> pages) {
  PagesWanted wanted{.version = version_.head().id()};
  for (std::size_t i = 0; i < pages.size(); ++i) {
    const auto found = at_hand_.find(pages[i]);
    if (found == at_hand_.end()) {
      wanted.pages.push_back({.blob = pages[i], .saved = std::move(saved_[pages[i]])});
    } else if (const auto more = assembler_.add(found->first, found->second)) {
      pages.insert(pages.end(), more->begin(), more->end());
      if (awaiting_edits_.empty() || found->first != version_.head()->edits->page) continue;
      at_hand_.merge(patch::apply_index_edits(*found->second, at_hand_));
      std::ranges::copy(std::exchange(awaiting_edits_, {}), std::back_inserter(pages));
    } else {
      refusal_ = more.error();
      return;
    }
  }
  if (!wanted.pages.empty()) context_.outputs.notify(std::move(wanted));
}

Result<bundle::Index> IndexFetch::finish() const {
  if (refusal_) return tl::unexpected(*refusal_);
  return assembler_.finish();
}

}  // namespace kestrel::store
