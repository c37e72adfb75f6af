#include "sim/engine/recordings.hpp"

#include <lzma.h>

#include <algorithm>
#include <charconv>
#include <fstream>
#include <sstream>

#include "sim/engine/synthetic_traces.hpp"

namespace kestrel::sim {

namespace {

namespace fs = std::filesystem;
using netem::Trace;

constexpr std::size_t kTextBytesMax = 1 << 30;
constexpr std::chrono::milliseconds kLengthMax = 24h;

Result<std::string> decompress(const std::string& packed, const fs::path& file) {
  for (std::size_t room = 16 * packed.size() + 1; room <= kTextBytesMax; room *= 4) {
    std::string text(room, '\0');
    std::uint64_t memory = kTextBytesMax;
    std::size_t read = 0, written = 0;
    const lzma_ret result =
        lzma_stream_buffer_decode(&memory, 0, nullptr, reinterpret_cast<const std::uint8_t*>(packed.data()), &read,
                                  packed.size(), reinterpret_cast<std::uint8_t*>(text.data()), &written, room);
    if (result == LZMA_OK) return text.erase(written);
    if (result != LZMA_BUF_ERROR) break;
  }
  return failure(Error::Kind::damaged, "{} is not a whole xz file of under 1 GiB of text", file.string());
}

// None if the file is there in neither form.
Result<std::vector<std::chrono::milliseconds>> read_times(fs::path file) {
  const bool packed = !fs::exists(file);
  if (packed) file += ".xz";
  std::vector<std::chrono::milliseconds> times;
  if (!fs::exists(file)) return times;
  std::stringstream text;
  text << std::ifstream(file, std::ios::binary).rdbuf();
  if (packed) text.str(KESTREL_TRY(decompress(text.str(), file)));
  for (std::string word; text >> word;) {
    std::uint32_t ms = 0;
    const auto [end, error] = std::from_chars(word.data(), word.data() + word.size(), ms);
    if (error != std::errc{} || *end != '\0' || ms > kLengthMax.count()) {
      return failure(Error::Kind::bad_input, "{}: entry {} is not a whole number of milliseconds from 0 to {}",
                     file.string(), times.size() + 1, kLengthMax.count());
    }
    times.emplace_back(ms);
  }
  return times;
}

}  // namespace

Result<std::shared_ptr<const Trace>> find_trace(const std::string& name, const fs::path& folder) {
  if (name == "cellular") return std::make_shared<const Trace>(cellular_trace());
  if (name == "low_orbit") return std::make_shared<const Trace>(low_orbit_trace());
  const fs::path rate_file = folder / (name + ".rate");
  const auto chances = KESTREL_TRY(read_times(rate_file));
  if (chances.empty()) {
    return failure(Error::Kind::not_found, "the trace {} is not cellular or low_orbit, and {}[.xz] is missing or empty",
                   name, rate_file.string());
  }
  std::vector<std::uint32_t> packets(std::ranges::max(chances) / Trace::kRateStep + 1);
  for (const auto chance : chances) ++packets[chance / Trace::kRateStep];
  const auto delays = KESTREL_TRY(read_times(folder / (name + ".delay")));
  return std::make_shared<const Trace>(packets, std::vector<Duration>(delays.begin(), delays.end()));
}

}  // namespace kestrel::sim
