// What a publisher keeps for `rollback`: a folder for a version that has been replaced, and one for the files of a
// version that went back. Each is named for its version's number. See docs/formats/state.md.
#pragma once

#include <functional>

#include "bundle/index.hpp"
#include "disk/file_system.hpp"

namespace kestrel::records {

struct Replaced {
  bundle::SignedHead head;
  bundle::Pages pages;
  crypto::Hash successor{};  // the content hash of what replaced it
  std::string top;           // where its files were

  static Result<Replaced> parse(ByteView record, const crypto::PublicKey& publisher);
  [[nodiscard]] Bytes encode() const;
};

class Past {
 public:
  Past(disk::FileSystem& disk, const std::string& state, const std::string& bundle_name);

  // Durable.
  Status note(const Replaced& version);
  // The latest version that this content has replaced.
  [[nodiscard]] std::optional<Replaced> before(const crypto::Hash& content, const crypto::PublicKey& publisher) const;
  // Laid out as a snapshot, but it may have holes for the segments that its successor has too.
  [[nodiscard]] std::string bytes_path(std::uint64_t number) const;
  [[nodiscard]] std::string files_path(std::uint64_t number) const;
  // Removes the folders of some numbers, durably.
  Status drop_if(const std::function<bool(std::uint64_t number)>& goes);

 private:
  [[nodiscard]] std::string folder_of(std::uint64_t number) const;
  // Highest first.
  [[nodiscard]] Result<std::vector<std::uint64_t>> numbers() const;

  disk::FileSystem& disk_;
  std::string bundle_name_, folder_;
};

}  // namespace kestrel::records
