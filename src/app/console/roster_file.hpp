// Keeps the list of peers across a watcher's restarts, so that one that has fallen silent stays on it.
#pragma once

#include "core/base/result.hpp"
#include "fleet/census/census.hpp"
#include "fleet/verdict/roster.hpp"

namespace kestrel::console {

// What was passed over in an operator's roster.
std::vector<std::string> warnings_of(const verdict::RosterFile& roster);

// `saved` is from Census::save. Makes the folder if need be.
Status write_roster(const std::string& path, ByteView saved);

// The same for a file that several watchers share. It keeps what another has saved meanwhile.
// `lists` is from Census::save_lists.
Status add_to_roster(const std::string& path, ByteView saved, ByteView lists);

// The file with the lists of heads that the cards in this one name.
std::string lists_beside(const std::string& path);

// As write_roster, where the folder must be there.
Status replace_roster(const std::string& path, ByteView saved);

// A missing or damaged file holds nothing.
class SavedRoster {
 public:
  explicit SavedRoster(const std::string& path);

  // To a census, or to its keepers or lists.
  void restore_to(auto& holder, Time now) const { holder.restore(now, saved_, age_); }

 private:
  Bytes saved_;
  Duration age_{};
};

}  // namespace kestrel::console
