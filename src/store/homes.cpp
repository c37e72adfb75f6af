#include "store/homes.hpp"

#include <charconv>

#include "base/random.hpp"
#include "crypto/hash.hpp"
#include "store/door.hpp"
#include "store/paths.hpp"
#include "store/proof.hpp"

namespace kestrel::store {
namespace {

constexpr std::size_t kSerialDigits = 6, kIdDigits = 10, kRandomDigits = 8;

std::string out_of(const Home& home) { return disk::parent_of(disk::parent_of(disk::parent_of(home.folder))); }

Result<Home> choose(const Context& context, const std::string& bundle_name, std::uint64_t number, const VersionId& id) {
  const std::string& out = context.config.out;
  KESTREL_TRY(make_door(context, bundle_name));
  const std::vector<Home> homes = KESTREL_TRY(list_homes(context.disk, out, bundle_name));
  // A serial comes again once its home has gone, but by then the door has another time.
  const disk::Stat door = KESTREL_TRY(context.disk.stat(paths::door(out, bundle_name)));
  Bytes seed(context.config.fresh_identity.begin(), context.config.fresh_identity.end());
  Writer(seed).fixed(static_cast<std::uint64_t>(door.changed_ns));
  const std::uint32_t serial = homes.empty() ? 0 : (homes.back().serial + 1) % (1U << 4 * kSerialDigits);
  const std::string name = fmt::format("{}-{:0{}x}{}{}", number, serial, kSerialDigits, to_hex(id).substr(0, kIdDigits),
                                       to_hex(crypto::sha256(seed)).substr(0, kRandomDigits));
  return Home::named(out, bundle_name, name).value_or(Home{});
}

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

bool Home::is_of(const VersionId& version) const { return to_hex(version).starts_with(id_digits); }

std::string Home::link() const {
  const std::string bundle_name = disk::name_of(top);
  return fmt::format("{}/{}/{}/{}", paths::kVersionsFolder, bundle_name, name(), bundle_name);
}

std::string Home::memo(std::string_view suffix) const {
  return paths::memos(out_of(*this), disk::name_of(top)) + name() + std::string(suffix);
}

Result<std::vector<Home>> list_homes(disk::FileSystem& disk, const std::string& out, const std::string& bundle_name) {
  std::vector<Home> homes;
  const auto entries = disk.list(paths::door(out, bundle_name));
  if (!entries) return means_absent(entries.error()) ? Result<decltype(homes)>() : tl::unexpected(entries.error());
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
  if (!found && !means_absent(found.error())) return tl::unexpected(found.error());
  if (!found || found->kind != disk::Kind::link) return std::nullopt;
  const std::string text = KESTREL_TRY(disk.read_link(path));
  std::optional<Home> home = Home::named(disk::parent_of(path), bundle_name, disk::name_of(disk::parent_of(text)));
  return home && home->link() == text ? home : std::nullopt;
}

std::string shown_top(disk::FileSystem& disk, const std::string& path) {
  const std::optional<Home> home = linked_home(disk, path, disk::name_of(path)).value_or(std::nullopt);
  return home ? home->top : path;
}

Result<Home> choose_home(const Context& context, const bundle::SignedHead& head) {
  return choose(context, head->name, head->number, head.id());
}

Status make_home(const Context& context, const Home& home, bool is_private) {
  const Status made = make_behind_door(context, home.folder, is_private);
  if (!made && made.error().kind != Error::Kind::exists) return made;
  Status synced = context.disk.sync_folder(disk::parent_of(home.folder));
  if (!synced) std::ignore = context.disk.remove(home.folder);  // only making it again can make it durable now
  return synced;
}

Result<Home> make_adoptive_home(const Context& context, const std::string& bundle_name,
                                const bundle::SignedHead* head) {
  Home home = KESTREL_TRY(choose(context, bundle_name, 0, head != nullptr ? head->id() : VersionId{}));
  KESTREL_TRY(make_home(context, home, false));  // the tree has modes of its own
  return home;
}

Result<bool> remove_if_vacant(disk::FileSystem& disk, const Home& home) {
  const std::vector<disk::Entry> entries = KESTREL_TRY(disk.list(home.folder));
  const bool has_link = entries.size() == 1 && entries.front().kind == disk::Kind::link;
  if (has_link ? !disk.read_link(home.top).value_or("").starts_with(paths::kVersionsFolder) : !entries.empty())
    return false;
  KESTREL_TRY(disk.sync_folder(home.folder));  // or a power cut could bring back what has just left it
  if (has_link) KESTREL_TRY(disk.remove(home.top));
  KESTREL_TRY(disk.remove(home.folder));
  for (const std::string_view suffix : {paths::kBootMemoSuffix, paths::kDrainMemoSuffix, paths::kKeptMemoSuffix,
                                        paths::kJoinedMemoSuffix, paths::kGivenMemoSuffix})
    std::ignore = disk.remove(home.memo(suffix));
  return true;
}

}  // namespace kestrel::store
