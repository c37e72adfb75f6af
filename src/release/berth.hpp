// The place on a stick to which one version is exported. Nothing sound there is overwritten before its replacement is
// whole, and only one export at a time has it.
#pragma once

#include "release/stick.hpp"

namespace kestrel::release {

class Berth {
 public:
  // Fails with `busy` while another export has it, and with `exists` if it holds what this one may not replace.
  static Result<std::unique_ptr<Berth>> take(disk::FileSystem& disk, const ExportRequest& request,
                                             const bundle::SignedHead& head);
  // If `folder` has no label, erases the bytes that an export wrote there. `later` is the version that replaces it.
  static Status erase_cut_short(disk::FileSystem& disk, const std::string& folder, const bundle::SignedHead& later);
  // Whether an export was cut short there by a release that may not have sealed it. Later ones hold a lock file.
  static bool may_be_readable_scrap(disk::FileSystem& disk, const std::string& folder);
  Berth(disk::FileSystem& disk, std::string folder, Label label);
  // Removes a replacement that was not finished.
  ~Berth();

  [[nodiscard]] const Label& label() const { return label_; }
  [[nodiscard]] const std::string& folder() const { return folder_; }
  // Where to write: the folder itself, or one beside it that import does not look at.
  [[nodiscard]] const std::string& workplace() const { return beside_ ? spare_ : folder_; }
  // Once the workplace has its label.
  Status finish();
  // Removes what a try that was given up has left, which import would name as cut short.
  Status clear_unless_labelled();

 private:
  Status lock();
  Status choose_way(const FleetKeys& fleet);

  disk::FileSystem& disk_;
  std::string folder_, spare_, lock_path_;
  Label label_;
  std::unique_ptr<disk::File> lock_;
  bool beside_ = false;
};

}  // namespace kestrel::release
