// What a download may know of its bundle's other versions. Here `newest` is the ledger of its own.
#pragma once

#include "store/shared/context.hpp"

namespace kestrel::store {

class OtherVersions {
 public:
  virtual ~OtherVersions() = default;

  // Fails if OUT/NAME shows a later version than the download's, whatever the state folder knows of that.
  std::function<Status()> check_not_behind;

  // Newest first.
  [[nodiscard]] virtual const std::vector<std::unique_ptr<SavedVersion>>& versions() const = 0;
  [[nodiscard]] virtual SavedVersion* find(const VersionId& id) const = 0;
  // Null if its pages are not all here.
  [[nodiscard]] virtual std::shared_ptr<const bundle::Index> index_of(const Ledger& ledger) const = 0;
  // Whether a head that is known here forbids this version.
  [[nodiscard]] virtual bool withdrawn(const Ledger& ledger, const Ledger& newest) const = 0;
  // The unfinished versions that may lose what they have for the sake of `newest`, newest first. The latest head never
  // does, and no later version does for an installed one.
  [[nodiscard]] virtual std::vector<SavedVersion*> unfinished(const Ledger& newest) const = 0;
  // Comes just before one of them loses so many of its saved bytes.
  virtual void announce_loss(const SavedVersion& version, std::uint64_t bytes, const std::string& reason) const = 0;
  // Leaves only a few of them, and none that is withdrawn. Until `newest` has `taken` all that it can use, only those
  // go that have saved nothing. Its ledger must be durable.
  virtual Status drop_unfinished(const Ledger& newest, bool taken) = 0;

  // Whether that version was being repaired, and `newest` may still use what it had fetched.
  [[nodiscard]] bool is_repair_for(const Ledger& ledger, const Ledger& newest) const {
    return ledger.place == Place::staged && ledger.in_out() && newest.head.supersedes(ledger.head) && !newest.whole() &&
           !newest.held.all() && !withdrawn(ledger, newest);
  }

  // Saves the ledger of one of these versions, and keeps no file open.
  static Status save(SavedVersion& version) {
    Status saved = version.save();
    version.close();
    return saved;
  }
};

}  // namespace kestrel::store
