#include "core/base/id_map.hpp"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

TEST(IdMap, WalksByIdAndKeepsEachValueInPlace) {
  IdMap<int, char> map;
  const char& first = map.add(5, 'c');
  map.add(1, 'a');
  map.add(9, 'd');
  map.add(3, 'b');
  map.remove(9);
  map.remove(4);
  EXPECT_EQ(std::string(map.begin(), map.end()), "abc");
  EXPECT_EQ(&map.at(5), &first);
  EXPECT_EQ(map.find(4), nullptr);
  EXPECT_EQ(map.find(9), nullptr);
}

}  // namespace
}  // namespace kestrel
