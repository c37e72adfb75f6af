#include "fleet/census/parting.hpp"

#include <algorithm>

namespace kestrel::census {
namespace {

// It gives up if no card has been taken for the first of these. Under a small cap, many cards may take the second.
constexpr Duration kPatience = 5s, kPartingMax = 30s;
constexpr Duration kRoundEvery = 150ms, kDialAfter = 400ms;

}  // namespace

// A peer that is cut off, or is where cards end, has nobody to wait for.
Parting::Parting(Time now, Neighbours& neighbours, const Touch& touch, Absentees& absentees)
    : neighbours_(neighbours),
      touch_(touch),
      absentees_(absentees),
      began_at_(now),
      until_(absentees.onward().empty() ? now : now + kPatience) {}

void Parting::on(Time now, const HandoverReceipt& receipt) {
  if (std::ranges::count(taken_, receipt) > 0) return;
  taken_.push_back(receipt);
  until_ = std::min(now + kPatience, began_at_ + kPartingMax);
}

bool Parting::is_taken(const SharedBytes& own_card) const {
  return !own_card || std::ranges::count(taken_, HandoverReceipt::of(*own_card)) > 0;
}

bool Parting::is_over(Time now, const SharedBytes& own_card) const {
  return now >= until_ || (is_taken(own_card) && !absentees_.owes_any());
}

Time Parting::poll(Time now, const SharedBytes& own_card) {
  if (now >= sent_at_ + kRoundEvery) {
    sent_at_ = now;
    // Its nearer neighbours may have gone, and a first contact that has just answered has not told its distance yet.
    std::vector<link::ConnectionId> heirs = dialled_ ? touch_.connected_contacts() : std::vector<link::ConnectionId>{};
    if (!absentees_.onward().empty()) std::ranges::copy(absentees_.heirs(), std::back_inserter(heirs));
    std::ranges::sort(heirs);
    heirs.erase(std::ranges::unique(heirs).begin(), heirs.end());
    // A cap lets only the first of a round through, so the heirs take turns at being first.
    if (!heirs.empty()) std::swap(heirs.front(), heirs[neighbours_.random().below(heirs.size())]);
    for (const link::ConnectionId heir : heirs) {
      if (!is_taken(own_card)) neighbours_.send(now, heir, Handover{{.card = own_card, .gone_since = now}});
      absentees_.hand_latest_on(now, heir);
    }
  }
  return std::min(sent_at_ + kRoundEvery, std::max(until_, now + 1us));
}

std::vector<link::Address> Parting::take_contacts_to_dial(Time now) {
  if (now < began_at_ + kDialAfter || std::exchange(dialled_, true)) return {};
  std::vector<link::Address> contacts = touch_.contacts();
  for (const link::ConnectionId each : neighbours_.all()) {
    if (const auto connected = touch_.as_contact(each)) std::erase(contacts, *connected);
  }
  return contacts;
}

}  // namespace kestrel::census
