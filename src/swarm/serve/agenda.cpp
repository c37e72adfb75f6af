#include "swarm/serve/agenda.hpp"

#include "core/base/random.hpp"

namespace kestrel::serve {

using catalogue::Digest;

Agenda::Agenda(const catalogue::Catalogue& catalogue, std::uint64_t salt)
    : catalogue_(&catalogue), salt_(salt), began_at_(catalogue.newest_count()) {
  for (const auto& [name, topic] : catalogue.topics()) waiting_.emplace_hint(waiting_.end(), name, Item{&topic});
}

void Agenda::add(const std::string& name, bool named) {
  const auto topic = catalogue_->topics().find(name);
  if (topic == catalogue_->topics().end()) return;
  items_.try_emplace(name, Item{&topic->second}).first->second.named |= named;
  unsaid_ -= std::min(unsaid_, waiting_.erase(name));
}

bool Agenda::suspect(const std::string& name) {
  return !items_.contains(name) && waiting_.try_emplace(name, Item{&catalogue_->topics().at(name)}).second;
}

Digest Agenda::with_all(Digest digest) const {
  for (const auto& [name, heads] : catalogue_->standing().by_name()) {
    for (const bundle::SignedHead& head : heads) digest.toggle(head);
  }
  return digest;
}

// A peer that is starting finds its heads one by one, and the neighbour has most likely had them all along.
void Agenda::on_changed(std::span<const std::string> names) {
  const auto more = std::ranges::count_if(names, std::bind_front(&Agenda::suspect, this));
  unsaid_ += more;
  if (more == 0 || !theirs_) return;
  const Digest difference = with_all(*theirs_);
  std::erase_if(waiting_, [&](const auto& entry) { return !difference.may_have(entry.first); });
}

void Agenda::compare(const Digest& theirs) {
  const Digest difference = with_all(*(theirs_ = theirs));
  asked_for_fine_ |= theirs.is_fine() || !difference.empty();
  waiting_.clear();
  for (const auto& [name, topic] : catalogue_->topics()) {
    if (difference.may_have(name)) suspect(name);
  }
}

// A digest is answered in kind, so whoever needs the neighbour's sends its own.
Agenda::Detail Agenda::detail_needed() const {
  if (asked_for_fine_ || said_ == Detail::fine || (theirs_ && has_backlog())) return Detail::fine;
  return theirs_ || has_backlog() ? Detail::rough : said_;
}

bool Agenda::owes_digest() const {
  return detail_needed() > said_ || (said_ != Detail::none && unsaid_ > catalogue::kFewHeads);
}

Digest Agenda::take_digest() {
  said_ = detail_needed();
  unsaid_ = 0;
  return with_all(said_ == Detail::fine ? Digest::fine(catalogue_->topics().size()) : Digest::rough());
}

bool Agenda::take_up(const std::function<std::uint64_t(const std::string&)>& urgency) {
  if (waiting_.empty() || awaits_digest()) return false;
  std::vector<std::tuple<std::uint64_t, std::uint64_t, std::uint64_t, std::string>> line;
  line.reserve(waiting_.size());
  for (const auto& [name, item] : waiting_) {
    const std::uint64_t changed_at = item.topic->changed_at;
    const bool is_new = changed_at + catalogue::kFewHeads > began_at_;
    line.emplace_back(urgency(name), is_new ? changed_at : 0, Random::mix(salt_ + changed_at), name);
  }
  std::ranges::sort(line, std::greater{});
  line.resize(std::min(line.size(), catalogue::kFewHeads));
  for (const auto& next : line) add(std::get<std::string>(next));
  return true;
}

}  // namespace kestrel::serve
