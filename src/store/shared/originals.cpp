#include "store/shared/originals.hpp"

#include "bundle/names.hpp"
#include "store/records/paths.hpp"
#include "store/records/state_folder.hpp"

namespace kestrel::store {

void probe(disk::FileSystem& disk, const std::string& path) {
  if (!disk.list(path)) std::ignore = disk.open(path, disk::Access::read);
}

Remark hung_seed_remark(const std::string& path) {
  return {fmt::format("the seed {} does not answer, so bundles are fetched without it: check its drive or share",
                      bundle::shown(path))};
}

Originals::Originals(disk::FileSystem& disk, const Config& config, Outputs& outputs, Schedule& work)
    : disk_(disk), state_(config.state), work_(work) {
  for (const std::string& path : config.seed_from) {
    Seed& seed = seeds_.emplace_back();
    seed.path = path;
    const auto ask = [&disk, &seed](Time now) {
      probe(disk, seed.path);
      seed.answered_at = now;
      return kNever;
    };
    const auto on_hang = [&outputs, &seed](bool hung) {
      seed.hung = hung;
      if (hung) outputs.notify(hung_seed_remark(seed.path));
    };
    seed.probe = work.add({ask, on_hang});
  }
}

void Originals::add_publication(const bundle::SignedHead& head, std::string path) {
  const std::scoped_lock lock(mutex_);
  publications_.push_back({head, std::move(path)});
}

Status Originals::check_way(const bundle::SignedHead& head, const std::string& target, bool installed) const {
  const auto refuse = [&](const std::string& why) {
    return failure(Error::Kind::bad_input, "version {} of {} cannot be installed at {}, {}", head->number, head->name,
                   bundle::shown(target), why);
  };
  if (const auto kept = in_the_way(target, installed)) {
    return refuse(
        fmt::format("since {} was published or given as a seed, and such files are never changed: move them, or use "
                    "another output folder",
                    bundle::shown(*kept)));
  }
  for (const auto record : {records::paths::versions, records::paths::identity, records::paths::lock,
                            records::paths::running, records::paths::stuck}) {
    if (records::paths::within(record(state_), target))
      return refuse("which holds this peer's own records: use another output folder");
  }
  if (!installed && disk_.is_mount_point(target)) {
    return refuse("since something is mounted on it: unmount that, or mount it on the output folder instead");
  }
  return {};
}

std::optional<std::string> Originals::in_the_way(const std::string& target, bool installed) const {
  const auto overlaps = [&](const std::string& top) {
    return records::paths::within(top, target) || records::paths::within(target, top);
  };
  if (const auto seed = std::ranges::find_if(seeds_, overlaps, &Seed::path); seed != seeds_.end()) return seed->path;
  if (installed) return std::nullopt;
  std::vector<Publication> overlapping;
  std::unique_lock lock(mutex_);
  std::ranges::copy_if(publications_, std::back_inserter(overlapping), overlaps, &Publication::path);
  lock.unlock();
  const auto remains = [&](const std::string& path) {
    const auto found = disk_.stat(path);
    return found || !disk::means_absent(found.error());
  };
  for (const Publication& one : overlapping) {
    if (remains(records::paths::version(state_, one.head.id())) && remains(one.path) &&
        !leaves_out(one, disk::parent_of(target)))
      return one.path;
  }
  return std::nullopt;
}

bool Originals::leaves_out(const Publication& publication, const std::string& folder) const {
  if (!folder.starts_with(publication.path + '/')) return false;
  const std::pair key(publication.head.id(), folder.substr(publication.path.size() + 1));
  std::unique_lock lock(mutex_);
  if (const auto known = left_out_.find(key); known != left_out_.end()) return known->second;
  lock.unlock();
  const auto index = records::read_index(disk_, state_, publication.head);
  lock.lock();
  return index && (left_out_[key] = !index->tree.find(key.second));
}

std::optional<std::vector<std::string>> Originals::answering_seeds(Time asked_at) {
  std::vector<std::string> answering;
  bool waiting = false;
  for (const Seed& seed : seeds_) {
    if (seed.answered_at.load() >= asked_at) {
      answering.push_back(seed.path);
    } else if (!seed.hung) {
      work_.wake(seed.probe);
      waiting = true;
    }
  }
  return waiting ? std::nullopt : std::optional(std::move(answering));
}

}  // namespace kestrel::store
