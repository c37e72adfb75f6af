#include "store/records/own_trial.hpp"

#include "store/records/passed.hpp"
#include "store/records/state_folder.hpp"

namespace kestrel::records {

bool is_published_for_others(disk::FileSystem& disk, const std::string& state, const Ledger& ledger) {
  if (ledger.place != Place::published || ledger.head->audience.empty()) return false;
  const bundle::Choice choice(Passed::read(disk, state, ledger.publisher).machine,
                              read_own_id(disk, state).value_or(crypto::PublicKey{}), {});
  return !choice.is_among(ledger.head->audience);
}

}  // namespace kestrel::records
