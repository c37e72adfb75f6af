// A member comes back from its transcript, and patches well, whatever choices its deflater made.
#include "bundle/patch/transcript.hpp"

#include <zlib.h>

#include "tests/patch/samples.hpp"

namespace kestrel::patch {
namespace {

// As no setting of Deflater would: every so many bytes it takes another level, strategy and kind of block.
Bytes oddly_deflated(ByteView plain, std::uint64_t seed, std::size_t every) {
  Random random(seed);
  Bytes member(2 * plain.size() + 1000);
  z_stream stream{.next_out = member.data(), .avail_out = static_cast<uInt>(member.size())};
  deflateInit2(&stream, 5, Z_DEFLATED, -MAX_WBITS, 7, Z_FILTERED);
  for (Reader in(plain); in.left() > 0;) {
    const ByteView some = in.raw(std::min(every, in.left()));
    stream.next_in = some.data();
    stream.avail_in = some.size();
    deflate(&stream, static_cast<int>(random.below(Z_FULL_FLUSH + 1)));
    deflateParams(&stream, static_cast<int>(random.below(10)), static_cast<int>(random.below(Z_FIXED + 1)));
  }
  EXPECT_EQ(deflate(&stream, Z_FINISH), Z_STREAM_END);
  member.resize(stream.total_out);
  deflateEnd(&stream);
  return member;
}

Stream odd_file(ByteView plain) {
  return Stream(bundle::inserted(oddly_deflated(plain, 1, plain.size()), 0, Bytes{0x78, 0x9c}));
}

// In random steps, each through a copy of the last reader.
Result<Bytes> restored(const Bytes& member, Random random) {
  std::unique_ptr<MemberReader> reader = make_transcriber({0, member.size()});
  const std::unique_ptr<MemberWriter> writer = make_restorer();
  for (Bytes made;; reader = reader->clone()) {
    Bytes some(1 + random.below(100'000));
    const std::size_t count = KESTREL_TRY(reader->read(reader_of(member), some));
    writer->write(ByteView(some).first(count), count < some.size(), made);
    if (count < some.size()) return made;
  }
}

TEST(Transcripts, GiveBackEveryKindOfBlockAndMatch) {
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    Random random(seed);
    Bytes plain = records(random.below(200'000), seed);
    plain.resize(plain.size() + random.below(100'000));
    Writer(plain).raw(noise(random.below(80'000), seed));
    for (const std::uint8_t byte : noise(random.below(20'000), seed)) plain.push_back(byte % 2);
    const Bytes member = oddly_deflated(plain, seed, 500 + random.below(40'000));
    EXPECT_EQ(must(restored(member, random)), member) << seed;
  }
}

TEST(Transcripts, OfADamagedMemberFailOrGiveJustThatBack) {
  const Bytes sound = oddly_deflated(records(3000, 1), 1, 700);
  EXPECT_FALSE(restored(to_bytes(ByteView(sound).first(sound.size() - 1)), Random(1)));
  for (std::size_t at = 0; at < sound.size(); ++at) {
    Bytes member = sound;
    member[at] ^= 1 << at % 8;
    EXPECT_TRUE(as_text(member).starts_with(as_text(restored(member, Random(at)).value_or(Bytes{})))) << at;
  }
}

TEST(Transcripts, MakeAnInsertionCheapInALongMemberOfAnotherDeflater) {
  const Bytes text = records(2'000'000, 1);
  const Stream base = odd_file(text), target = odd_file(bundle::inserted(text, 300'000, as_bytes("late")));
  const Patch patch(base, target);
  EXPECT_EQ(patch.table.members.at(0).setting, kTranscribed);
  EXPECT_LT(patch.records.size(), target.bytes.size() / 50);
  EXPECT_TRUE(apply(base.bytes, {&patch}, target).all());
}

}  // namespace
}  // namespace kestrel::patch
