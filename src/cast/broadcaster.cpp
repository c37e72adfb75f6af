#include "cast/broadcaster.hpp"

namespace kestrel::cast {

void Broadcaster::close(wire::Slot slot) {
  if (pass_ && pass_->slot() == slot) pass_.reset();
  passed_at_.erase(slot);
}

void Broadcaster::renew_keys() {
  const trust::SharedRecords& records = catalogue_.records();
  pass_.reset();
  if (!records->is_open()) announcement_key_ = suite_.fresh();
  if (!records->bytes().empty()) bulletins_.emplace(records, announcement_key_);
}

// Those that have had no pass go first, the most urgent and then the smallest. Then the one that has waited longest.
const catalogue::Version* Broadcaster::next_version() const {
  const auto rank = [&](const catalogue::Version& version) {
    const auto passed = passed_at_.find(version.slot);
    return std::tuple(passed == passed_at_.end() ? kLongAgo : passed->second, ~version.head->priority,
                      version.head->total_bytes);
  };
  const catalogue::Version* next = nullptr;
  for (const catalogue::Version& version : catalogue_.versions()) {
    if (version.head.validity(*catalogue_.records()) != trust::Validity::valid) continue;
    const bool needed = &catalogue_.latest_of(version) == &version || catalogue_.standing().contains(version.head);
    const bool fit = !version.head->patch && needed && assembler_.at(version.slot).holds_all();
    if (fit && (next == nullptr || rank(version) < rank(*next))) next = &version;
  }
  return next;
}

Time Broadcaster::poll(Time now) {
  // Listeners keep what they have heard of a pass, so a new version need not wait hours for its end.
  if (pass_ && now >= review_at_) {
    review_at_ = now + 1s;
    if (const catalogue::Version* next = next_version(); next == nullptr || next->slot != pass_->slot()) pass_.reset();
  }
  if (pass_) {
    if (const Time due = pass_->poll(now); due != kNever) return due;
    passed_at_[pass_->slot()] = now;
    pass_.reset();
  }
  const catalogue::Version* version = next_version();
  if (version == nullptr) return kNever;
  pass_.emplace(now,
                Broadcast::Settings{medium_, invite_(version->slot), version->slot, link::first_word(suite_.fresh()),
                                    announcement_key_, bulletins_ ? &*bulletins_ : nullptr},
                suite_, assembler_, outputs_);
  return now;
}

}  // namespace kestrel::cast
