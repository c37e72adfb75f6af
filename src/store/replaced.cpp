#include "store/replaced.hpp"

#include <charconv>

#include "store/in_use.hpp"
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
  // Companions that went ahead of their file wait for it under the last serial.
  const std::uint64_t serial = trees.empty() ? 0 : trees.back().serial + (context.disk.stat(trees.back().top) ? 1 : 0);
  return fmt::format("{}.{}{}", paths::staged(context.config.out, successor), serial,
                     damaged ? kDamagedSuffix : kOldSuffix);
}

}  // namespace kestrel::store
