// Deletes files of a replaced tree, in which a program may still be working. A file first loses its name, while a
// barrier keeps writers waiting. Only then does it get its last look, so no write can come between that and its end.
#pragma once

#include "bundle/index.hpp"
#include "core/disk/file_system.hpp"

namespace kestrel::store {

class Disposal {
 public:
  struct Item {
    std::string relative;
    disk::Stat checked;   // a file or link, as it was when it was found to be nobody's work
    bool shared = false;  // it has a name that stays, so it may be written
  };
  struct Outcome {
    std::vector<std::string> kept;  // the paths of those that a program has come for
    Status trouble;                 // the first failure, which holds up no other file
    std::vector<const Item*> taken;
  };

  Disposal(disk::FileSystem& disk, std::string top) : disk_(disk), top_(std::move(top)) {}

  // They are all open at once.
  Outcome remove(std::span<const Item> items);
  // Only takes their names, so that no program can come for them any more. They are then at going().
  Outcome hide(std::span<const Item> items) { return take_names(items, false); }
  // Gives their names back to the files that an earlier call left without, unless one `may_stay` so. Returns those
  // whose names are taken or unknown.
  Result<std::vector<std::string>> recover(const bundle::Tree& tree,
                                           const std::function<bool(std::uint32_t)>& may_stay);
  [[nodiscard]] std::string going(const std::string& relative) const;
  Status put_back(const std::string& relative);

 private:
  Outcome take_names(std::span<const Item> items, bool for_good);

  disk::FileSystem& disk_;
  std::string top_;
};

}  // namespace kestrel::store
