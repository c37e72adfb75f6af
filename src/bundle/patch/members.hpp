// Finds the members that differ between two versions. A small edit changes all of a member's later bytes, so these are
// compared inflated.
#pragma once

#include "bundle/index.hpp"
#include "bundle/patch/deflate.hpp"
#include "bundle/work.hpp"

namespace kestrel::patch {

constexpr std::size_t kMembersMax = 1 << 18;  // of each version, which bounds a laptop's memory

// One of the two versions.
struct Side {
  const bundle::Index& index;
  ReadAt read;       // thread-safe
  RangeSet changed;  // the segments that the other lacks
};

struct ChangedMembers {
  std::vector<Member> base;
  std::vector<Member> target;  // each with its setting
};

// Both lists are in order, and both are empty if either would be.
ChangedMembers find_changed_members(const Side& base, const Side& target, const bundle::ParallelFor& parallel);

}  // namespace kestrel::patch
