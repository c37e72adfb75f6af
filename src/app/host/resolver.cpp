#include "app/host/resolver.hpp"

#include <thread>

#include "app/host/threads.hpp"

namespace kestrel::host {

Resolver::Resolver(const std::vector<HostPort>& contacts, std::shared_ptr<Mailbox> mailbox, Warn warn, LookUp look)
    : mailbox_(std::move(mailbox)), warn_(std::move(warn)), look_up_(std::move(look)) {
  for (const HostPort& place : contacts) {
    const auto address = literal_address(place);
    contacts_[place] = address ? Contact{.addresses = {*address}, .literal = address} : Contact{};
  }
}

void Resolver::poll(Time now, bool cut_off) {
  for (auto& [place, contact] : contacts_) {
    if (contact.asking || now < contact.asked_at + (cut_off || contact.failing ? kRetryEvery : kRefreshEvery)) continue;
    contact.asked_at = now;
    if (contact.literal && !needs_nat64(*contact.literal)) {
      answer(place, std::vector{*contact.literal});
      continue;
    }
    // A look-up cannot be cancelled. On a thread that nobody waits for, it holds up neither other names nor the exit.
    contact.asking = try_detach([this, mailbox = mailbox_, look = look_up_, name = place] {
      mailbox->post([this, name, found = look(name)] { answer(name, found); });
    });
  }
}

void Resolver::answer(const HostPort& place, Result<std::vector<link::Address>> found) {
  Contact& contact = contacts_.at(place);
  contact.asking = false;
  const bool was_failing = std::exchange(contact.failing, !found);
  if (!found) {
    if (!was_failing) warn_(found.error().message + ". Will keep trying");
    return;
  }
  std::ranges::sort(*found);
  changed_ = changed_ || *found != contact.addresses;
  contact.addresses = std::move(*found);
}

std::vector<link::Address> Resolver::addresses() const {
  std::vector<link::Address> all;
  for (const auto& [place, contact] : contacts_)
    all.insert(all.end(), contact.addresses.begin(), contact.addresses.end());
  return all;
}

std::vector<std::vector<link::Address>> Resolver::by_name() const {
  std::vector<std::vector<link::Address>> names;
  names.reserve(contacts_.size());
  for (const auto& [place, contact] : contacts_) names.push_back(contact.addresses);
  return names;
}

link::Address Resolver::first_address(const HostPort& contact) const {
  const std::vector<link::Address>& addresses = contacts_.at(contact).addresses;
  return addresses.empty() ? link::Address{} : addresses.front();
}

std::vector<HostPort> Resolver::besides(const std::vector<link::Address>& addresses) const {
  std::vector<HostPort> places;
  for (const auto& [place, contact] : contacts_) {
    if (std::ranges::find_first_of(contact.addresses, addresses) == contact.addresses.end()) places.push_back(place);
  }
  return places;
}

bool Resolver::has_unresolved() const {
  return std::ranges::any_of(contacts_, [](const auto& entry) { return entry.second.addresses.empty(); });
}

}  // namespace kestrel::host
