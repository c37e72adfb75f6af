// Writes key files and fleet.toml, durably and for their owner alone.
#pragma once

#include "app/host/posix_file_system.hpp"

namespace kestrel::cli {

// Removes the files that it has made, unless they are kept.
class NewSecretFiles {
 public:
  NewSecretFiles() = default;
  NewSecretFiles(const NewSecretFiles&) = delete;
  NewSecretFiles& operator=(const NewSecretFiles&) = delete;
  ~NewSecretFiles();

  // Never overwrites.
  Status create(const std::string& path, const std::string& text);
  void keep() { created_.clear(); }

 private:
  host::PosixFileSystem disk_;
  std::vector<std::string> created_;
};

Status check_can_rewrite(const std::string& path);
// Atomically. The file keeps its owner and mode, and a link to it stays one.
Status rewrite_secret_file(const std::string& path, const std::string& text);

}  // namespace kestrel::cli
