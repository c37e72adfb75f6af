#include "sim/engine/real_content.hpp"

#include "bundle/chunk_list.hpp"
#include "bundle/packing.hpp"
#include "bundle/stream.hpp"
#include "sim/must.hpp"
#include "store/publish/promote.hpp"
#include "store/publish/rollback.hpp"
#include "store/publish/way_back.hpp"
#include "store/records/patch_folder.hpp"
#include "store/records/paths.hpp"
#include "store/records/state_folder.hpp"

namespace kestrel::sim {

namespace {
constexpr double kChangedPercentDefault = 5;
}

RealContent::RealContent(const BundleSpec& spec, std::uint64_t seed)
    : spec_(spec), random_(seed), first_(make_tree(spec, random_)) {}

std::unique_ptr<Storage> RealContent::make_storage(const HostSpec& host, std::uint64_t seed) {
  auto storage = std::make_unique<DiskStorage>(host.disk_mb_s, seed);
  // The first source is the publisher.
  if (host.role == Role::source && sources_++ > 0) {
    write_tree(storage->disk, kSeedPath, first_);
    must(storage->disk.outside().sync_all("/"));
    storage->config.seed_from = {kSeedPath};
  }
  return storage;
}

Release RealContent::publish(Time now, Storage& on) {
  auto& storage = dynamic_cast<DiskStorage&>(on);
  storage.set_time(now);
  if (truths_.empty()) return {must(publish(storage, kName, first_)), spec_.bytes};
  const auto fresh_bytes =
      static_cast<std::uint64_t>(spec_.bytes * spec_.changed_percent.value_or(kChangedPercentDefault) / 100);
  FileTree tree = newest(kName).tree;
  change_tree(tree, fresh_bytes, random_);
  return {must(publish(storage, kName, std::move(tree), newest(kName).head->number + 1)), fresh_bytes};
}

Result<bundle::SignedHead> RealContent::publish(DiskStorage& on, const std::string& name, FileTree tree,
                                                std::optional<std::uint64_t> number,
                                                std::optional<std::uint32_t> priority) {
  publish::PublishRequest request = request_for(on, name);
  request.path = fmt::format("/source/{}", publications_++);
  request.number = number;
  request.priority = priority;
  request.build = {.geometry = spec_.geometry, .segment_groups = spec_.segment_groups};
  request.allow_shrink = true;
  write_tree(on.disk, request.path, tree);
  bundle::SignedHead head = *KESTREL_TRY(tree.empty() ? publish::withdraw(on.disk.outside(), request)
                                                      : publish::publish(on.disk.outside(), request))
                                 .signed_head;
  Truth truth{head, std::move(tree), request.path,
              KESTREL_TRY(records::read_index(on.disk.outside(), request.state, head))};
  for (std::uint32_t i = 0; i < head->segment_count; ++i) {
    const SharedBytes plain = must(bundle::read_segment(on.disk.outside(), request.path, truth.index, i));
    truth.blobs.push_back(bundle::pack(truth.index.segments[i], plain));
    truth.chunk_lists.push_back(
        std::make_shared<const Bytes>(bundle::make_chunk_list(truth.index.segments[i], *plain, *truth.blobs.back())));
  }
  truths_.insert_or_assign(head.id(), std::move(truth));
  note_patches(on, name);
  return head;
}

// No simulated peer says that it is in touch. So the operator names the version that this machine takes for the one
// before the last change, which is what `rollback` would choose by itself.
Result<bundle::SignedHead> RealContent::roll_back(DiskStorage& on, const std::string& name) {
  disk::FileSystem& disk = on.disk.outside();
  publish::PublishRequest request = request_for(on, name);
  std::optional<std::uint64_t> version;
  if (const auto lineage = KESTREL_TRY(publish::Lineage::open(disk, request));
      lineage.newest() && !lineage.unfinished_rollback()) {
    if (const auto previous = publish::find_previous(disk, request, lineage)) {
      version = previous->version.head->number;
      request.audience = previous->audience;
    }
  }
  const publish::RolledBack done = KESTREL_TRY(publish::roll_back(disk, request, version));
  return note_again(on, *done.published.signed_head, done.content_of);
}

Result<bundle::SignedHead> RealContent::promote(DiskStorage& on, const std::string& name) {
  const auto done = KESTREL_TRY(publish::promote(on.disk.outside(), request_for(on, name)));
  return note_again(on, *done.signed_head, done.head.number);
}

publish::PublishRequest RealContent::request_for(const DiskStorage& on, const std::string& name) const {
  return {.name = name,
          .state = on.config.state,
          .key = key,
          .audience = audience,
          .snapshot = true,
          .peer = peer,
          .salt = salt,
          .trust = trust};
}

bundle::SignedHead RealContent::note_again(DiskStorage& on, const bundle::SignedHead& head, std::uint64_t content_of) {
  const std::string& name = head->name;
  const auto earlier = std::ranges::find_if(truths_, [&](const auto& it) {
    const bundle::Head& known = *it.second.head;
    return known.name == name && known.number == content_of && known.root == head->root;
  });
  if (earlier == truths_.end()) throw std::logic_error("it went back to what was never published");
  Truth truth = earlier->second;
  truth.head = head;
  truths_.insert_or_assign(head.id(), std::move(truth));
  note_patches(on, name);
  return head;
}

void RealContent::note_patches(DiskStorage& on, const std::string& name) {
  disk::FileSystem& disk = on.disk.outside();
  for (auto& [head, index] : records::read_patch_indexes(disk, on.config.state, name, on.config.publisher)) {
    const std::string path = records::paths::patch_data(records::paths::patch(on.config.state, head));
    const auto [patch, is_new] = patches_.try_emplace(head.id(), Truth{head, {}, path, std::move(index)});
    for (std::uint32_t i = 0; is_new && i < head->segment_count; ++i)
      patch->second.blobs.push_back(must(bundle::read_segment(disk, path, patch->second.index, i)));
  }
}

const RealContent::Truth& RealContent::newest(const std::string& name) const {
  const Truth* best = nullptr;
  for (const auto& [id, truth] : truths_) {
    if (truth.head->name == name && (best == nullptr || truth.head.supersedes(best->head))) best = &truth;
  }
  if (best == nullptr) throw std::out_of_range(name + " was never published");
  return *best;
}

}  // namespace kestrel::sim
