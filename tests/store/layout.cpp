#include "tests/store/layout.hpp"

#include "core/crypto/hash.hpp"
#include "core/disk/files.hpp"
#include "tests/bundle/samples.hpp"

namespace kestrel::store {
namespace {

using bundle::must;

void list_into(Listing& listing, sim::MemoryDisk& disk, const std::string& top, const std::string& relative) {
  const std::string path = disk::join(top, relative);
  const auto found = disk.outside().stat(path);
  if (!found) return;
  if (found->kind == disk::Kind::link) {
    listing[relative] = "link to " + must(disk.outside().read_link(path));
  } else if (found->kind == disk::Kind::file) {
    listing[relative] = ((found->mode & 0100) != 0 ? "program " : "file ") + to_hex(crypto::sha256(*disk.get(path)));
  } else {
    listing[relative] = "folder";
    for (const disk::Entry& entry : must(disk.outside().list(path))) {
      list_into(listing, disk, top, disk::join(relative, entry.name));
    }
  }
}

}  // namespace

Listing list_tree(sim::MemoryDisk& disk, const std::string& top) {
  Listing listing;
  list_into(listing, disk, top_of(disk, top), "");
  return listing;
}

std::vector<std::string> homes_in(sim::MemoryDisk& disk, const std::string& out, const std::string& name) {
  const std::string door = disk::join(out, "_versions/" + name);
  std::vector<std::string> homes;
  for (const disk::Entry& entry : disk.outside().list(door).value_or(std::vector<disk::Entry>{}))
    homes.push_back(disk::join(door, entry.name));
  std::ranges::sort(homes);
  return homes;
}

}  // namespace kestrel::store
