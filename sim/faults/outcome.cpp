#include "sim/faults/outcome.hpp"

namespace kestrel::sim {

namespace {

constexpr std::uint64_t kBlockBytes = 4096, kPageHeaderBytes = 16;
constexpr std::uint64_t kRecordsBytes = 128 << 10, kRecordsOfVersionBytes = 16 << 10, kLedgerBytesMax = 256 << 10;
constexpr std::size_t kVersionsOnRecordMax = 7;  // the target, the installed one, the previous one and four unfinished
constexpr std::size_t kTraceBytes = 48;

std::uint64_t bytes_on_disk(const FileTree& tree) {
  std::uint64_t bytes = 0;
  for (const auto& [path, item] : tree) bytes += (item.bytes.size() / kBlockBytes + 1) * kBlockBytes;
  return bytes;
}

}  // namespace

std::vector<model::Version> Outcome::due(const Host& host, const std::string& name) const {
  if (host.spec().role == Role::relay || !model::Machine{host.spec().name, host.config.only}.asks_for(name)) return {};
  return operators_.bundles().at(name).model.due(host.spec().name);
}

std::optional<model::Version> Outcome::reported(const Host& host, const std::string& name) const {
  for (const model::Version& version : due(host, name)) {
    const bundle::VersionId& id = operators_.bundles().at(name).heads[version.serial].id();
    if (trial_.checker(host.index()).complete(id) && trial_.checker(host.index()).finished(id)) return version;
  }
  return std::nullopt;
}

std::string Outcome::unreported(const Host& host) const {
  for (const auto& [name, bundle] : operators_.bundles()) {
    const std::vector<model::Version> versions = due(host, name);
    if (versions.empty() || reported(host, name)) continue;
    std::string text = "it never finishes " + version_name(bundle.heads[versions.front().serial]);
    for (const node::BundleStatus& status : host.status().bundles) {
      text += fmt::format("; {} is in phase {} with {} of {} bytes", version_name(status.head),
                          static_cast<int>(status.phase), status.saved_bytes, status.head->total_bytes);
    }
    return text;
  }
  return "";
}

std::string Outcome::misplaced(const Host& host) const {
  for (const auto& [name, bundle] : operators_.bundles()) {
    const std::optional<model::Version> version = reported(host, name);
    const FileTree installed = read_tree(disk(host), "/out/" + name);
    if (!version || version->content == model::kNoFiles) {
      const std::string trace = installed.empty() ? find_trace(host, name) : "/out/" + name;
      if (!trace.empty()) return fmt::format("it should have nothing of {}, but has {}", name, trace);
      continue;
    }
    // A publisher or a seed may serve the files where they are.
    const bundle::SignedHead& head = bundle.heads[version->serial];
    const FileTree found =
        installed.empty() ? read_tree(disk(host), trial_.checker(host.index()).path_of(head.id())) : installed;
    if (found != operators_.files(version->content)) return "it has other files than those of " + version_name(head);
    // Of rivals, the whole fleet must choose the same.
    for (const Host& other : trial_.fleet.hosts()) {
      const std::optional<model::Version> rival = reported(other, name);
      if (rival && other.index() != operators_.revoked() && rival->to.empty() && version->to.empty() &&
          rival->serial != version->serial)
        return fmt::format("it stays with {}, and {} with its rival", version_name(head), other.spec().name);
    }
  }
  return "";
}

bool Outcome::have_all_for(const std::vector<std::uint32_t>& holders, const std::vector<std::uint32_t>& hosts) const {
  return std::ranges::all_of(operators_.bundles(), [&](const auto& bundle) {
    std::set<std::size_t> needed, held;
    for (const std::uint32_t host : hosts) {
      for (const model::Version& version : due(trial_.fleet.host(host), bundle.first)) needed.insert(version.serial);
    }
    for (const std::uint32_t host : holders) {
      if (const auto version = reported(trial_.fleet.host(host), bundle.first)) held.insert(version->serial);
    }
    return needed == held;
  });
}

// Looks for the start of each file that the bundle has ever had.
std::string Outcome::find_trace(const Host& host, const std::string& name) const {
  std::set<std::string_view> starts;
  for (const model::Version& version : operators_.bundles().at(name).model.versions()) {
    for (const auto& [path, item] : operators_.files(version.content)) {
      if (item.bytes.size() >= kTraceBytes) starts.insert(as_text(item.bytes).substr(0, kTraceBytes));
    }
  }
  for (const char* folder : {"/out", "/state"}) {
    for (const std::string& path : disk(host).files(folder)) {
      if (path.starts_with("/out/_moved/")) continue;  // by its user
      const Bytes bytes = disk(host).get(path).value_or(Bytes{});
      const auto is_there = [&](std::string_view start) { return as_text(bytes).find(start) != std::string::npos; };
      if (std::ranges::any_of(starts, is_there)) return path;
    }
  }
  return "";
}

// An installed version stays until its successor is whole, but bundles can take turns. One that is being fetched needs
// room for records too.
std::uint64_t Outcome::room_needed(const Host& host) const {
  std::uint64_t kept = kRecordsBytes;
  // A ledger grows up to a fixed size, which is large only beside bundles as small as these.
  for (const std::string& path : disk(host).files("/state/versions")) {
    if (path.ends_with("/ledger")) kept += std::min(disk(host).outside().stat(path)->size, kLedgerBytesMax);
  }
  std::uint64_t beside = 0;
  std::uint64_t largest = 0;
  for (const auto& [name, bundle] : operators_.bundles()) {
    const std::uint64_t installed = bytes_on_disk(read_tree(disk(host), "/out/" + name));
    std::uint64_t coming = 0;
    for (const model::Version& version : due(host, name))
      coming = std::max(coming, bytes_on_disk(operators_.files(version.content)));
    kept += std::max(installed, coming) + kRecordsOfVersionBytes * std::min(bundle.heads.size(), kVersionsOnRecordMax);
    if (reported(host, name)) continue;
    beside = std::max(beside, std::min(installed, coming));
    largest = std::max(largest, coming);
    // Its index lies beside its files too, and alone may be as large as what is allowed above for its records.
    for (const model::Version& version : due(host, name)) {
      const bundle::VersionId& id = bundle.heads[version.serial].id();
      std::uint64_t bytes = 0;
      for (const auto& [ref, page] : trial_.content.truth(id).index.pages) bytes += page->size() + kPageHeaderBytes;
      // Only what the peer has stored counts, and only once.
      const auto stored = disk(host).outside().stat("/state/versions/" + to_hex(id) + "/pages");
      bytes = std::min(bytes, stored.value_or(disk::Stat{}).size);
      kept += 2 * bytes - std::min(2 * bytes, kRecordsOfVersionBytes);
    }
  }
  return kept + beside + std::min<std::uint64_t>(largest / 4, 1 << 20) + largest / 32;
}

}  // namespace kestrel::sim
