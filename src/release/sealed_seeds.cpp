#include "release/sealed_seeds.hpp"

#include "release/parcel.hpp"

namespace kestrel::release {

void unseal_seeds(disk::FileSystem& disk, const FleetKeys& fleet, store::Config& config) {
  for (const std::string& given : config.seed_from) {
    const std::string seed = disk.resolve(given).value_or(given);
    const Result<Label> label = read_label(disk, seed, fleet);
    if (!label || !label->key) continue;
    Result<bundle::Index> read = Parcel(disk, seed, *label).read_index();
    if (!read) continue;
    const auto index = std::make_shared<const bundle::Index>(std::move(*read));
    // No file stays open between reads, so that the stick can be unmounted.
    PlainStream stream(index, [&disk, seed, label, index](std::uint32_t segment) {
      return Parcel(disk, seed, *label).read_segment(*index, segment);
    });
    const auto held = label->update ? std::optional(label->update->segments) : std::nullopt;
    config.sealed_seeds.push_back(
        {.top = seed, .index = index, .held = held, .read = [stream](std::uint64_t offset, ByteSpan out) mutable {
           std::ignore = stream(offset, out);
         }});
  }
}

}  // namespace kestrel::release
