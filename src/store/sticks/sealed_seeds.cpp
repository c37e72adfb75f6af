#include "store/sticks/sealed_seeds.hpp"

#include "bundle/segment_index.hpp"
#include "store/sticks/parcel.hpp"

namespace kestrel::sticks {

void unseal_seeds(disk::FileSystem& disk, const FleetKeys& fleet, store::Config& config) {
  for (const std::string& given : config.seed_from) {
    const std::string seed = disk.resolve(given).value_or(given);
    const Result<Label> label = read_label(disk, seed, fleet);
    if (!label || !label->key) continue;
    Result<bundle::Index> read = Parcel(disk, seed, *label).read_index();
    if (!read) continue;
    const auto index = std::make_shared<const bundle::Index>(std::move(*read));
    // It keeps no file open between reads, so that the stick can be unmounted.
    bundle::PlainStream stream(*index, [&disk, seed, label, index](std::uint32_t segment) {
      return Parcel(disk, seed, *label).read_segment(*index, segment);
    });
    config.sealed_seeds.push_back({label->head->name,
                                   label->head->number,
                                   {.top = seed,
                                    .index = index,
                                    .held = label->update ? std::optional(label->update->segments) : std::nullopt,
                                    .read = std::move(stream)}});
  }
}

}  // namespace kestrel::sticks
