#include "bundle/target.hpp"

#include <algorithm>
#include <cassert>
#include <cmath>

namespace kestrel::bundle {

bool is_worth_finishing(const Head& head, std::uint64_t saved_bytes, unsigned given_up, std::uint64_t reused_bytes) {
  // One symbol stands for the effort on each earlier version, even if that never got past its index.
  const std::uint64_t effort =
      saved_bytes - std::min(reused_bytes, saved_bytes) + (given_up > 0 ? head.geometry.symbol_bytes : 0);
  const double resolve = std::ldexp(static_cast<double>(effort), static_cast<int>(std::min(given_up, 64U)));
  return resolve >= static_cast<double>(head.total_bytes - std::min(saved_bytes, head.total_bytes));
}

const SignedHead& choose_target(std::span<const Candidate> candidates) {
  assert(!candidates.empty());
  const auto is_open = [&](const Candidate& one) {
    const SignedHead& head = *one.head;
    return !one.whole && head.is_trusted() && std::ranges::none_of(candidates, [&](const Candidate& other) {
      const bool unseen = head->number <= (*other.head)->unseen_up_to && !head->withdrawn;
      return other.head->supersedes(head) && (other.whole || unseen || !may_precede(head, *other.head));
    });
  };
  const auto must_yield = [&](const Candidate& one) {
    return std::ranges::any_of(candidates, [&](const Candidate& other) {
      return other.obtainable && other.head->supersedes(*one.head) && (*other.head)->priority > (*one.head)->priority;
    });
  };
  const auto newest_that = [&](auto fits) {
    const SignedHead* newest = nullptr;
    for (const Candidate& one : candidates) {
      if (fits(one) && (newest == nullptr || one.head->supersedes(*newest))) newest = one.head;
    }
    return newest;
  };
  for (const SignedHead* choice : {
           newest_that([&](const Candidate& c) {
             return is_open(c) && c.current && c.obtainable && c.worth_finishing && !must_yield(c);
           }),
           newest_that([&](const Candidate& c) { return is_open(c) && (c.obtainable || (*c.head)->withdrawn); }),
           newest_that([&](const Candidate& c) { return is_open(c) && c.current; }),
       }) {
    if (choice != nullptr) return *choice;
  }
  return *newest_that([](const Candidate&) { return true; });
}

}  // namespace kestrel::bundle
