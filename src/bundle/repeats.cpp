#include "bundle/repeats.hpp"

namespace kestrel::bundle {
namespace {

constexpr std::size_t kSeriesMax = 8, kRepeatsMax = 4096;  // of one bundle, and of all

}  // namespace

std::uint64_t Repeat::series_after(const Ancestry::Mark& earlier, std::uint64_t random) {
  return random << 8 * sizeof earlier | Reader(earlier).fixed<std::uint32_t>();
}

Ancestry::Mark Repeat::earlier() const {
  Bytes bytes;
  Writer(bytes).fixed(series);
  return Reader(bytes).array<sizeof(Ancestry::Mark)>();
}

crypto::Hash Repeat::id() const { return crypto::sha256(encode_repeats({this, 1})); }

Bytes encode_repeats(std::span<const Repeat> repeats) {
  Bytes bytes;
  for (const Repeat& repeat : repeats) write_part(Writer(bytes), repeat);
  return bytes;
}

std::vector<Repeat> parse_repeats(ByteView bytes) {
  std::vector<Repeat> repeats;
  for (Reader in(bytes); in.left() > 0;) {
    auto repeat = read_part<Repeat>(in);
    if (!in.ok() || !check_bundle_name(repeat.bundle)) break;
    repeats.push_back(std::move(repeat));
  }
  return repeats;
}

void lay_out_repeats(Codec& io, std::vector<Repeat>& repeats) {
  Bytes bytes = encode_repeats(repeats);
  io.sized(bytes);
  repeats = parse_repeats(bytes);
}

void Repeats::add(const Repeat& repeat) {
  const auto outdates = [](const Repeat& one, const Repeat& other) {
    if (one.bundle != other.bundle) return false;
    if (one.number != other.number) return one.number > other.number;
    return one.series == other.series && std::tie(one.serial, one.salt) >= std::tie(other.serial, other.salt);
  };
  if (std::ranges::any_of(log_, [&](const auto& known) { return outdates(known.second, repeat); })) return;
  erase_if([&](const Repeat& known) { return outdates(repeat, known); });
  if (log_.size() < kRepeatsMax && of(repeat.bundle).size() < kSeriesMax) log_.emplace(end_++, repeat);
}

void Repeats::erase_if(const std::function<bool(const Repeat&)>& is_stale) {
  std::erase_if(log_, [&](const auto& known) { return is_stale(known.second); });
}

std::vector<Repeat> Repeats::of(const std::string& bundle) const {
  std::vector<Repeat> found;
  for (const auto& [place, repeat] : log_) {
    if (bundle.empty() || repeat.bundle == bundle) found.push_back(repeat);
  }
  return found;
}

}  // namespace kestrel::bundle
