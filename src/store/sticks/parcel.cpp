#include "store/sticks/parcel.hpp"

#include <charconv>

#include <climits>

#include "bundle/build.hpp"
#include "bundle/names.hpp"
#include "bundle/pages.hpp"
#include "core/crypto/aead.hpp"
#include "core/disk/files.hpp"

namespace kestrel::sticks {
namespace {

using bundle::shown;

constexpr std::size_t kLabelBytesMax = 16 << 20;  // leaves room for a recipient for each machine of a large fleet
constexpr std::uint64_t kIndexFileBytesMax = INT_MAX;
constexpr std::size_t kReadBytes = 1 << 20;

std::uint64_t tag_bytes(const Label& label) { return label.key ? crypto::kTagBytes : 0; }

}  // namespace

std::string parcel_name(std::string_view bundle, std::uint64_t number) {
  return fmt::format("{}-v{}{}", bundle, number, kParcelSuffix);
}

bool names_earlier_parcel(std::string_view name, const bundle::Head& head) {
  const std::string_view digits = name.substr(name.rfind('v') + 1);
  std::uint64_t number = 0;
  std::from_chars(digits.begin(), digits.end(), number);
  const std::string stem = fmt::format("{}-v{}.", head.name, number);  // a trial's or an update's name goes on
  return number < head.number && name.starts_with(stem) && name.rfind('v') < stem.size();
}

std::string patch_folder(const std::string& folder, const bundle::SignedHead& patch) {
  return disk::join(folder, fmt::format("patch{}", patch->number));
}

std::string part_name(std::uint32_t part) { return fmt::format("data{:04}", part); }

std::vector<bundle::Slice> parts_of(std::uint64_t offset, std::uint64_t size) {
  std::vector<bundle::Slice> slices;
  for (std::uint64_t done = 0; done < size; done += slices.back().size) {
    const std::uint64_t part = (offset + done) / kPartBytes, within = (offset + done) % kPartBytes;
    slices.push_back({static_cast<std::uint32_t>(part), within, done, std::min(size - done, kPartBytes - within)});
  }
  return slices;
}

std::uint64_t stored_bytes(const Label& label) {
  if (label.update) return label.update->bytes + label.update->segments.count() * tag_bytes(label);
  return label.head->total_bytes + label.head->segment_count * tag_bytes(label);
}

Result<Label> read_label(disk::FileSystem& disk, const std::string& folder, const FleetKeys& fleet,
                         trust::SharedRecords* heard) {
  const Result<Bytes> bytes = disk::read_file(disk, disk::join(folder, kLabelFile), kLabelBytesMax);
  if (!bytes && bytes.error().kind == Error::Kind::not_found) {
    return failure(Error::Kind::damaged, "the export {} was cut short: export it again", shown(folder));
  }
  Result<Label> label = Label::parse(KESTREL_TRY(bytes), fleet, heard);
  if (!label) return failure(label.error().kind, "cannot use {}: {}", shown(folder), label.error().message);
  return label;
}

bool is_in_the_clear(disk::FileSystem& disk, const std::string& folder) {
  return Label::is_in_the_clear(
      disk::read_file(disk, disk::join(folder, kLabelFile), kLabelBytesMax).value_or(Bytes{}));
}

Parcel::Parcel(disk::FileSystem& disk, std::string folder, Label label, Reading reading)
    : disk_(&disk),
      folder_(std::move(folder)),
      label_(std::move(label)),
      reading_(reading),
      index_(disk.open(disk::join(folder_, kIndexFile), disk::Access::read)) {
  for (const bundle::Slice& part : parts_of(0, stored_bytes(label_))) {
    parts_.push_back(disk.open(disk::join(folder_, part_name(part.entry)), disk::Access::read));
  }
  if (!label_.update) return;
  for (const bundle::SignedHead& patch : label_.update->patches)
    patches_.emplace_back(disk, patch_folder(folder_, patch), label_.of_patch(patch), reading);
}

Result<bundle::Index> Parcel::read_index() {
  if (head()->withdrawn) return KESTREL_TRY(bundle::build_empty()).index;
  const std::uint64_t size = index_ ? KESTREL_TRY((*index_)->stat()).size : 0;
  if (size > kIndexFileBytesMax) return damage_in(kIndexFile);
  Bytes stored(size);
  KESTREL_TRY(read(index_, kIndexFile, 0, stored));
  const std::optional<Bytes> pages = plain_of(Label::kIndexNonce, std::move(stored));
  if (!pages) return damage_in(kIndexFile);
  Result<bundle::Index> index = bundle::load_index(*head(), bundle::split_pages(*pages));
  if (!index) return failure(index.error().kind, "cannot use {}: {}", shown(folder_), index.error().message);
  return index;
}

Result<SharedBytes> Parcel::read_segment(const bundle::Index& index, std::uint32_t segment) {
  const bundle::Segment& wanted = index.segments[segment];
  Bytes stored(wanted.plain.bytes + tag_bytes(label_));
  for (std::uint64_t end = 0; places_.size() < index.segments.size();) {
    const auto at = static_cast<std::uint32_t>(places_.size());
    places_.push_back(end);
    if (has(at)) end += index.segments[at].plain.bytes + tag_bytes(label_);
  }
  if (!has(segment) || places_[segment] + stored.size() > stored_bytes(label_)) return damage_in(kLabelFile);
  const std::vector<bundle::Slice> slices = parts_of(places_[segment], stored.size());
  for (const bundle::Slice& slice : slices) {
    const ByteSpan out = ByteSpan(stored).subspan(slice.range_offset, slice.size);
    KESTREL_TRY(read(parts_[slice.entry], part_name(slice.entry), slice.file_offset, out));
  }
  std::optional<Bytes> plain = plain_of(segment, std::move(stored));
  if (!plain || !wanted.plain.matches(*plain)) return damage_in(part_name(slices.front().entry));
  return std::make_shared<const Bytes>(std::move(*plain));
}

Status Parcel::read(const Opened& file, std::string_view name, std::uint64_t offset, ByteSpan out) {
  if (!file) return failure(Error::Kind::damaged, "{}", file.error().message);
  for (std::size_t done = 0; done < out.size(); done += kReadBytes) {
    const ByteSpan piece = out.subspan(done, std::min(kReadBytes, out.size() - done));
    disk::ReadBack got;
    if (reading_ == Reading::cached) {
      got.count = KESTREL_TRY(disk::read_patiently(**file, offset + done, piece));
    } else {
      got = KESTREL_TRY(disk::read_back(*disk_, **file, offset + done, piece));
    }
    if (got.count < piece.size()) return damage_in(name);
    if (got.cached) return failure(Error::Kind::busy, "another program is using {}: close it", shown(folder_));
  }
  return {};
}

std::optional<Bytes> Parcel::plain_of(std::uint64_t nonce, Bytes stored) const {
  return label_.key ? unseal(*label_.key, nonce, std::move(stored)) : std::move(stored);
}

tl::unexpected<Error> Parcel::damage_in(std::string_view name) const {
  return failure(Error::Kind::damaged, "{} is damaged or cut short", shown(disk::join(folder_, name)));
}

}  // namespace kestrel::sticks
