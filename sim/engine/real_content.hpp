// Bundles of real bytes, published by the product's own code on a host's MemoryDisk.
#pragma once

#include "bundle/index.hpp"
#include "sim/engine/disk_storage.hpp"
#include "sim/engine/file_tree.hpp"
#include "store/publish/publish.hpp"

namespace kestrel::sim {

class RealContent final : public Content {
 public:
  static constexpr const char* kName = "bundle";
  static constexpr const char* kSeedPath = "/seed";

  // What was published.
  struct Truth {
    bundle::SignedHead head;
    FileTree tree;
    std::string path;  // on the publisher's disk
    bundle::Index index;
    std::vector<SharedBytes> blobs, chunk_lists;  // of each segment
  };

  RealContent(const BundleSpec& spec, std::uint64_t seed);

  // Gives a DiskStorage.
  std::unique_ptr<Storage> make_storage(const HostSpec& host, std::uint64_t seed) override;
  Release publish(Time now, Storage& on) override;
  // Writes the tree to a new path and publishes that, as the next number that the host knows unless one is given.
  // An empty tree withdraws the name.
  Result<bundle::SignedHead> publish(DiskStorage& on, const std::string& name, FileTree tree,
                                     std::optional<std::uint64_t> number = {},
                                     std::optional<std::uint32_t> priority = {});
  // Has that host go back to the previous content.
  Result<bundle::SignedHead> roll_back(DiskStorage& on, const std::string& name);
  Result<bundle::SignedHead> promote(DiskStorage& on, const std::string& name);

  [[nodiscard]] const std::map<bundle::VersionId, Truth>& patches() const { return patches_; }
  [[nodiscard]] const std::map<bundle::VersionId, Truth>& truths() const { return truths_; }
  // Of a version or a patch. A patch has no tree and no lists of chunks.
  [[nodiscard]] const Truth& truth(const bundle::VersionId& id) const {
    return (patches_.contains(id) ? patches_ : truths_).at(id);
  }
  [[nodiscard]] const FileTree& first() const { return first_; }
  // The version of a name that the fleet must settle on.
  [[nodiscard]] const Truth& newest(const std::string& name) const;

  // With which, and for whom, the commands sign. As in a PublishRequest.
  crypto::Secret key = publisher_key();
  trust::SharedRecords trust;
  bundle::Audience audience;
  std::uint64_t salt = 0;
  publish::RunningPeer* peer = nullptr;

 private:
  [[nodiscard]] publish::PublishRequest request_for(const DiskStorage& on, const std::string& name) const;
  // `head` has the content of the version with that number.
  bundle::SignedHead note_again(DiskStorage& on, const bundle::SignedHead& head, std::uint64_t content_of);
  void note_patches(DiskStorage& on, const std::string& name);

  BundleSpec spec_;
  Random random_;
  FileTree first_;
  std::uint32_t sources_ = 0, publications_ = 0;
  std::map<bundle::VersionId, Truth> truths_, patches_;
};

}  // namespace kestrel::sim
