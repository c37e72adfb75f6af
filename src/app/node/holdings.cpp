#include "app/node/holdings.hpp"

namespace kestrel::node {
namespace {

census::ListedHead listed(const bundle::SignedHead& head) {
  return {head->name,     head->number,        head->total_bytes,    head.id(), head->root.hash, head->withdrawn,
          head->audience, head->restores != 0, head->last_withdrawal};
}

census::Holding holding_of(const census::ListedHead& head, const BundleStatus& status) {
  census::Holding holding = census::Holding::ready_copy(head);
  if (status.phase == Phase::complete || !status.head.is_trusted()) {
    holding.obstacle = status.obstacle;
    return holding;
  }
  holding.verified = false;
  holding.phase = static_cast<std::uint8_t>(status.phase);
  holding.on_cast = status.phase == Phase::receiving && status.cast == cast::Part::member;
  holding.progress =
      static_cast<double>(status.saved_bytes) / static_cast<double>(std::max<std::uint64_t>(head.total_bytes, 1));
  holding.bytes_per_second = status.bytes_per_second;
  holding.saving = status.saving;
  return holding;
}

std::map<std::uint32_t, Bytes> signers_of(const census::HeadList& list, const bundle::StandingHeads& standing) {
  std::map<std::uint32_t, Bytes> signers;
  for (std::size_t place = 0; const census::ListedHead& head : list.heads()) {
    const auto found = std::ranges::find(standing.of(head.bundle), head.id, &bundle::SignedHead::id);
    Bytes& bits = signers[census::signer_mark(found->signer())];
    bits.resize(place / 8 + 1);
    bits.back() |= 1 << place++ % 8;
  }
  if (signers.size() == 1) signers.begin()->second.clear();
  return signers;
}

}  // namespace

void Holdings::doubt_hook(const bundle::VersionId& version) {
  std::erase_if(hooks_, [&](const auto& it) {
    return it.second.version == version && it.second.outcome == census::Obstacle::none;
  });
}

void Holdings::set_publications(const std::vector<records::Publication>& publications) {
  publications_.clear();
  for (const records::Publication& publication : publications) publications_.emplace(publication.bundle, publication);
}

void Holdings::add_protest(const records::Protest& protest) {
  records::add_protest(protests_, protest);
  protested_.insert(protest.loser.bundle);  // until the review
}

std::vector<bundle::Repeat> Holdings::review_protests(const bundle::StandingHeads& standing,
                                                      const bundle::Repeats& repeats) {
  std::vector<bundle::Repeat> news;
  protested_.clear();
  for (records::Protest& protest : std::exchange(protests_, {})) {
    const records::Publication& loser = protest.loser;
    const std::span heads = standing.of(loser.bundle);
    const std::vector<bundle::Repeat> heard = repeats.of(loser.bundle);
    if (protest.is_settled(heads, heard)) {
      // Its own signer may be gone, and a laptop that is off may come back with it after later versions.
      if (const auto joining = loser.joining(heads.front())) news.push_back(*joining);
      continue;
    }
    const auto own = publications_.equal_range(loser.bundle);
    const bool is_on_record = std::any_of(
        own.first, own.second, [&](const auto& it) { return it.second.id == loser.id && !it.second.inferred; });
    protest.is_own |= is_on_record;
    if (protest.prevents_go(heads, heard)) {
      if (protest.is_own && !is_on_record && !was_ignored(loser.bundle, standing)) {
        news.push_back(bundle::protest_for(loser.id, heads.front(), bundle::ProtestStage::waived));
        continue;
      }
      if (!protest.is_own) protested_.insert(loser.bundle);
      const bundle::Repeat raised = bundle::protest_for(loser.id, heads.front(), bundle::ProtestStage::raised);
      if (!bundle::is_protest_answered(loser.id, heads.front(), heard) && std::ranges::count(heard, raised) == 0)
        news.push_back(raised);
    }
    protests_.push_back(std::move(protest));
  }
  return news;
}

bool Holdings::was_ignored(const std::string& name, const bundle::StandingHeads& standing) const {
  const auto own = publications_.equal_range(name);
  return protested_.contains(name) || std::any_of(own.first, own.second, [&](const auto& it) {
           return it.second.ignored_among(standing.of(name)) != nullptr;
         });
}

census::Obstacle Holdings::obstacle(const bundle::SignedHead& head, const bundle::StandingHeads& standing) const {
  if (!head.is_trusted()) return census::Obstacle::untrusted;
  if (was_ignored(head->name, standing)) return census::Obstacle::publication_ignored;
  // A bundle of which no version is left has no status of its own to say so.
  for (const auto& [name, own] : publications_) {
    if (own.lost && std::ranges::count(heads_, name, &census::ListedHead::bundle) == 0)
      return census::Obstacle::publication_ignored;
  }
  if (!has_hook_ || head->withdrawn) return census::Obstacle::none;
  const auto hook = hooks_.find(head->name);
  const bool ended = hook != hooks_.end() && hook->second.version == head.id();
  return ended ? hook->second.outcome : census::Obstacle::hook_running;
}

bool Holdings::awaits_look(const bundle::SignedHead& head) const {
  return head->floor > 0 && head.is_trusted() && !choice_.asks_for(head->name) && !leftovers_.contains(head->name);
}

bool Holdings::may_be_doubted(const bundle::Head& head, const trust::Records& records) {
  const auto replacements = static_cast<std::uint32_t>(records.retired().size());
  if (head.basis.replacements >= replacements) return false;
  const auto [used, is_new] = used_.try_emplace({head.name, replacements});
  if (is_new) used->second = records.used(head.name);
  return std::tie(head.last_withdrawal, head.number) < std::tie(used->second.last_withdrawal, used->second.number);
}

census::PeerStatus Holdings::describe(const std::vector<BundleStatus>& bundles, const bundle::StandingHeads& standing,
                                      const trust::Records& records) {
  census::PeerStatus status;
  std::vector<census::ListedHead> heads;
  std::vector<census::Holding> older;
  const std::vector<bundle::SignedHead> known = standing.all();
  for (const bundle::SignedHead& head : known) {
    const bool is_latest = heads.empty() || heads.back().bundle != head->name;
    heads.push_back(listed(head));
    status.selective |= !head->audience.empty();
    if (!is_latest) continue;
    if (const bundle::SignedHead* general = standing.for_all(head->name);
        head.is_trusted() && was_ignored(head->name, standing))
      status.ignored[head->name] = general != nullptr ? census::short_id(general->id()) : 0;
    const auto own = publications_.equal_range(head->name);
    const auto published =
        std::find_if(own.first, own.second, [&](const auto& it) { return it.second.id == head.id(); });
    const bool is_own = published != own.second;
    status.publisher |= is_own;
    if (!is_own) status.published_elsewhere.insert(head->name);
    status.has_colleagues |= !is_own || published->second.signed_elsewhere || head->may_have_changed_hands();
    if (!is_own) continue;
    ++status.published_here;
    const auto is_unknown = [](const bundle::Ancestry::Mark& it) { return it == bundle::Ancestry::kUnknownHands; };
    if (!published->second.signed_elsewhere && std::ranges::all_of(head->ancestry.handovers, is_unknown))
      ++status.published_only_here;
  }
  status.selective |= heads.size() != bundles.size();
  for (const BundleStatus& bundle : bundles) {
    const census::Holding& newest = status.holdings.emplace_back(holding_of(listed(bundle.head), bundle));
    status.selective |= bundle.later.has_value();
    if (newest.verified || !bundle.sound || bundle.sound->id() == bundle.head.id()) continue;
    older.emplace_back(census::Holding::ready_copy(listed(*bundle.sound))).obstacle = obstacle(*bundle.sound, standing);
  }
  for (const auto& [name, own] : publications_) {
    const auto reaches_it = [&, &it = own](const census::ListedHead& head) {
      return head.bundle == it.bundle && it.is_reached_by(head) &&
             (it.lost || bundle::includes(head.audience, it.audience));
    };
    status.has_lost_head |= own.damaged || (!own.replaced && std::ranges::none_of(heads, reaches_it));
  }
  status.holdings.insert(status.holdings.end(), older.begin(), older.end());
  for (const std::string& name : dropped_) {  // one that is being withdrawn has a holding
    if (std::ranges::count(status.holdings, name, &census::Holding::bundle) == 0) status.dropped.push_back(name);
  }
  // A withdrawn name that is left out counts against a go until the store has looked for its files.
  for (const bundle::SignedHead& head : known) {
    if (awaits_look(head) && std::ranges::count(status.leftovers, head->name) == 0)
      status.leftovers.push_back(head->name);
  }
  status.dropped =
      bundle::as_set(status.dropped, census::kDroppedBytesMax).value_or(std::vector<std::string>{census::kManyDropped});
  for (const auto& [name, any] : leftovers_) {
    if (any) status.leftovers.push_back(name);
  }

  if (!list_ || heads != heads_) {
    list_ = std::make_shared<const census::HeadList>(heads_ = std::move(heads));
    signed_heads_ = std::make_shared<std::multimap<std::string, Bytes>>();
    for (const bundle::SignedHead& head : known) signed_heads_->emplace(head->name, to_bytes(head.bytes()));
  }
  status.signed_heads = signed_heads_;
  status.list = list_;
  const auto list_of = [&](auto counts) {
    std::vector<census::ListedHead> some;
    for (const bundle::SignedHead& head : known) {
      if (head.is_trusted() && counts(*head)) some.push_back(listed(head));
    }
    return std::make_shared<const census::HeadList>(std::move(some));
  };
  if (!std::ranges::all_of(known, &bundle::SignedHead::is_trusted))
    status.trusted_list = list_of([](const bundle::Head&) { return true; });
  const auto is_common = [&](const bundle::Head& head) { return !may_be_doubted(head, records); };
  if (!std::ranges::all_of(known, is_common, &bundle::SignedHead::operator*)) status.common_list = list_of(is_common);
  status.signers = signers_of(*list_, standing);
  status.digest = list_->digest();
  return status;
}

}  // namespace kestrel::node
