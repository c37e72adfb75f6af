#include "fleet/verdict/inquiry.hpp"

#include "fleet/verdict/terms.hpp"
#include "net/trust/records.hpp"

namespace kestrel::verdict {
namespace {

constexpr Duration kRequestEvery = 500ms;

// A machine that has yet to move is judged at the site that it was given, and counts nowhere.
void show_settings(census::Row& row, const trust::Records& records) {
  census::PeerStatus& status = row.status;
  if (records.settings().empty() && status.applied.mark == 0) return;
  if (!status.applied.own_site) status.applied.own_site = status.site;
  const Terms terms = Terms::of(records, status.name, row.id, *status.applied.own_site);
  const auto only = terms.values.find(trust::Knob::only);
  const bool has_its_patterns =
      only == terms.values.end() ? !status.applied.sets_only : only->second.words == status.only;
  row.has_settings = terms.mark() != 0;
  row.is_misplaced |= std::exchange(status.site, terms.site) != terms.site ||
                      (!has_its_patterns && status.only != bundle::relay_patterns());
  row.lacks_settings = row.is_misplaced || terms.mark() != status.applied.mark;
}

}  // namespace

void show_heads(census::View& view, const Heads& heads, const trust::Records& trust) {
  for (const trust::Key& key : trust.retired()) view.retired_signers.insert(census::signer_mark(key));
  for (const crypto::Hash& id : trust.kept()) view.kept.insert(census::short_id(id));
  for (census::Row& row : view.rows) show_settings(row, trust);
  view.replacements = trust.basis().replacements;
  for (const auto& [id, head] : heads) {
    if (head.validity(trust) != trust::Validity::valid) continue;
    view.heads.emplace(id, head);
    if (head->audience.empty() && head->basis.replacements == view.replacements) view.renewed.insert(head->name);
  }
}

Inquiry::Inquiry(Time now, Goal goal, Patience patience, const crypto::PublicKey& publisher)
    : goal_(std::move(goal)), patience_(patience), trust_(trust::Records::none(publisher)), began_at_(now) {}

void Inquiry::set_own_records(const std::vector<bundle::SignedHead>& heads,
                              std::vector<records::Publication> publications) {
  goal_.publications = std::move(publications);
  goal_.known.clear();
  for (const bundle::SignedHead& head : heads) {
    goal_.known.push_back(Version::of(head));
    hear(head);
  }
  for (const records::Publication& own : goal_.publications) {  // its ledger may be damaged or lost
    const auto known = std::ranges::find(goal_.known, own.bundle, &Version::bundle);
    if (own.damaged || (known != goal_.known.end() && own.is_reached_by(*known))) continue;
    goal_.known.push_back({own.bundle, own.number, census::short_id(own.id), own.total_bytes,
                           own.kind == records::Publication::Kind::withdrawal});
    goal_.known.back().last_withdrawal = own.last_withdrawal;
  }
}

void Inquiry::hear(const bundle::SignedHead& head) { goal_.heads.try_emplace(census::short_id(head.id()), head); }

Assessment Inquiry::look(Time now, census::Census& census) {
  for (const Bytes& bytes : census.take_heads()) {
    const auto head = bundle::SignedHead::parse_any_signer(bytes, trust_->fleet());
    if (head && head->validity(*trust_) == trust::Validity::valid) hear(*head);
  }
  census::View view = census.view(now);
  show_heads(view, goal_.heads, *trust_);
  Assessment fleet = assess(std::move(view), goal_);
  if (now - requested_at_ < kRequestEvery) return fleet;
  // Only its head tells whether another version has replaced one that was published here.
  for (const Version& version : fleet.versions) {
    if (has_overtaken_own(version) && !goal_.heads.contains(version.id)) fleet.heads_needed.insert(version.bundle);
  }
  for (const std::string& bundle : fleet.heads_needed) {
    requested_at_ = now;
    census.request_head(now, bundle);
  }
  return fleet;
}

bool Inquiry::has_overtaken_own(const Version& version) const {
  return version.stands && std::ranges::any_of(goal_.publications, [&](const records::Publication& own) {
           return own.bundle == version.bundle && census::short_id(own.id) != version.id &&
                  (version.latest || own.is_reached_by(version));
         });
}

bool Inquiry::rests_on_own_records(const Assessment& fleet) const {
  return fleet.verdict == Verdict::go || std::ranges::any_of(goal_.publications, &records::Publication::lost) ||
         std::ranges::any_of(fleet.versions, [&](const Version& version) { return has_overtaken_own(version); });
}

Hitch Inquiry::hitch(Time now, const Assessment& fleet) const {
  if (fleet.verdict != Verdict::counting) return Hitch::none;
  const Duration spent = now - began_at_;
  if (fleet.reached) return !patience_.until_go && (fleet.overdue || spent >= kCountFor) ? Hitch::no_end : Hitch::none;
  if (!must_stop(now) && spent < (fleet.refused ? kAwaitTurnFor : kSearchFor)) return Hitch::none;
  return fleet.refused ? Hitch::no_turn : Hitch::no_answer;
}

bool Inquiry::is_over(Time now, const Assessment& fleet) const {
  if (must_stop(now)) return true;
  if (patience_.until_go) return fleet.verdict == Verdict::go;
  return fleet.verdict != Verdict::counting || hitch(now, fleet) != Hitch::none;
}

}  // namespace kestrel::verdict
