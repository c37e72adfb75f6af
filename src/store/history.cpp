#include "store/history.hpp"

#include "store/installer.hpp"
#include "store/paths.hpp"

namespace kestrel::store {

void History::add(std::unique_ptr<SavedVersion> version) {
  version->close();
  const auto older = std::ranges::find_if(versions_, [&](auto& it) { return version->head().supersedes(it->head()); });
  versions_.insert(older, std::move(version));
}

std::vector<VersionId> History::ids() const {
  std::vector<VersionId> ids;
  ids.reserve(versions_.size());
  for (const auto& version : versions_) ids.push_back(version->head().id());
  return ids;
}

const SavedVersion* History::installed_before(const bundle::SignedHead& head) const {
  const auto found = std::ranges::find_if(versions_, [&](const auto& version) {
    return version->ledger().place == Place::installed && head.supersedes(version->head());
  });
  return found == versions_.end() ? nullptr : found->get();
}

std::shared_ptr<const bundle::Index> History::index_of(const SavedVersion& version) const {
  auto index = read_index(context_.disk, context_.config.state, version.head());
  return index ? std::make_shared<const bundle::Index>(std::move(*index)) : nullptr;
}

std::vector<bundle::LocalCopy> History::copies(const Ledger& newest, const std::vector<std::string>& seeds) const {
  const std::string& out = context_.config.out;
  std::vector<bundle::LocalCopy> copies;
  const auto is_new = [&](const std::string& top) {
    return !top.empty() && std::ranges::count(copies, top, &bundle::LocalCopy::top) == 0 && context_.disk.stat(top);
  };
  for (const auto& version : versions_) {
    const Ledger& ledger = version->ledger();
    const std::string top = ledger.place == Place::staged ? paths::staged(out, ledger.head) : ledger.path;
    if (ledger.held.count() == 0 || !is_new(top)) continue;
    // A publisher edits its files in place, and a seed may have been swapped for a newer one, so those are read afresh.
    const bool own = ledger.place == Place::staged || ledger.place == Place::installed;
    auto index = own ? index_of(*version) : nullptr;
    copies.push_back({top, index, index && !ledger.held.all() ? std::optional(ledger.held) : std::nullopt});
  }
  std::vector<std::string> others = seeds;
  others.push_back(paths::installed(out, newest.head));
  others.push_back(newest.path);
  if (newest.top_inode == 0) others.push_back(paths::staged(out, newest.head));  // its ledger may have been lost
  for (const std::string& top : others) {
    if (is_new(top)) copies.push_back({.top = top});
  }
  return copies;
}

Status History::settle() {
  for (const auto& version : versions_) {
    const Place place = version->ledger().place;
    KESTREL_TRY(settle_switch(context_, version->head(), place == Place::installed));
    if (place != Place::installed) continue;
    KESTREL_TRY(version->save());  // its install may be known only from the output folder, which is about to change
    version->close();
  }
  return {};
}

Status History::drop(std::size_t at) {
  const SavedVersion& version = *versions_[at];
  if (version.ledger().place == Place::staged) {
    KESTREL_TRY(disk::remove_tree(context_.disk, paths::staged(context_.config.out, version.head())));
  }
  KESTREL_TRY(disk::remove_tree(context_.disk, version.folder()));
  versions_.erase(versions_.begin() + static_cast<std::ptrdiff_t>(at));
  return {};
}

Status History::drop_unfinished(bool keep_one) {
  const auto unfinished = [](const auto& version) { return version->ledger().place == Place::staged; };
  const auto fullest = std::ranges::max_element(
      versions_, {}, [&](const auto& version) { return unfinished(version) ? version->ledger().held.count() : 0; });
  const SavedVersion* kept = keep_one && fullest != versions_.end() ? fullest->get() : nullptr;
  for (std::size_t at = versions_.size(); at-- > 0;) {
    if (unfinished(versions_[at]) && versions_[at].get() != kept) KESTREL_TRY(drop(at));
  }
  return {};
}

Result<std::vector<std::string>> History::tops_in_workshop(const std::string& name) const {
  const std::string workshop = paths::workshop(context_.config.out);
  KESTREL_TRY(disk::make_folders(context_.disk, workshop));
  std::vector<std::string> tops;
  for (const disk::Entry& entry : KESTREL_TRY(context_.disk.list(workshop))) {
    if (entry.name.starts_with(name + '@')) tops.push_back(disk::join(workshop, entry.name));
  }
  return tops;
}

Result<bool> History::prune_replaced_step(const Ledger& newest, const std::shared_ptr<const bundle::Index>& index) {
  if (pruner_) {
    const Result<bool> gone = pruner_->step();
    if (gone.value_or(true)) pruner_.reset();
    return gone ? Result<bool>(false) : gone;
  }
  const std::string& out = context_.config.out;
  KESTREL_TRY(settle());
  KESTREL_TRY(settle_switch(context_, newest.head, newest.place == Place::installed));
  const std::vector<std::string> tops = KESTREL_TRY(tops_in_workshop(newest.head->name));
  const auto top = std::ranges::find_if(tops, [](const auto& path) { return path.ends_with(paths::kReplacedSuffix); });
  if (top == tops.end()) return true;

  // A move aside that a kill parted from its sync must be durable before the folder that it left is removed.
  // Where this sync promises nothing, the Pruner syncs each folder.
  if (KESTREL_TRY(exists(context_.disk, paths::aside(out)))) KESTREL_TRY(context_.whole_sync.sync(out));
  const bundle::SignedHead* successor = &newest.head;
  for (const auto& version : versions_) {
    if (top->starts_with(paths::staged(out, version->head()))) successor = &version->head();
  }
  const SavedVersion* replaced = installed_before(*successor);
  const auto own_index = replaced != nullptr ? index_of(*replaced) : nullptr;
  pruner_.emplace(context_, newest.head->name, *top, own_index ? own_index : index,
                  own_index ? std::optional(replaced->ledger()) : std::nullopt);
  return false;
}

Result<bool> History::prune_step(const Ledger& newest, const std::shared_ptr<const bundle::Index>& index) {
  if (!KESTREL_TRY(prune_replaced_step(newest, index))) return false;
  for (const std::string& top : KESTREL_TRY(tops_in_workshop(newest.head->name))) {
    KESTREL_TRY(disk::remove_tree(context_.disk, top));
  }
  const SavedVersion* kept = newest.place == Place::installed ? nullptr : installed_before(newest.head);
  for (std::size_t at = versions_.size(); at-- > 0;) {
    if (versions_[at].get() != kept) KESTREL_TRY(drop(at));
  }
  return true;
}

}  // namespace kestrel::store
