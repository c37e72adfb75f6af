#include "core/base/codec.hpp"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

struct Sample {
  std::uint16_t port = 0;
  std::uint32_t number = 0;
  std::optional<std::uint32_t> age;
  bool first = false, second = false;
  std::string name;
  std::vector<std::uint32_t> counted, trailing;

  void lay_out(Codec& io) {
    io.fixed(port).varint(number, 300).varint(age).flags(first, second).sized(name, 2);
    io.list(counted, 1).tail(trailing, 2).require(port != 0);
  }
  bool operator==(const Sample&) const = default;
};

const Bytes kSampleBytes{2, 1, 0xac, 2, 1, 2, 2, 'a', 'b', 1, 7, 8, 9};

bool parses(ByteView bytes) {
  Reader in(bytes);
  read_part<Sample>(in);
  return in.done();
}

TEST(Codec, WritesAndReadsOneLayout) {
  const Sample sample{0x102, 300, 0, false, true, "ab", {7}, {8, 9}};
  Bytes bytes;
  write_part(Writer(bytes), sample);
  EXPECT_EQ(bytes, kSampleBytes);
  Reader in(kSampleBytes);
  EXPECT_EQ(read_part<Sample>(in), sample);
  EXPECT_TRUE(in.done());
}

TEST(Codec, RefusesWhatIsShortOrPastALimit) {
  for (std::size_t size = 0; size < kSampleBytes.size(); ++size)
    EXPECT_EQ(parses(ByteView(kSampleBytes).first(size)), size >= 11) << size;
  EXPECT_TRUE(parses(Bytes{1, 0, 0, 0, 0, 0, 0}));
  EXPECT_FALSE(parses(Bytes{0, 0, 0, 0, 0, 0, 0})) << "the condition";
  EXPECT_FALSE(parses(Bytes{1, 0, 0xad, 2, 0, 0, 0, 0})) << "the number";
  EXPECT_FALSE(parses(Bytes{1, 0, 0, 0, 4, 0, 0})) << "a third flag";
  EXPECT_FALSE(parses(Bytes{1, 0, 0, 0, 0, 3, 'a', 'b', 'c', 0})) << "the name";
  EXPECT_FALSE(parses(Bytes{1, 0, 0, 0, 0, 0, 2, 7, 7})) << "the list";
  EXPECT_FALSE(parses(Bytes{1, 0, 0, 0, 0, 0, 0, 7, 7, 7})) << "the tail";
}

}  // namespace
}  // namespace kestrel
