#include "release/past.hpp"

#include "store/paths.hpp"
#include "store/versions.hpp"

namespace kestrel::release {
namespace {

constexpr std::size_t kVersionsKept = 8;

void sort_newest_first(std::vector<Past::Version>& versions) {
  std::ranges::stable_sort(versions, [](const auto& a, const auto& b) { return a.head.supersedes(b.head); });
}

}  // namespace

Past::Past(disk::FileSystem& disk, const PublishRequest& request)
    : disk_(disk), request_(request), folder_(disk::join(request.state, "publisher/" + request.name + ".past")) {}

bool Past::needs(const bundle::SignedHead& head) const {
  return !head->withdrawn && !disk_.stat(store::paths::ledger(store::paths::version(folder_, head.id())));
}

void Past::keep_recorded() {
  std::vector<Version> recorded = versions_in(request_.state);
  sort_newest_first(recorded);
  if (recorded.empty() || !needs(recorded.front().head)) return;
  if (const auto index = index_of(recorded.front().head)) std::ignore = keep(recorded.front(), *index);
}

Status Past::keep(const Version& version, const bundle::Index& index) {
  if (!needs(version.head)) return {};
  std::vector<Version> kept = versions_in(folder_);
  sort_newest_first(kept);
  for (; kept.size() >= kVersionsKept; kept.pop_back()) {
    KESTREL_TRY(disk::remove_tree(disk_, store::paths::version(folder_, kept.back().head.id())));
  }
  return store::record_publication(disk_, folder_, crypto::public_key(request_.key), version.head, index,
                                   version.origin);
}

std::vector<Past::Version> Past::versions_in(const std::string& state) const {
  std::vector<Version> versions;
  const auto found = store::read_versions(disk_, state, crypto::public_key(request_.key), request_.name);
  for (const store::Ledger& ledger : found ? std::span(found->ledgers) : std::span<const store::Ledger>()) {
    if (ledger.head->name != request_.name) continue;
    versions.push_back({ledger.head, ledger.origin.empty() && !ledger.in_out() ? ledger.path : ledger.origin});
  }
  return versions;
}

std::vector<Past::Version> Past::versions() const {
  std::vector<Version> versions = versions_in(request_.state);
  std::ranges::move(versions_in(folder_), std::back_inserter(versions));
  sort_newest_first(versions);
  const auto twins = std::ranges::unique(versions, {}, [](const Version& version) { return version.head.id(); });
  versions.erase(twins.begin(), twins.end());
  return versions;
}

Result<bundle::Index> Past::index_of(const bundle::SignedHead& head) const {
  Result<bundle::Index> index = store::read_index(disk_, folder_, head);
  return index ? std::move(index) : store::read_index(disk_, request_.state, head);
}

}  // namespace kestrel::release
