// Signs a file or folder as the next version of a bundle.
#pragma once

#include "bundle/build.hpp"

namespace kestrel::release {

// No key file or fleet file is larger.
constexpr std::size_t kSecretFileBytesMax = 32 << 10;

struct PublishRequest {
  std::string path;
  std::string name;
  std::string state;
  crypto::Secret key{};
  // The version's number, if not the one after the newest that the state folder knows. A publisher whose state was
  // lost or is old must pass the fleet's number: this way, or by letting a peer on that state hear of it first.
  std::optional<std::uint64_t> number;
  // Files that must not be published by mistake, such as the key and the fleet file.
  std::vector<std::string> secrets;
  // No small file may hold this, as a copy of the fleet file would. No file at all may hold the key.
  std::optional<crypto::Secret> fleet_secret;
  bundle::BuildOptions build;  // `previous_target`, `on_segment` and `inspect` are set by publish()
};

struct Published {
  bundle::SignedHead head;
  std::string path;  // absolute
  std::uint64_t files = 0;
  std::vector<std::string> left_out;  // the outside links that were skipped, relative to `path`
  std::uint64_t wire_bytes = 0;       // what a peer with nothing must fetch: after compression, with the index
  std::optional<std::uint64_t> previous_number;
  // Bytes of the files, in chunks that the previous version lacks. If that version was published on another machine,
  // whole segments are counted, which gives more.
  std::uint64_t new_bytes = 0;
};

// Safe while a peer runs on the same state folder. A failure records nothing.
Result<Published> publish(disk::FileSystem& disk, const PublishRequest& request);

}  // namespace kestrel::release
