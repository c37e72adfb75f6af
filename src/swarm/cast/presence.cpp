#include "swarm/cast/presence.hpp"

namespace kestrel::cast {
namespace {

constexpr Duration kGapFirst = 100ms, kGapMax = 30s, kSpacing = 10ms, kHolderLasts = 2s, kWordGap = 250ms;
constexpr int kGreetings = 6, kFarewells = 3;
constexpr double kBytesPerWord = 4000;  // of --up, of which a word takes a twentieth
constexpr std::size_t kHeardMax = 256;
constexpr Duration kGatheringTime = 8s, kCableRtt = 25ms;
// After a cast, its members go back to meeting each other one by one.
constexpr Duration kSharedLasts = 30s, kSharedLastsPerMember = 3s;

}  // namespace

void Presence::on_call(Time now, MemberId caller, const Call& call) {
  // With a whole copy on the LAN, it matters little who is a member.
  quiet_until_ = std::max(quiet_until_, now + (call.whole ? kHolderLasts : kSpacing));
  if (roll_.heard.size() < kHeardMax) roll_.heard.try_emplace(caller);
  if (const auto known = roll_.heard.find(caller);
      call.stage == Call::Stage::present && known != roll_.heard.end() && call.serial > known->second) {
    // Only the earlier ones count, since this one would not be counted if it were lost.
    hearing_.sent += call.serial - std::max<int>(known->second, 1);
    hearing_.heard += std::exchange(known->second, call.serial) > 0 ? 1 : 0;
  }
  const bool had_company = has_company();
  roll_.size = std::max({roll_.size, static_cast<std::uint32_t>(roll_.heard.size()), call.members});
  if (has_company() && !had_company) gathers_until_ = now + kGatheringTime;
  if (call.stage == Call::Stage::casting) cast_at_ = now;
  const bool is_refusal = call.outlook.obstacle == Obstacle::slower || call.outlook.obstacle == Obstacle::needless;
  if (is_refusal && now - cast_at_ > kHolderLasts) gathers_until_ = shared_until_ = kLongAgo;
  if (call.members < kCompany || call.stage != Call::Stage::casting) return;
  const Duration turn = kSharedLastsPerMember * call.members * CallCipher::lot_of(peer_.calls.own()) / UINT16_MAX;
  shared_until_ = std::max(shared_until_, now + kSharedLasts + std::min<Duration>(turn, 1h));
}

// However large the crowd, only a few go on greeting.
bool Presence::is_drawn() const {
  return std::uint64_t{CallCipher::lot_of(peer_.calls.own())} * roll_.size <= kWitnessesMax * UINT16_MAX;
}

bool Presence::is_greeting() const {
  return roll_.said > 0 && roll_.said < kGreetings && !roll_.heard.empty() && is_drawn();
}

void Presence::say(Time now, const link::Address& towards, Call call) {
  // A gateway's cast leaves nothing of its cap, just when it has most to say.
  if (peer_.may_send_at(now, Scope::lan) > now && (call.word.empty() || !peer_.site.leads())) return;
  call.stage = Call::Stage::present;
  call.port = peer_.settings.port;
  call.members = roll_.size;
  peer_.outputs.multicast(Scope::lan, towards, peer_.calls.seal(link::Kind::cast_call, 0, call.encode()));
}

void Presence::review(Time now) {
  if (!peer_.settings.lan || !(peer_.assembler.lacking() || peer_.catalogue.versions().empty()))
    return void(roll_ = {});
  const fetch::Parent *closest = nullptr, *doubtful = nullptr;
  if (now < due_ && (!has_company() || now < word_due_)) return;
  for (const fetch::Parent& neighbour : peer_.fetcher.parents()) {
    if (closest == nullptr || neighbour.path().rtt_min() < closest->path().rtt_min()) closest = &neighbour;
    if (peer_.site.is_doubtful(neighbour.connection()) && neighbour.path().rtt() > kCableRtt) roll_.queues = true;
    if (!neighbour.near && peer_.site.is_doubtful(neighbour.connection())) doubtful = &neighbour;
  }
  const auto towards = closest != nullptr ? std::optional(closest->remote().address) : contact_;
  if (!towards) return;
  const auto after = [&](Duration gap) { return now + from_seconds(to_seconds(gap) * (0.5 + peer_.random.uniform())); };
  if (has_company() && now >= word_due_) {
    // One that is no longer a candidate must say so.
    words_owed_ = peer_.site.is_candidate(peer_.id) || peer_.site.leads() ? kFarewells : std::max(words_owed_ - 1, 0);
    if (words_owed_ > 0) say(now, *towards, {.word = peer_.site.lan_word(now)});
    word_due_ = after(std::max(kWordGap, from_seconds(kBytesPerWord / peer_.up_cap(Scope::lan))));
  }
  const bool greets = roll_.said == 0 ? is_drawn() : is_greeting();
  if (now < due_ || !(greets || (doubtful != nullptr && now >= quiet_until_))) return;
  say(now, doubtful != nullptr ? doubtful->remote().address : *towards,
      {.serial = greets ? ++roll_.said : std::uint8_t{0}});
  roll_.gap = greets ? kGapFirst : std::clamp(roll_.gap * 3 / 2, kGapFirst, kGapMax);
  due_ = after(roll_.gap);
}

}  // namespace kestrel::cast
