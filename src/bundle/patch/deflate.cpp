#include "bundle/patch/deflate.hpp"

#include <zlib.h>

#include "core/base/random.hpp"

namespace kestrel::patch {
namespace {

struct Setting {
  int level, memory_level;
};
constexpr std::array<Setting, kSettings> kSettingList{
    {{6, 8}, {9, 8}, {9, 9}, {6, 9}, {1, 8}, {5, 8}, {4, 8}, {7, 8}, {8, 8}, {2, 8}, {3, 8}, {1, 9}}};
constexpr std::size_t kOutputStep = 16 << 10;
constexpr std::uint64_t kInputStepMin = 512, kInputStepMax = 64 << 10;

template <int (*End)(z_stream*)>
std::unique_ptr<z_stream, void (*)(z_stream*)> new_stream() {
  return {new z_stream{}, [](z_stream* stream) {
            End(stream);
            delete stream;
          }};
}

void check_memory(int result) {
  if (result != Z_OK) throw std::bad_alloc();
}

}  // namespace

Deflater::Deflater(std::uint8_t setting) : stream_(new_stream<deflateEnd>()) {
  const auto [level, memory_level] = kSettingList.at(setting);
  check_memory(deflateInit2(stream_.get(), level, Z_DEFLATED, -MAX_WBITS, memory_level, Z_DEFAULT_STRATEGY));
}

void Deflater::write(ByteView plain, bool last, Bytes& out) {
  stream_->next_in = plain.data();
  stream_->avail_in = static_cast<uInt>(plain.size());
  do {
    out.resize(out.size() + kOutputStep);
    stream_->next_out = &out[out.size() - kOutputStep];
    stream_->avail_out = kOutputStep;
    deflate(stream_.get(), last ? Z_FINISH : Z_NO_FLUSH);
    out.resize(out.size() - stream_->avail_out);
  } while (stream_->avail_out == 0);
}

std::uint32_t Deflater::fingerprint() {
  static const auto known = [] {
    Random random(1);
    Bytes sample(4 << 10), packed;
    std::ranges::generate(sample, [&] { return static_cast<std::uint8_t>(random.below(4)); });
    for (std::uint8_t setting = 0; setting < kSettings; ++setting) Deflater(setting).write(sample, true, packed);
    return static_cast<std::uint32_t>(crc32_z(0, packed.data(), packed.size()));
  }();
  return known;
}

Inflater::Inflater(const Range& packed) : stream_(new_stream<inflateEnd>()), packed_(packed) {
  check_memory(inflateInit2(stream_.get(), -MAX_WBITS));
}

std::unique_ptr<MemberReader> Inflater::clone() const {
  auto copy = std::make_unique<Inflater>(packed_);
  copy->stream_ = new_stream<inflateEnd>();
  check_memory(inflateCopy(copy->stream_.get(), stream_.get()));
  copy->ended_ = ended_;
  return copy;
}

std::uint64_t Inflater::packed_done() const { return stream_->total_in; }
std::uint64_t Inflater::plain_done() const { return stream_->total_out; }

// No input is kept between calls. The steps grow, since most that is tried turns out to be short, or no member.
Result<std::size_t> Inflater::read(const ReadAt& stream, ByteSpan out) {
  stream_->next_out = out.data();
  stream_->avail_out = static_cast<uInt>(out.size());
  for (Bytes input; stream_->avail_out > 0 && !ended_;) {
    input.resize(std::min(packed_.size - packed_done(), std::clamp(4 * packed_done(), kInputStepMin, kInputStepMax)));
    KESTREL_TRY(stream(packed_.offset + packed_done(), input));
    stream_->next_in = input.data();
    stream_->avail_in = static_cast<uInt>(input.size());
    const int result = inflate(stream_.get(), Z_NO_FLUSH);
    ended_ = result == Z_STREAM_END;
    if (!ended_ && result != Z_OK) return failure(Error::Kind::damaged, "compressed data is damaged");
  }
  return out.size() - stream_->avail_out;
}

}  // namespace kestrel::patch
