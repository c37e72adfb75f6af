#include "store/replaced.hpp"

#include <charconv>

#include "store/in_use.hpp"
#include "store/installer.hpp"
#include "store/paths.hpp"

namespace kestrel::store {
namespace {

constexpr std::string_view kOldSuffix = ".old", kDamagedSuffix = ".damaged";

// Takes a dot and a number from the front of `text`.
bool take_number(std::string_view& text, std::uint64_t& number) {
  if (!text.starts_with('.')) return false;
  const auto [end, error] = std::from_chars(text.begin() + 1, text.end(), number);
  text = {end, text.end()};
  return error == std::errc{};
}

std::string aside_memo(const std::string& top) { return top + std::string(paths::kAsideMemoSuffix); }

// Companions may have gone ahead of their file. With that memo, it is the file that has gone ahead, to _aside.
Result<bool> awaits_file(disk::FileSystem& disk, const std::string& top) {
  if (KESTREL_TRY(exists(disk, top)) || KESTREL_TRY(exists(disk, aside_memo(top)))) return false;
  return std::ranges::any_of(kCompanionSuffixes,
                             [&](std::string_view suffix) { return disk.stat(top + std::string(suffix)).has_value(); });
}

}  // namespace

bool Replaced::replaced_by(const std::string& out, const bundle::SignedHead& head) const {
  return top.starts_with(paths::staged(out, head));
}

Result<std::vector<Replaced>> list_replaced(const Context& context, const std::string& bundle_name) {
  const std::string workshop = paths::workshop(context.config.out);
  std::vector<Replaced> trees;
  const auto entries = context.disk.list(workshop);
  if (!entries)
    return entries.error().kind == Error::Kind::not_found ? Result<decltype(trees)>() : tl::unexpected(entries.error());
  for (const disk::Entry& entry : *entries) {
    // A lone file's companions may outlast it, and so may a file that was about to be deleted.
    const std::string_view name =
        principal_of(entry.name).substr(0, entry.name.find(paths::kGoingMark, bundle_name.size()));
    const std::size_t dot = name.find('.', bundle_name.size());
    if (!name.starts_with(bundle_name + '@') || dot == std::string::npos) continue;
    std::string_view rest = name.substr(dot);
    Replaced tree{.top = disk::join(workshop, name)};
    if (!take_number(rest, tree.serial)) continue;
    tree.damaged = rest == kDamagedSuffix;
    if (tree.damaged || rest == kOldSuffix) trees.push_back(std::move(tree));
  }
  std::ranges::sort(trees, {}, [](const Replaced& tree) { return std::tie(tree.serial, tree.top); });
  trees.erase(std::ranges::unique(trees, {}, &Replaced::top).begin(), trees.end());
  return trees;
}

Result<std::string> next_replaced_path(const Context& context, const bundle::SignedHead& successor, bool damaged) {
  const std::vector<Replaced> trees = KESTREL_TRY(list_replaced(context, successor->name));
  disk::FileSystem& disk = context.disk;
  for (const Replaced& tree : trees) {
    if (tree.replaced_by(context.config.out, successor) && KESTREL_TRY(awaits_file(disk, tree.top))) return tree.top;
  }
  for (std::uint64_t serial = trees.empty() ? 0 : trees.back().serial + 1;; ++serial) {
    std::string top = fmt::format("{}.{}{}", paths::staged(context.config.out, successor), serial,
                                  damaged ? kDamagedSuffix : kOldSuffix);
    if (!KESTREL_TRY(exists(disk, aside_memo(top)))) return top;
  }
}

Status close_to_files(disk::FileSystem& disk, const std::string& top) {
  KESTREL_TRY(disk.open(aside_memo(top), disk::Access::create));
  return disk.sync_folder(disk::parent_of(top));
}

}  // namespace kestrel::store
