#include "net/trust/acquaintances.hpp"

namespace kestrel::trust {
namespace {

constexpr std::string_view kMagic = "kestrel acquaintances 1\n";
constexpr std::uint32_t kPerRequest = 192;
constexpr std::size_t kListBytesMax = 1150;
constexpr Duration kPatience = 1s;

}  // namespace

void Acquaintances::add(const Acquaintance& machine) {
  if (all_.size() == kAcquaintancesMax && !places_.contains(machine.id)) return;
  const auto [place, is_new] = places_.try_emplace(machine.id, all_.size());
  if (is_new) all_.push_back({machine.id});
  Acquaintance& known = all_[place->second];
  const Acquaintance before = known;
  if (!machine.name.empty()) known.name = machine.name;
  if (machine.ticket) known.ticket = machine.ticket;
  if (is_new || known != before) ++edition_;
}

void Acquaintances::restore(ByteView saved) {
  Reader in(saved);
  if (as_text(in.raw(kMagic.size())) != kMagic) return;
  while (in.left() > 0) {
    const auto machine = read_part<Acquaintance>(in);
    if (in.ok()) add(machine);
  }
}

Bytes Acquaintances::save() const {
  Bytes bytes = to_bytes(as_bytes(kMagic));
  Writer out(bytes);
  for (const Acquaintance& machine : all_) write_part(out, machine);
  return bytes;
}

std::vector<AcquaintanceList> Acquaintances::answer(const AcquaintanceRequest& request) const {
  const auto total = static_cast<std::uint32_t>(all_.size());
  std::vector<AcquaintanceList> lists{{request.first, total}};
  std::size_t filled = 0;
  for (std::uint32_t place = request.first; place < std::min(total, request.first + kPerRequest); ++place) {
    Bytes bytes;
    Writer out(bytes);
    write_part(out, all_[place]);
    if (filled + bytes.size() > kListBytesMax) lists.push_back({place, total}), filled = 0;
    filled += bytes.size();
    lists.back().machines.push_back(all_[place]);
  }
  return lists;
}

void Canvass::ask(link::ConnectionId connection) { asked_[endpoint_.remote(connection).id].connection = connection; }

void Canvass::on(link::ConnectionId from, const AcquaintanceList& list) {
  const auto found = asked_.find(endpoint_.remote(from).id);
  if (found == asked_.end()) return;
  Asked& asked = found->second;
  asked.total = list.total;
  for (std::uint32_t place = list.first; const Acquaintance& machine : list.machines) asked.machines[place++] = machine;
  while (asked.machines.contains(asked.first_missing)) ++asked.first_missing;
  if (asked.first_missing >= asked.awaited_end) asked.ask_at = kLongAgo;
}

void Canvass::on_closed(link::ConnectionId connection) {
  for (auto& [id, asked] : asked_) {
    if (asked.connection == connection) asked.connection.reset();
  }
}

Time Canvass::poll(Time now) {
  Time due = kNever;
  for (auto& [id, asked] : asked_) {
    if (!asked.connection || asked.first_missing >= asked.total) continue;
    if (now >= asked.ask_at) {
      endpoint_.send(now, *asked.connection, encode(AcquaintanceRequest{asked.first_missing}));
      asked.awaited_end = asked.first_missing + kPerRequest;
      asked.ask_at = now + kPatience + 2 * endpoint_.remote(*asked.connection).rtt;
    }
    due = std::min(due, asked.ask_at);
  }
  return due;
}

bool Canvass::is_done() const {
  return std::ranges::all_of(asked_, [](const auto& it) { return it.second.first_missing >= it.second.total; });
}

std::vector<Acquaintance> Canvass::heard() const {
  std::vector<Acquaintance> machines;
  for (const auto& [id, asked] : asked_) {
    for (const auto& [place, machine] : asked.machines) machines.push_back(machine);
  }
  return machines;
}

}  // namespace kestrel::trust
