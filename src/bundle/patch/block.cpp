#include "bundle/patch/block.hpp"

#include <cstring>

#include "bundle/patch/alignment.hpp"
#include "bundle/patch/frame.hpp"

namespace kestrel::patch {
namespace {

// All but the first lay runs of the dictionary under the new bytes, and differ in how they mend a byte that disagrees.
enum class Coding : std::uint8_t {
  prefix,       // one frame that refers back to the dictionary
  replacement,  // it is given, which suits text
  difference,   // a number is added to it
  sum,          // the same with a carry, so that addresses which have all moved alike take the same digits
};

constexpr std::size_t kSkipBytes = 16;
constexpr int kQuickLevel = 1, kStrongLevel = 19;
constexpr std::size_t kStrongBytesMax = 128 << 10;  // a longer stream would take too long at that level
constexpr std::size_t kPrefixWorthBytes = 2 << 10;  // fewer new bytes do not pay for indexing the dictionary

// Turns a byte of the dictionary and a digit into the new byte, and back.
class Mender {
 public:
  explicit Mender(Coding coding) : coding_(coding) {}

  // Whether a byte must be mended even if it agrees.
  [[nodiscard]] bool carrying() const { return carry_ != 0; }
  std::uint8_t mend(std::uint8_t old, std::uint8_t digit) {
    if (coding_ == Coding::replacement) return digit;
    const int sum = old + static_cast<std::int8_t>(digit) + carry_;
    if (coding_ == Coding::sum) carry_ = sum >> 8;
    return static_cast<std::uint8_t>(sum);
  }
  // The digit that mend() would need. Nothing if the carry alone does it.
  [[nodiscard]] std::optional<std::uint8_t> digit_for(std::uint8_t old, std::uint8_t wanted) const {
    const auto difference = static_cast<std::uint8_t>(wanted - old - carry_);
    if (difference == 0) return std::nullopt;
    return coding_ == Coding::replacement ? wanted : difference;
  }
  // For a byte that has no digit.
  std::uint8_t pass(std::uint8_t old) { return carrying() ? mend(old, 0) : old; }

 private:
  Coding coding_;
  int carry_ = 0;
};

// The runs are mended as if they lay end to end. Each stretch of digits has a gap before it, and its length in front.
struct Mends {
  Bytes gaps, digits;
};

Mends find_mends(ByteView laid, ByteView wanted, Coding coding) {
  Mends mends;
  Writer gaps(mends.gaps), digits(mends.digits);
  Mender mender(coding);
  Bytes stretch;
  for (std::size_t at = 0, end = 0; at < laid.size(); ++at) {
    if (!mender.carrying() && stretch.empty()) {
      while (at + kSkipBytes <= laid.size() && std::memcmp(&laid[at], &wanted[at], kSkipBytes) == 0) at += kSkipBytes;
      while (at < laid.size() && laid[at] == wanted[at]) ++at;
      if (at == laid.size()) break;
    }
    const std::optional<std::uint8_t> digit = mender.digit_for(laid[at], wanted[at]);
    if (digit && stretch.empty()) gaps.varint(at - end);
    digit ? mender.mend(laid[at], stretch.emplace_back(*digit)) : mender.pass(laid[at]);
    if (stretch.empty() || (digit && at + 1 < laid.size())) continue;
    digits.sized(stretch);
    stretch.clear();
    end = at;
  }
  return mends;
}

bool apply_mends(ByteSpan laid, const Mends& mends, Coding coding) {
  Reader gaps(mends.gaps), digits(mends.digits);
  Mender mender(coding);
  std::size_t at = 0;
  const auto pass_to = [&](std::size_t end) {
    for (; at < end && mender.carrying(); ++at) laid[at] = mender.pass(laid[at]);
    at = end;
  };
  while (gaps.left() > 0) {
    pass_to(at + gaps.varint(laid.size() - at));
    for (const std::uint8_t digit : digits.sized(laid.size() - at)) laid[at] = mender.mend(laid[at], digit), ++at;
  }
  pass_to(laid.size());
  return gaps.ok() && digits.done();
}

void write_stream(Writer& out, ByteView stream, const Effort& effort) {
  write_frame(out, stream, stream.size() <= kStrongBytesMax ? kStrongLevel : effort.level);
}

// Bytes that the quickest level cannot shrink at all are not worth a stronger one.
bool write_if_noise(Writer& out, ByteView bytes) {
  Bytes frame;
  Writer trial(frame);
  write_frame(trial, bytes, kQuickLevel);
  if (frame.size() < bytes.size()) return false;
  out.raw(frame);
  return true;
}

std::pair<Coding, Mends> cheapest_mends(ByteView laid, ByteView wanted) {
  std::pair<Coding, Mends> best;
  std::size_t best_bytes = SIZE_MAX;
  for (const Coding coding : {Coding::replacement, Coding::difference, Coding::sum}) {
    Mends mends = find_mends(laid, wanted, coding);
    Bytes trial;
    Writer out(trial);
    write_frame(out, mends.gaps, kQuickLevel);
    write_frame(out, mends.digits, kQuickLevel);
    if (trial.size() < best_bytes) best_bytes = trial.size(), best = {coding, std::move(mends)};
  }
  return best;
}

struct Aligned {
  Bytes block;
  bool may_lose = false;  // to a single frame
};

Aligned code_by_runs(ByteView plain, ByteView dictionary, const Effort& effort) {
  Bytes lengths, steps, fresh, laid, wanted;
  Writer lengths_out(lengths), steps_out(steps);
  std::size_t end = 0;
  std::int64_t shift = 0;
  for (const Run& run : align(plain, dictionary)) {
    Writer(fresh).raw(plain.subspan(end, run.at - end));
    Writer(laid).raw(dictionary.subspan(run.from, run.size));
    Writer(wanted).raw(plain.subspan(run.at, run.size));
    lengths_out.varint(run.at - end);
    lengths_out.varint(run.size);
    const std::int64_t its_shift = std::int64_t{run.from} - run.at;
    write_step(steps_out, its_shift - std::exchange(shift, its_shift));
    end = run.at + run.size;
  }
  Writer(fresh).raw(plain.subspan(end));

  const auto [coding, mends] = cheapest_mends(laid, wanted);
  Aligned aligned{{static_cast<std::uint8_t>(coding)}};
  Writer out(aligned.block);
  write_stream(out, mends.gaps, effort);
  write_stream(out, mends.digits, effort);
  const std::size_t mends_bytes = aligned.block.size();
  write_stream(out, lengths, effort);
  write_stream(out, steps, effort);
  if (fresh.size() < kPrefixWorthBytes) {
    write_stream(out, fresh, effort);
  } else if (!write_if_noise(out, fresh)) {
    write_frame(out, fresh, effort.level, dictionary);
    // A frame has no way to say that bytes nearly agree, so it does not win where that is most of the cost.
    aligned.may_lose = 2 * mends_bytes < aligned.block.size();
  }
  return aligned;
}

Bytes read_runs(Reader& in, ByteView dictionary, Coding coding) {
  Mends mends;
  mends.gaps = read_frame(in, kBlockBytesMax);
  mends.digits = read_frame(in, 2 * kBlockBytesMax);
  const Bytes lengths = read_frame(in, kBlockBytesMax), steps = read_frame(in, kBlockBytesMax);
  const Bytes fresh = read_frame(in, kBlockBytesMax, dictionary);

  Reader lengths_in(lengths), steps_in(steps);
  Bytes laid;
  for (std::uint64_t at = 0, shift = 0; lengths_in.left() > 0;) {
    at += lengths_in.varint(kBlockBytesMax - at);
    const std::uint64_t size = lengths_in.varint(kBlockBytesMax - at), from = at + (shift += read_step(steps_in));
    if (from > dictionary.size() || size > dictionary.size() - from) return in.fail(), Bytes{};
    Writer(laid).raw(dictionary.subspan(from, size));
    at += size;
  }
  if (!lengths_in.ok() || !steps_in.done() || laid.size() + fresh.size() > kBlockBytesMax ||
      !apply_mends(laid, mends, coding)) {
    return in.fail(), Bytes{};
  }

  Bytes plain;
  plain.reserve(laid.size() + fresh.size());
  Writer out(plain);
  Reader fresh_in(fresh), laid_in(laid);
  for (lengths_in = Reader(lengths); lengths_in.left() > 0;) {
    out.raw(fresh_in.raw(lengths_in.varint()));
    out.raw(laid_in.raw(lengths_in.varint()));
  }
  out.raw(fresh_in.rest());
  if (!fresh_in.ok()) in.fail();
  return plain;
}

}  // namespace

void write_block(Writer& out, ByteView plain, ByteView dictionary, const Effort& effort) {
  std::optional<Aligned> aligned;
  if (effort.differences && !dictionary.empty()) aligned = code_by_runs(plain, dictionary, effort);
  if (aligned && !(effort.prefix && aligned->may_lose)) return out.raw(aligned->block);
  Bytes framed{static_cast<std::uint8_t>(Coding::prefix)};
  Writer framed_out(framed);
  if (!dictionary.empty() || !write_if_noise(framed_out, plain))
    write_frame(framed_out, plain, effort.level, dictionary);
  out.raw(aligned && aligned->block.size() < framed.size() ? aligned->block : framed);
}

Bytes read_block(Reader& in, ByteView dictionary) {
  const auto coding = static_cast<Coding>(in.varint(static_cast<std::uint8_t>(Coding::sum)));
  return coding == Coding::prefix ? read_frame(in, kBlockBytesMax, dictionary) : read_runs(in, dictionary, coding);
}

}  // namespace kestrel::patch
