#include "sticks/sealed_seeds.hpp"

#include "sticks/parcel.hpp"

namespace kestrel::sticks {
namespace {

// Keeps no file open between reads, so that the stick can be unmounted.
class PlainStream {
 public:
  PlainStream(disk::FileSystem& disk, std::string folder, Label label, std::shared_ptr<const bundle::Index> index)
      : disk_(&disk), folder_(std::move(folder)), label_(std::move(label)), index_(std::move(index)) {}

  void operator()(std::uint64_t offset, ByteSpan out) {
    while (!out.empty()) {
      const std::uint32_t at = index_->segment_at(offset);
      if (std::exchange(segment_, at) != at) {
        plain_ = Parcel(*disk_, folder_, label_).read_segment(*index_, at).value_or(nullptr);
      }
      const bundle::Segment& segment = index_->segments[at];
      const std::size_t count = std::min<std::uint64_t>(out.size(), segment.end() - offset);
      if (plain_) std::ranges::copy(ByteView(*plain_).subspan(offset - segment.offset, count), out.begin());
      offset += count;
      out = out.subspan(count);
    }
  }

 private:
  disk::FileSystem* disk_;
  std::string folder_;
  Label label_;
  std::shared_ptr<const bundle::Index> index_;
  std::optional<std::uint32_t> segment_;  // the last one read, whose chunks are asked for one after another
  SharedBytes plain_;
};

}  // namespace

void unseal_seeds(disk::FileSystem& disk, const FleetKeys& fleet, store::Config& config) {
  for (const std::string& given : config.seed_from) {
    const std::string seed = disk.resolve(given).value_or(given);
    const Result<Label> label = read_label(disk, seed, fleet);
    if (!label || !label->key) continue;
    Result<bundle::Index> read = Parcel(disk, seed, *label).read_index();
    if (!read) continue;
    const auto index = std::make_shared<const bundle::Index>(std::move(*read));
    config.sealed_seeds.push_back({.top = seed, .index = index, .read = PlainStream(disk, seed, *label, index)});
  }
}

}  // namespace kestrel::sticks
