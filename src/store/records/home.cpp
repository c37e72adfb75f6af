#include "store/records/home.hpp"

#include <charconv>

#include "bundle/names.hpp"
#include "core/crypto/hash.hpp"
#include "core/disk/in_use.hpp"
#include "store/records/ledger.hpp"
#include "store/records/paths.hpp"
#include "store/records/pointer.hpp"

namespace kestrel::records {
namespace {

constexpr std::size_t kSerialDigits = 6, kIdDigits = 10, kRandomDigits = 8;

}  // namespace

std::optional<Home> Home::named(const std::string& out, const std::string& bundle_name, const std::string& name) {
  const std::size_t dash = name.find_first_not_of("0123456789");
  if (dash == 0 || dash == std::string::npos || name[dash] != '-') return std::nullopt;
  const std::string digits = name.substr(dash + 1);
  if (digits.size() != kSerialDigits + kIdDigits + kRandomDigits ||
      digits.find_first_not_of("0123456789abcdef") != std::string::npos)
    return std::nullopt;
  Home home{.folder = disk::join(paths::door(out, bundle_name), name),
            .adopted = name.starts_with("0-"),
            .id_digits = digits.substr(kSerialDigits, kIdDigits)};
  home.top = disk::join(home.folder, bundle_name);
  std::from_chars(digits.data(), &digits[kSerialDigits], home.serial, 16);
  std::from_chars(name.data(), &name[dash], home.number);
  return home;
}

std::string Home::name() const { return disk::name_of(folder); }

std::string Home::out() const { return disk::parent_of(disk::parent_of(disk::parent_of(folder))); }

bool Home::is_of(const bundle::VersionId& version) const { return to_hex(version).starts_with(id_digits); }

std::string Home::link() const {
  const std::string bundle_name = disk::name_of(top);
  return fmt::format("{}/{}/{}/{}", paths::kVersionsFolder, bundle_name, name(), bundle_name);
}

std::string Home::memo(std::string_view suffix) const {
  return paths::memos(out(), disk::name_of(top)) + name() + std::string(suffix);
}

Result<std::vector<Home>> list_homes(disk::FileSystem& disk, const std::string& out, const std::string& bundle_name) {
  std::vector<Home> homes;
  const auto entries = disk.list(paths::door(out, bundle_name));
  if (!entries)
    return disk::means_absent(entries.error()) ? Result<decltype(homes)>() : tl::unexpected(entries.error());
  for (const disk::Entry& entry : *entries) {
    std::optional<Home> home = Home::named(out, bundle_name, entry.name);
    if (home && entry.kind == disk::Kind::folder) homes.push_back(std::move(*home));
  }
  std::ranges::sort(homes, {}, [](const Home& home) { return std::tie(home.serial, home.folder); });
  return homes;
}

Result<std::optional<Home>> linked_home(disk::FileSystem& disk, const std::string& path,
                                        const std::string& bundle_name) {
  const auto found = disk.stat(path);
  if (!found && !disk::means_absent(found.error())) return tl::unexpected(found.error());
  if (found && found->kind == disk::Kind::link) {
    const std::string text = KESTREL_TRY(disk.read_link(path));
    std::optional<Home> home = Home::named(disk::parent_of(path), bundle_name, disk::name_of(disk::parent_of(text)));
    if (home && home->link() == text) return home;
  }
  const std::optional<Pointer> pointer = KESTREL_TRY(Pointer::in_use(disk, path));
  return pointer ? std::optional(pointer->home) : std::nullopt;
}

std::string shown_top(disk::FileSystem& disk, const std::string& path) {
  const std::optional<Home> home = linked_home(disk, path, disk::name_of(path)).value_or(std::nullopt);
  return home ? home->top : path;
}

std::string origin_memo(const std::string& path) {
  return disk::join(paths::workshop(disk::parent_of(path)), "_shown." + disk::name_of(path) + paths::kLabelMark);
}

Origin read_origin(disk::FileSystem& disk, const std::string& path) {
  constexpr std::uint64_t kNameBytesMax = 256;
  const Bytes noted = disk::read_file(disk, origin_memo(path), kNameBytesMax + bundle::kHeadBytesMax).value_or(Bytes{});
  const auto end = std::ranges::find(noted, '\n');
  return {Home::named(disk::parent_of(path), disk::name_of(path), std::string(noted.begin(), end)),
          end == noted.end() ? Bytes{} : Bytes(end + 1, noted.end())};
}

Status check_shows(disk::FileSystem& disk, const std::string& state, const std::string& path,
                   const bundle::SignedHead& head) {
  std::optional<Home> home = KESTREL_TRY(linked_home(disk, path, head->name));
  const bool is_real = !home && disk.stat(path);
  if (is_real) home = read_origin(disk, path).home;
  bool is_other = home && !home->is_of(head.id()) && !home->is_of({});
  const bool is_later = is_other && home->number >= head->number;
  if (is_real && !is_other) {
    const Result<Ledger> ledger = read_ledger(disk, state, to_hex(head.id()));
    is_other = ledger && may_be_earlier_copy(disk, state, path, *ledger);
  }
  if (!is_other) return {};
  return failure(
      Error::Kind::damaged, "{} {} the files of {}", bundle::shown(name_for_programs(disk, path)),
      is_real ? "may hold" : "leads to",
      is_later ? fmt::format("a version {} that is not on record as installed", home->number) : "an earlier version");
}

bool may_be_earlier_copy(disk::FileSystem& disk, const std::string& state, const std::string& path,
                         const Ledger& ledger) {
  const bool is_homeless = ledger.in_out() && !ledger.is_pending() && !ledger.home.empty() && !disk.stat(ledger.top());
  const auto is_own = [&](const std::string& /*file*/, const disk::Stat& stat) {
    return !ledger.stamps.empty() && stat.modified_ns == *ledger.stamps.rbegin();
  };
  if (!is_homeless && disk::any_file(disk, path, is_own)) return false;
  const Result<bundle::Index> index = read_index(disk, state, ledger.head, SliceHashes::leave);
  return disk::any_file(disk, path, [&](const std::string& file, const disk::Stat& /*stat*/) {
    return file != path && (index ? !index->tree.find(file.substr(path.size() + 1)) : is_homeless);
  });
}

std::string name_home(std::uint64_t number, std::uint32_t serial, const bundle::VersionId& id, ByteView seed) {
  return fmt::format("{}-{:0{}x}{}{}", number, serial % (1U << 4 * kSerialDigits), kSerialDigits,
                     to_hex(id).substr(0, kIdDigits), to_hex(crypto::sha256(seed)).substr(0, kRandomDigits));
}

}  // namespace kestrel::records
