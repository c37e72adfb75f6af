#include "app/node/spending.hpp"

namespace kestrel::node {
namespace {

enum class Kind : std::uint8_t { date_question, date, sums, sums_and_question };

constexpr std::string_view kFirstLine = "kestrel spending 1\n";
constexpr Duration kSumGrowsFor = 1h, kSumLasts = 24h;
// One that has ended is remembered for so long, since a member with a wrong clock may bring it back.
constexpr Duration kRemembered = 7 * 24h;
constexpr std::size_t kSumsMax = 4096, kSumBytesMax = 4 + 10 + 10;
constexpr std::uint64_t kBytesMax = 1ULL << 50, kDateMax = 1ULL << 40;
constexpr std::int64_t kAgreeSeconds = 15L * 60, kJumpSeconds = 60;
constexpr Duration kGapMin = 250ms, kGapMax = 10min;

// Questions come ever more seldom.
bool is_due(Time now, Time since, Time& last) {
  if (since == kNever || now < last + std::clamp((now - since) / 4, kGapMin, kGapMax)) return false;
  last = now;
  return true;
}

Bytes start(Kind kind) { return {link::first_byte(link::Channel::spending, static_cast<std::uint8_t>(kind))}; }

// Its time left is rounded up, so that passing it on never shortens it.
void write_sum(Writer out, std::uint32_t id, std::uint64_t bytes, Duration left) {
  out.fixed(id);
  out.varint(bytes);
  out.varint(std::chrono::ceil<std::chrono::seconds>(std::max(left + kRemembered, Duration{})).count());
}

}  // namespace

Bytes Spending::save(Time now) const {
  if (sums_.empty() && !keeps_date_) return {};
  Bytes bytes = to_bytes(as_bytes(kFirstLine));
  Writer out(bytes);
  out.varint(std::max<std::int64_t>(date(now), 0));
  for (const auto& [id, sum] : sums_) {
    write_sum(out, id, sum.bytes, sum.ends_at - now);
    out.varint(sum.end_date);
  }
  return bytes;
}

void Spending::restore(Time now, ByteView saved) {
  Reader in(saved);
  if (as_text(in.raw(kFirstLine.size())) != kFirstLine) return;
  date_at_zero_ = std::max(date_at_zero_, static_cast<std::int64_t>(in.varint(kDateMax)) - now.time_since_epoch() / 1s);
  merge(now, in, true);
}

bool Spending::merge(Time now, Reader& in, bool with_dates) {
  std::uint64_t bytes_there = 0;
  while (in.left() > 0) {
    const auto id = in.fixed<std::uint32_t>();
    const Sum other{in.varint(kBytesMax), now - kRemembered + in.varint32((kSumLasts + kRemembered) / 1s) * 1s,
                    with_dates ? static_cast<std::int64_t>(in.varint(kDateMax)) : 0};
    if (!in.ok() || (sums_.size() >= kSumsMax && !sums_.contains(id))) continue;
    Sum& sum = sums_[id];
    changed_ |= other.bytes > sum.bytes && !with_dates;
    sum = {std::max(sum.bytes, other.bytes), std::min(sum.ends_at, other.ends_at),
           std::max(sum.end_date, other.end_date)};
    if (sum.ends_at > now) bytes_there += other.bytes;
  }
  add_up(now);
  return bytes_there < bytes_;
}

void Spending::add(Time now, std::uint64_t bytes) {
  if (now >= own_until_) {
    own_ = static_cast<std::uint32_t>(random_.next());
    own_until_ = now + kSumGrowsFor;
  }
  sums_.try_emplace(own_, Sum{.ends_at = now + kSumLasts}).first->second.bytes += bytes;
  bytes_ += bytes;
  changed_ = true;
}

void Spending::add_up(Time now) {
  std::erase_if(sums_, [&](const auto& it) { return it.second.ends_at < now - kRemembered; });
  bytes_ = 0;
  for (auto& [id, sum] : sums_) {
    if (borne_out_ && sum.end_date == 0) sum.end_date = std::max<std::int64_t>(date(sum.ends_at), 0);
    if (sum.ends_at > now) bytes_ += sum.bytes;
  }
}

void Spending::on_date(Time now, std::int64_t other) {
  const std::int64_t own = ports_.calendar().unix_seconds;
  if (unsure_since_ == kNever || std::abs(own - other) > kAgreeSeconds) return;
  date_at_zero_ = own - now.time_since_epoch() / 1s;
  borne_out_ = true;
  unsure_since_ = kNever;
  for (auto& [id, sum] : sums_) {
    if (sum.end_date != 0) sum.ends_at = std::min(sum.ends_at, now + (sum.end_date - own) * 1s);
  }
  add_up(now);
}

// A visitor from another site has its own.
bool Spending::shares_allowance(const fetch::Parent& neighbour) const {
  const std::string &own = swarm_.site().label(), &its = neighbour.remote().site;
  return neighbour.near && (own == its || own.empty() || its.empty());
}

void Spending::on_message(Time now, link::ConnectionId from, ByteView message) {
  Reader in(message.subspan(1));
  const auto kind = static_cast<Kind>(message[0] & 0x0f);
  const fetch::Parent* neighbour = swarm_.fetcher().parents().find(from);
  const bool near = neighbour != nullptr && neighbour->near;
  if (kind == Kind::date_question) {
    Bytes answer = start(Kind::date);
    Writer(answer).varint(std::max<std::int64_t>(ports_.calendar().unix_seconds, 0));
    endpoint_.send(now, from, answer);
  } else if (kind == Kind::date && !near) {
    on_date(now, static_cast<std::int64_t>(in.varint(kDateMax)));
  } else if (neighbour != nullptr && shares_allowance(*neighbour) &&
             (kind == Kind::sums || kind == Kind::sums_and_question)) {
    if (merge(now, in, false) && kind == Kind::sums_and_question) tell(now, from, false);
  }
}

void Spending::tell(Time now, link::ConnectionId to, bool asks) {
  Bytes message = start(asks ? Kind::sums_and_question : Kind::sums);
  for (const auto& [id, sum] : sums_) {
    if (sum.ends_at <= now) continue;
    if (message.size() + kSumBytesMax > link::kMessageBytesMax)
      endpoint_.send(now, to, std::exchange(message, start(Kind::sums)));
    write_sum(Writer(message), id, sum.bytes, sum.ends_at - now);
  }
  endpoint_.send(now, to, message);
}

void Spending::review(Time now, bool needs_date, bool asks) {
  keeps_date_ = needs_date;
  if (!needs_date && sums_.empty()) return;
  const std::int64_t calendar_at_zero = ports_.calendar().unix_seconds - now.time_since_epoch() / 1s;
  const std::int64_t ahead = calendar_at_zero - date_at_zero_;
  // A calendar that is set while the peer runs has been corrected, unlike one that is merely behind at each start.
  const bool was_set = std::abs(std::exchange(calendar_at_zero_, calendar_at_zero).value_or(calendar_at_zero) -
                                calendar_at_zero) > kJumpSeconds;
  borne_out_ &= !was_set;
  if (!borne_out_ && (was_set || ahead > 0)) date_at_zero_ = calendar_at_zero;
  const bool unsure = !borne_out_ || std::abs(ahead) > kJumpSeconds;
  add_up(now);

  std::vector<link::ConnectionId> members, outsiders;
  for (const fetch::Parent& parent : swarm_.fetcher().parents()) {
    if (!parent.near || shares_allowance(parent)) (parent.near ? members : outsiders).push_back(parent.connection());
  }
  unsure_since_ = unsure && !outsiders.empty() ? std::min(unsure_since_, now) : kNever;
  if (is_due(now, unsure_since_, date_asked_at_))
    endpoint_.send(now, outsiders[random_.below(outsiders.size())], start(Kind::date_question));
  // The last news of a spell of spending may be lost, so it asks afresh after each.
  asking_since_ = changed_ ? now : asks && !members.empty() ? std::min(asking_since_, now) : kNever;
  if (!is_due(now, asking_since_, asked_at_)) return;
  changed_ = false;
  for (const link::ConnectionId member : members) tell(now, member, true);
}

std::uint64_t Spending::minute_of_day(Time now) const {
  return std::max<std::int64_t>(date(now) + ports_.calendar().zone_seconds, 0) / 60 % trust::Hours::kDay;
}

}  // namespace kestrel::node
