#include "app/node/search.hpp"

#include <cmath>

#include "app/node/patching.hpp"
#include "net/membership/addresses.hpp"
#include "net/membership/contacts.hpp"

namespace kestrel::node {
namespace {

using wire::SearchMessage;

constexpr Duration kQuietBefore = 1s, kGapFirst = 1s, kGapMax = 1min;
constexpr Duration kRelayLasts = 4s;  // longer than a question takes to come round again
constexpr std::size_t kFanOut = 8, kCopies = 4, kLeadsMax = 2, kDialsMax = 8, kRelayedMax = 256;
// Two who can meet have done so by then. A lead counts for as many tries again, since most may be lost.
constexpr unsigned kTriesToMeet = 4;

}  // namespace

bool Search::is_hard_to_find(const assemble::Assembly& version) const {
  const bundle::SignedHead& head = version.head;
  const bool selective = version.relayed || !head->audience.empty() || !catalogue_.choice().patterns().empty() ||
                         passed_.contains(head->name);
  if (!selective || head->patch || !version.lacking() || !version.takes_data()) return false;
  return std::ranges::none_of(fetcher_.parents(), [&](const fetch::Parent& parent) {
    const fetch::Offer* offer = parent.offers.find(head.id());
    return offer != nullptr && offer->whole() && parent.near && parent.reliability.dependable();
  });
}

void Search::review(Time now) {
  std::map<bundle::VersionId, Own> searches;
  for (const assemble::Assembly& version : assembler_.assemblies()) {
    if (!is_hard_to_find(version) || now - activity_of(version, catalogue_, assembler_).gained_at < kQuietBefore)
      continue;
    const bundle::VersionId& id = version.head.id();
    Own& own = searches[id] = own_.contains(id) ? own_.at(id) : Own{now + kQuietBefore};
    if (now < own.ask_at) continue;
    const auto hops = static_cast<std::uint8_t>(std::min<unsigned>(own.tries + 1, SearchMessage::kHopsMax));
    spread(now, {SearchMessage::Kind::question, hops, id, endpoint_.id()}, std::nullopt);
    plead(now, id, own);
    dialled_.clear();
    own.ask_at = now + from_seconds(std::min(to_seconds(kGapMax), to_seconds(kGapFirst) * std::pow(1.5, own.tries++)));
  }
  own_ = std::move(searches);
}

void Search::plead(Time now, const bundle::VersionId& id, const Own& own) {
  const std::optional<GoBetween>& other = own.go_between;
  if (!other || own.tries < kTriesToMeet || own.tries > other->tries + kTriesToMeet) return;
  const auto serves = [&](const fetch::Parent& parent) {
    const fetch::Offer* offer = parent.offers.find(id);
    return offer != nullptr && offer->whole() && parent.reliability.dependable();
  };
  if (contacts_.contains(other->connection) && std::ranges::none_of(fetcher_.parents(), serves))
    send(now, other->connection, {SearchMessage::Kind::plea, 0, id, endpoint_.id()});
}

std::vector<const assemble::Assembly*> Search::sought() const {
  std::vector<const assemble::Assembly*> versions;
  for (const auto& [id, own] : own_) {
    const catalogue::Version* version = catalogue_.find(id);
    if (version != nullptr && own.tries > 0) versions.push_back(&assembler_.at(version->slot));
  }
  return versions;
}

bool Search::on_message(Time now, link::ConnectionId from, ByteView message) {
  std::optional<SearchMessage> parsed = SearchMessage::parse(message);
  if (!parsed) return false;
  const link::Remote& sender = endpoint_.remote(from);
  if (!parsed->address.is_meaningful_at(sender.address)) parsed->address = {};
  parsed->address = parsed->peer == sender.id ? sender.address : parsed->address.heard_from(sender.address);
  if (parsed->peer == endpoint_.id()) return true;
  std::erase_if(relayed_, [&](const auto& entry) { return now - entry.second.at > kRelayLasts; });
  if (parsed->kind == SearchMessage::Kind::question) on_question(now, from, *parsed);
  if (parsed->kind == SearchMessage::Kind::lead) on_lead(now, from, *parsed);
  if (parsed->kind == SearchMessage::Kind::plea && may_relay_) {
    relay_.carry(now, parsed->version);
    outputs_.seek(now, sender.id, sender.address);
  }
  return true;
}

void Search::on_question(Time now, link::ConnectionId from, const SearchMessage& question) {
  if (const catalogue::Version* own = catalogue_.find(question.version);
      own != nullptr && assembler_.at(own->slot).holds_all()) {
    if (question.address.is_unicast()) outputs_.seek(now, question.peer, question.address);
    return send(now, from, {SearchMessage::Kind::lead, 0, question.version, endpoint_.id()});
  }
  introduce_mates(now, from, question);
  if (question.hops == 0 || relayed_.size() >= kRelayedMax) return;
  Relayed& relayed = relayed_[question.version];
  relayed.askers.insert(from);
  if (question.hops <= relayed.hops) return;
  relayed.at = now;
  relayed.hops = question.hops;
  SearchMessage onward = question;
  --onward.hops;
  spread(now, onward, from);
}

// Members of one site that want the same version must know each other too, or each would fetch it from outside.
void Search::introduce_mates(Time now, link::ConnectionId from, const SearchMessage& question) {
  const fetch::Parent* asker = fetcher_.parents().find(from);
  if (asker == nullptr || !asker->near || asker->remote().id != question.peer) return;
  std::vector<const link::Remote*> mates;
  for (const fetch::Parent& parent : fetcher_.parents()) {
    if (parent.near && &parent != asker && parent.offers.find(question.version) != nullptr)
      mates.push_back(&parent.remote());
  }
  membership::keep_random(mates, kLeadsMax, random_);
  for (const link::Remote* mate : mates)
    send(now, from, {SearchMessage::Kind::lead, 0, question.version, mate->id, mate->address});
}

void Search::on_lead(Time now, link::ConnectionId from, const SearchMessage& lead) {
  const auto own = own_.find(lead.version);
  if (own != own_.end() && lead.hops > 0 && endpoint_.connections_with(lead.peer).empty()) {
    std::optional<GoBetween>& best = own->second.go_between;
    if (!best || best->tries < own->second.tries || lead.hops < best->hops) best = {from, lead.hops, own->second.tries};
  }
  const auto is_it = [&](const fetch::Parent& parent) { return parent.remote().id == lead.peer; };
  if (own != own_.end() && lead.address.is_unicast() && dialled_.size() < kDialsMax &&
      std::ranges::none_of(fetcher_.parents(), is_it) && dialled_.insert(lead.peer).second)
    outputs_.seek(now, lead.peer, lead.address);
  const auto relayed = relayed_.find(lead.version);
  if (relayed == relayed_.end() || relayed->second.leads.size() >= kLeadsMax ||
      !relayed->second.leads.insert(lead.peer).second) {
    return;
  }
  SearchMessage onward = lead;
  const bool would_relay = may_relay_ && relay_.find_passed(lead.version) != nullptr;
  onward.hops = would_relay ? std::min<std::uint8_t>(lead.hops + 1, SearchMessage::kHopsMax) : 0;
  for (const link::ConnectionId asker : relayed->second.askers) {
    if (contacts_.contains(asker)) send(now, asker, onward);
  }
}

void Search::spread(Time now, const SearchMessage& question, std::optional<link::ConnectionId> except) {
  std::vector<link::ConnectionId> likely, others;  // only a peer that is fetching is told who holds what
  for (const link::ConnectionId connection : contacts_) {
    if (connection == except || membership::is_silent(now, endpoint_.remote(connection))) continue;
    const fetch::Parent* parent = fetcher_.parents().find(connection);
    const fetch::Offer* offer = parent != nullptr ? parent->offers.find(question.version) : nullptr;
    (offer != nullptr && offer->stage != wire::Stage::head ? likely : others).push_back(connection);
  }
  membership::keep_random(likely, kFanOut / 2, random_);
  membership::keep_random(others, kFanOut - 2 * likely.size(), random_);
  // With few contacts there are few ways, and a question must survive each hop of one.
  likely.insert(likely.end(), others.begin(), others.end());
  for (std::size_t sent = 0; sent < std::min(kFanOut, kCopies * likely.size()); ++sent)
    send(now, likely[sent % likely.size()], question);
}

void Search::send(Time now, link::ConnectionId to, SearchMessage message) {
  if (!message.address.is_meaningful_at(endpoint_.remote(to).address)) message.address = {};
  const std::size_t copies = message.kind == SearchMessage::Kind::question ? 1 : kCopies;
  for (std::size_t copy = 0; copy < copies; ++copy) endpoint_.send(now, to, message.encode());
}

}  // namespace kestrel::node
