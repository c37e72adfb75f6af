// One exported version: a folder of a few plain files with plain names. See docs/internals/formats/export.md.
#pragma once

#include <functional>

#include "bundle/index.hpp"
#include "core/disk/file_system.hpp"
#include "store/sticks/label.hpp"

namespace kestrel::sticks {

constexpr std::string_view kParcelSuffix = ".kestrel";
constexpr std::string_view kLabelFile = "head";  // written last, so it vouches for the others
constexpr std::string_view kIndexFile = "index";
constexpr std::uint64_t kPartBytes = 1 << 30;  // FAT32 holds no file of 4 GiB

// The usual name of that version's folder.
std::string parcel_name(std::string_view bundle, std::uint64_t number);
// Whether `name` is the usual one of a version before `head`.
bool names_earlier_parcel(std::string_view name, const bundle::Head& head);

// Beneath an update's folder.
std::string patch_folder(const std::string& folder, const bundle::SignedHead& patch);
std::string part_name(std::uint32_t part);
// Where a range of the stored stream lies. Each slice's entry is the number of a part.
std::vector<bundle::Slice> parts_of(std::uint64_t offset, std::uint64_t size);
// The length of the stored stream.
std::uint64_t stored_bytes(const Label& label);

// Fails with `damaged` if there is none, as in an export that was cut short.
Result<Label> read_label(disk::FileSystem& disk, const std::string& folder, const FleetKeys& fleet,
                         trust::SharedRecords* heard = nullptr);
// Whether `folder` has a label of format 1.
bool is_in_the_clear(disk::FileSystem& disk, const std::string& folder);

// It opens all its files at once, so it stays readable after the process has dropped root. All that it gives has passed
// its hash, and all else fails with `damaged`. For one thread at a time.
class Parcel {
 public:
  enum class Reading : std::uint8_t { cached, from_medium };
  Parcel(disk::FileSystem& disk, std::string folder, Label label, Reading reading = Reading::cached);

  [[nodiscard]] const std::string& folder() const { return folder_; }
  [[nodiscard]] const bundle::SignedHead& head() const { return label_.head; }
  [[nodiscard]] const std::optional<Label::Update>& update() const { return label_.update; }
  [[nodiscard]] bool has(std::uint32_t segment) const { return label_.has(segment); }
  std::vector<Parcel>& patches() { return patches_; }

  Result<bundle::Index> read_index();
  Result<SharedBytes> read_segment(const bundle::Index& index, std::uint32_t segment);

 private:
  using Opened = Result<std::unique_ptr<disk::File>>;
  Status read(const Opened& file, std::string_view name, std::uint64_t offset, ByteSpan out);
  [[nodiscard]] std::optional<Bytes> plain_of(std::uint64_t nonce, Bytes stored) const;
  [[nodiscard]] tl::unexpected<Error> damage_in(std::string_view name) const;

  disk::FileSystem* disk_;
  std::string folder_;
  Label label_;
  Reading reading_;
  Opened index_;
  std::vector<Opened> parts_;
  std::vector<Parcel> patches_;
  std::vector<std::uint64_t> places_;  // of each segment in the stored stream, once one has been read
};

}  // namespace kestrel::sticks
