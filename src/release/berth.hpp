// The place on a stick to which one version is exported. Nothing sound there is overwritten before its replacement is
// whole, and only one export at a time has it.
#pragma once

#include "release/stick.hpp"

namespace kestrel::release {

class Berth {
 public:
  static constexpr std::string_view kSpareSuffix = ".new";  // after the name of the folder that it is to replace

  // Fails with `busy` while another export has it, and with `exists` if it holds what this one may not replace.
  static Result<std::unique_ptr<Berth>> take(disk::FileSystem& disk, const ExportRequest& request,
                                             const bundle::SignedHead& head);
  // Whether `folder` has data, but neither a label nor a mark that shows that data to be sealed.
  static bool may_be_readable_scrap(disk::FileSystem& disk, const std::string& folder);
  // Other files there that cannot be read, or begin as a part or the index does, as what a copy that was cut short
  // leaves.
  static std::vector<std::string> stray_copies(disk::FileSystem& disk, const std::string& folder);
  Berth(disk::FileSystem& disk, std::string folder, Label label);
  // Removes a replacement that was not finished.
  ~Berth();

  [[nodiscard]] const Label& label() const { return label_; }
  [[nodiscard]] const std::string& folder() const { return folder_; }
  // Where to write: the folder itself, or one beside it that import does not look at.
  [[nodiscard]] const std::string& workplace() const { return beside_ ? spare_ : folder_; }
  // Before any data is written, so that it does not pass for readable if this export is cut short.
  Status mark_as_sealed(ByteView first_bytes);
  // Once the workplace has its label.
  Status finish();
  // Removes what a try that was given up has left, which import would name as cut short.
  Status clear_unless_labelled();

 private:
  Status lock();
  Status choose_way(const FleetKeys& fleet);
  void remove_marks();
  // Removes what exports write there. All else is somebody's own, and goes to the berth's folder or stays in it.
  Status clear(const std::string& folder);

  disk::FileSystem& disk_;
  std::string folder_, spare_, lock_path_;
  Label label_;
  std::unique_ptr<disk::File> lock_;
  bool beside_ = false;
};

}  // namespace kestrel::release
