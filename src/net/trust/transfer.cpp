#include "net/trust/transfer.hpp"

namespace kestrel::trust {

Transfer::Transfer(const Summary& wanted, SharedRecords own)
    : wanted_(wanted),
      own_(std::move(own)),
      guessed_(own_->summary().bytes < wanted.bytes ? own_->summary().bytes / kPageBytes : 0) {}

Transfer::Outcome Transfer::add(Page page) {
  if (!pages_.emplace(page.number, std::move(page.bytes)).second) return Outcome::nothing_new;
  if (!missing().empty()) return Outcome::gained;
  if (Summary::of(bytes()) == wanted_) return Outcome::whole;
  guessed_ = 0;
  if (!missing().empty()) return Outcome::gained;
  pages_.clear();
  return Outcome::spoilt;
}

std::vector<std::uint32_t> Transfer::missing() const {
  std::vector<std::uint32_t> numbers;
  for (std::uint32_t number = guessed_; number < Page::count(wanted_) && numbers.size() < kPagesPerRequest; ++number) {
    if (!pages_.contains(number)) numbers.push_back(number);
  }
  return numbers;
}

Bytes Transfer::bytes() const {
  Bytes all = to_bytes(own_->bytes().first(guessed_ * kPageBytes));
  all.resize(wanted_.bytes);
  for (const auto& [number, page] : pages_) std::ranges::copy(page, ByteSpan(all).subspan(number * kPageBytes).begin());
  return all;
}

}  // namespace kestrel::trust
