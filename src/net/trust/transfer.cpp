#include "net/trust/transfer.hpp"

namespace kestrel::trust {
namespace {

constexpr std::size_t kFewBytes = 4 * kPageBytes;  // cost less than one more round trip

}  // namespace

Transfer::Transfer(const Edition& wanted, SharedRecords own_records, std::shared_ptr<const Transfer> earlier)
    : wanted_(wanted), own_(std::move(own_records)), earlier_(std::move(earlier)) {
  if (earlier_ && earlier_->earlier_) earlier_ = earlier_->earlier_;  // it never got to use that
  const std::size_t start = own().edition.summary.bytes, all = wanted.summary.bytes;
  const bool may_have_grown = start < all && own().edition.entries < wanted.entries;
  enter(may_have_grown && all - start <= wanted.index_bytes() + kFewBytes ? Stage::end : Stage::index);
}

bool Transfer::has(std::size_t start, std::size_t end) const {
  const auto at = [&](std::size_t offset) { return had_.begin() + static_cast<std::ptrdiff_t>(offset); };
  return end <= had_.size() && std::find(at(start), at(end), false) == at(end);
}

std::map<Mark, Transfer::Place> Transfer::places_in(const Edition& edition, ByteView text) {
  std::map<Mark, Place> places;
  std::size_t start = edition.index_bytes();
  for (Reader in(text.first(start)); in.left() > 0;) {
    const auto mark = in.array<sizeof(Mark)>();
    const std::size_t bytes = in.fixed<std::uint32_t>();
    if (start + bytes > text.size()) break;
    places[mark] = {std::exchange(start, start + bytes), bytes};
  }
  return places;
}

void Transfer::borrow(const Edition& edition, ByteView text, const std::vector<bool>* had) {
  const std::map<Mark, Place> theirs = places_in(edition, text);
  for (const auto& [mark, place] : places_in(wanted_, text_)) {
    const auto found = theirs.find(mark);
    if (found == theirs.end() || found->second.bytes != place.bytes) continue;
    for (std::size_t i = 0; i < place.bytes; ++i) {
      const std::size_t from = found->second.start + i, to = place.start + i;
      if (had_[to] || (had != nullptr && !(*had)[from])) continue;
      text_[to] = text[from];
      had_[to] = true;
    }
  }
}

void Transfer::enter(Stage stage) {
  const std::size_t all = wanted_.text_bytes(), index = wanted_.index_bytes();
  stage_ = stage == Stage::index && all <= kFewBytes ? Stage::all : stage;
  if (stage_ == Stage::gaps) {
    borrow(own().edition, own().text, nullptr);
    if (const auto last = std::exchange(earlier_, nullptr); last && last->has(0, last->wanted_.index_bytes() + 1))
      borrow(last->wanted_, last->text_, &last->had_);
  }
  const std::size_t start = stage_ == Stage::end ? index + own().entries().size() : 0;
  const std::size_t end = stage_ == Stage::index ? index + 1 : all;
  for (auto page = static_cast<std::uint32_t>(start / kPageBytes); page * kPageBytes < end; ++page) {
    const bool is_borrowed = stage_ == Stage::gaps && has(page * kPageBytes, std::min((page + 1) * kPageBytes, all));
    if (!came_.contains(page) && !is_borrowed) missing_.insert(page);
  }
}

Transfer::Outcome Transfer::add(const Page& page) {
  if (!came_.insert(page.number).second) return Outcome::nothing_new;
  text_.resize(wanted_.text_bytes());
  had_.resize(text_.size());
  const auto start = static_cast<std::ptrdiff_t>(page.number * kPageBytes);
  std::ranges::copy(page.bytes, text_.begin() + start);
  std::fill_n(had_.begin() + start, page.bytes.size(), true);
  missing_.erase(page.number);
  while (missing_.empty()) {
    for (std::size_t i = 0; stage_ == Stage::end && i < own().entries().size(); ++i) {
      if (const std::size_t to = wanted_.index_bytes() + i; !had_[to]) text_[to] = own().entries()[i];
    }
    if (stage_ != Stage::index && Summary::of(entries()) == wanted_.summary) return Outcome::whole;
    if (stage_ == Stage::all) {
      came_.clear();
      had_.clear();
      enter(Stage::all);
      return Outcome::spoilt;
    }
    enter(static_cast<Stage>(static_cast<int>(stage_) + 1));
  }
  return Outcome::gained;
}

std::vector<std::uint32_t> Transfer::missing() const {
  const auto count = static_cast<std::ptrdiff_t>(std::min(missing_.size(), kPagesPerRequest));
  return {missing_.begin(), std::next(missing_.begin(), count)};
}

}  // namespace kestrel::trust
