// While root's reserve is in use, what another user frees goes to that. So files and a folder that have their blocks
// already are kept in stock, and are renamed into place.
#pragma once

#include "app/host/posix_file_system.hpp"

namespace kestrel::host {

// Takes new files and private folders from the stock, while that lasts.
class StockedFileSystem final : public PosixFileSystem {
 public:
  explicit StockedFileSystem(std::string stock) : stock_(std::move(stock)) {}

  // Enough for a few small records. It does nothing on a disk with no reserve.
  void fill();

  Result<std::unique_ptr<disk::File>> open(const std::string& path, disk::Access access) override;
  Status make_private_folder(const std::string& path) override;

 private:
  std::string stock_;
};

}  // namespace kestrel::host
