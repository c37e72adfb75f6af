// The folder on a stick to which one version is exported. Only one export at a time has it.
#pragma once

#include "store/sticks/stick.hpp"

namespace kestrel::sticks {

class Berth {
 public:
  // Fails with `busy` while another export has it, with `damaged` if it holds an export in the clear, and with `exists`
  // if it holds any other that this one may not replace.
  static Result<std::unique_ptr<Berth>> take(disk::FileSystem& disk, const ExportRequest& request,
                                             const bundle::SignedHead& head, std::optional<Label::Update> update = {});
  Berth(disk::FileSystem& disk, std::string folder, Label label);
  ~Berth();

  [[nodiscard]] const Label& label() const { return label_; }
  [[nodiscard]] const std::string& folder() const { return folder_; }
  // Removes the files of a try that was given up, which import would name as cut short.
  Status clear_unless_labelled();

 private:
  Status lock();
  Status check_label(const FleetKeys& fleet);

  disk::FileSystem& disk_;
  std::string folder_, lock_path_;
  Label label_;
  std::unique_ptr<disk::File> lock_;
};

}  // namespace kestrel::sticks
