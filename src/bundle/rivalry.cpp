#include "bundle/rivalry.hpp"

namespace kestrel::bundle {
namespace {

using Mark = Ancestry::Mark;

bool contains(const std::vector<Mark>& marks, const Mark& mark) { return std::ranges::count(marks, mark) > 0; }

// A head names only so many ancestors, so that it lacks one proves nothing by itself.
bool cannot_descend_from(const Head& later, const Head& head) {
  const Ancestry &own = later.ancestry, &other = head.ancestry;
  const bool names_all = own.marks.size() < kAncestorsMax && own.marks.size() + 1 >= later.number &&
                         !contains(own.handovers, Ancestry::kUnknownHands);
  const auto came_before = [&](const Mark& it) { return contains(other.marks, it); };
  const auto was_passed = [&](const Mark& it) {
    return (came_before(it) || contains(other.outdated, it)) && !contains(other.handovers, it);
  };
  return names_all || later.number < head.number || std::ranges::any_of(own.marks, came_before) ||
         std::ranges::any_of(own.handovers, was_passed) ||
         (!other.handovers.empty() && !later.may_have_changed_hands()) || (head.withdrawn && later.floor < head.floor);
}

// With a bundle's first --number, an operator says that this machine has lost versions of its own, not a colleague's.
bool passes_on_purpose(const SignedHead& later, const SignedHead& head) {
  const bool has_same_key = later.signer() == head.signer() || later->basis.replacements > head->basis.replacements;
  return later->unseen_up_to >= head->number && head->unseen_up_to == 0 && has_same_key &&
         std::ranges::all_of(head->ancestry.handovers, std::bind_front(contains, std::cref(later->ancestry.handovers)));
}

// Whether `later` says that no version for all has that number.
bool denies(const Head& later, const Head& head) {
  return head.audience.empty() && head.number + later.trials >= later.number;
}

bool overrules(const SignedHead& later, const SignedHead& head) {
  return was_signed_without(later, head) && (denies(*later, *head) || !passes_on_purpose(later, head));
}

}  // namespace

Mark protest_mark(const Mark& loser) { return Ancestry::mark_of(crypto::sha256(loser)); }

bool is_at(const Repeat& repeat, ProtestStage stage) {
  return repeat.serial == 0 && repeat.salt == static_cast<std::uint64_t>(stage);
}

bool is_enquiry(const Repeat& repeat) {
  return is_at(repeat, ProtestStage::asked) || is_at(repeat, ProtestStage::groundless);
}

bool is_protest_against(const SignedHead& head, const Repeat& repeat) {
  return repeat.serial == 0 && repeat.salt != 0 && !is_enquiry(repeat) &&
         repeat.version == Ancestry::mark_of(head.id());
}

bool Rivalry::is_over_a_skipped_number() const { return loser->number < winner->number && denies(*winner, *loser); }

bool was_signed_without(const SignedHead& later, const SignedHead& head) {
  return later->name == head->name && head.is_trusted() && later.supersedes(head) && !later->ancestry.has(head.id()) &&
         cannot_descend_from(*later, *head);
}

std::vector<Rivalry> rivalries(const SignedHead& head, std::span<const SignedHead> others) {
  std::vector<Rivalry> found;
  for (const SignedHead& other : others) {
    if (overrules(head, other)) found.push_back({head, other});
    if (overrules(other, head)) found.push_back({other, head});
  }
  return found;
}

Repeat protest_for(const VersionId& loser, const SignedHead& newest, ProtestStage stage) {
  const Mark version = Ancestry::mark_of(newest.id());
  const std::uint32_t apart = stage == ProtestStage::asked ? 1 : 0;  // so that it outdates no protest
  return {.bundle = newest->name,
          .number = newest->number,
          .version = version,
          .series = Repeat::series_after(protest_mark(Ancestry::mark_of(loser)),
                                         Reader(version).fixed<std::uint32_t>() ^ apart),
          .salt = static_cast<std::uint64_t>(stage)};
}

std::vector<Repeat> answers_to(std::span<const Repeat> repeats) {
  std::vector<Repeat> answers;
  for (const Repeat& repeat : repeats) {
    if (is_at(repeat, ProtestStage::raised))
      answers.emplace_back(repeat).salt = static_cast<std::uint64_t>(ProtestStage::answered);
  }
  return answers;
}

bool is_protest_answered(const VersionId& loser, const SignedHead& head, std::span<const Repeat> repeats) {
  const Mark mark = protest_mark(Ancestry::mark_of(loser));
  return head->ancestry.has(mark) || was_replaced_knowingly(loser, repeats) ||
         std::ranges::any_of(repeats, [&](const Repeat& it) {
           const bool is_for_it = is_at(it, ProtestStage::answered) && it.version == Ancestry::mark_of(head.id());
           return it.earlier() == mark && (is_for_it || is_at(it, ProtestStage::waived));
         });
}

bool was_replaced_knowingly(const crypto::Hash& id, std::span<const Repeat> repeats) {
  return std::ranges::any_of(repeats, [&](const Repeat& it) {
    return is_at(it, ProtestStage::groundless) && it.earlier() == protest_mark(Ancestry::mark_of(id));
  });
}

}  // namespace kestrel::bundle
