#include "store/inspect/glance.hpp"

#include "core/disk/files.hpp"
#include "store/inspect/proof.hpp"

namespace kestrel::inspect {

bool Glance::step() {
  constexpr int kStepEntries = 256;
  for (int done = 0; done < kStepEntries && !todo_.empty(); ++done, ++count_) {
    const std::string path = std::move(todo_.back());
    todo_.pop_back();
    const auto found = disk_.stat(path);
    if (!found) continue;
    sum_ += Proof::digest(*found);
    if (found->kind != disk::Kind::folder) continue;
    for (const disk::Entry& entry : disk_.list(path).value_or(std::vector<disk::Entry>{})) {
      todo_.push_back(disk::join(path, entry.name));
    }
  }
  return todo_.empty();
}

}  // namespace kestrel::inspect
