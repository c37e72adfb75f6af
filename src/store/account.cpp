#include "store/account.hpp"

#include <utility>

namespace kestrel::store {
namespace {

std::uint64_t fall(std::uint64_t from, std::uint64_t to) { return from > to ? from - to : 0; }

}  // namespace

Account::Account(const Context& context, SavedVersion& version)
    : context_(context),
      version_(version),
      saved_bytes_(version.ledger().saved_bytes),
      decoded_bytes_(version.ledger().decoded_bytes) {}

void Account::discard(std::uint64_t bytes, const std::string& reason) {
  if (bytes == 0) return;
  discarded_.bytes += bytes;
  if (discarded_.reason.empty()) discarded_.reason = reason;
}

void Account::lose(std::uint32_t segment, std::uint64_t bytes, const std::string& reason) {
  if (!ledger().held.set(segment, false)) return;
  discard(bytes, reason);
  ledger().decoded_bytes = fall(ledger().decoded_bytes, bytes);
  ledger().saved_bytes = fall(ledger().saved_bytes, bytes);
  ledger().complete = false;
}

Status Account::save() {
  const std::uint64_t fallen =
      std::max(fall(saved_bytes_, ledger().saved_bytes), fall(decoded_bytes_, ledger().decoded_bytes));
  discard(fall(fallen, discarded_.bytes), "saved data was damaged or missing on the disk");
  if (discarded_.bytes != 0) {
    // Before the save, after which a restart would show the lower totals.
    discarded_.version = id();
    context_.outputs.notify(std::exchange(discarded_, {}));
    saved_bytes_ = std::min(saved_bytes_, ledger().saved_bytes);
    decoded_bytes_ = std::min(decoded_bytes_, ledger().decoded_bytes);
  }
  KESTREL_TRY(version_.save());
  saved_bytes_ = ledger().saved_bytes;
  decoded_bytes_ = ledger().decoded_bytes;
  repeat();
  return {};
}

void Account::repeat() { context_.outputs.notify(Progress{id(), saved_bytes_, decoded_bytes_}); }

void Account::record_problem(const std::string& problem) {
  ledger().problem = problem;
  std::ignore = save();
}

}  // namespace kestrel::store
