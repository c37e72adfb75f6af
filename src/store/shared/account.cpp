#include "store/shared/account.hpp"

#include <utility>

#include "store/records/bookmark.hpp"
#include "store/records/page_file.hpp"
#include "store/records/report.hpp"

namespace kestrel::store {
namespace {

std::uint64_t fall(std::uint64_t from, std::uint64_t to) { return from > to ? from - to : 0; }

}  // namespace

Account::Account(const Context& context, SavedVersion& version)
    : context_(context),
      version_(version),
      ledger_(version.edit()),
      saved_bytes_(ledger_.saved_bytes),
      decoded_bytes_(ledger_.decoded_bytes) {}

void Account::set_place(Place place, const std::string& path) {
  ledger_.place = place;
  ledger_.path = path;
}

void Account::set_arriving(const std::string& home) {
  ledger_.arriving = home;
  ledger_.switching = !home.empty();
}

void Account::set_placed() {
  ledger_.unshown = !ledger_.in_out();
  ledger_.place = Place::installed;
  ledger_.home = ledger_.arriving;
}

void Account::set_shown(const std::string& home) {
  ledger_.home = home;
  ledger_.unshown = false;
  ledger_.repair = Repair::none;
}

void Account::set_evicted() {
  ledger_.place = Place::installed;
  ledger_.home.clear();
  ledger_.unshown = true;
  ledger_.repair = Repair::none;
  ledger_.complete = false;
  set_arriving("");
}

void Account::set_held(const Bitmap& held, std::uint64_t held_bytes, std::uint64_t packet_bytes) {
  ledger_.held = held;
  ledger_.decoded_bytes = held_bytes;
  ledger_.saved_bytes = held_bytes + packet_bytes;
}

void Account::set_stamp(std::int64_t stamp_ns) {
  ledger_.stamp_ns = stamp_ns;
  if (stamp_ns != 0) ledger_.stamps.insert(stamp_ns);
}

void Account::inherit_stamp(std::int64_t stamp_ns) {
  constexpr std::size_t kStampsMax = 256;  // a file with any other date is only read where it need not have been
  if (ledger_.stamps.size() < kStampsMax) ledger_.stamps.insert(stamp_ns);
}

void Account::forget_packets(std::uint64_t bytes) {
  ledger_.saved_bytes -= std::min(bytes, ledger_.saved_bytes - ledger_.decoded_bytes);
}

void Account::start_afresh(const std::string& reason) {
  discard(ledger_.decoded_bytes, reason);
  ledger_.saved_bytes = ledger_.decoded_bytes = 0;
  start_copy();
}

void Account::start_copy() {
  if (ledger_.served_in_place()) ledger_.proven_ns = 0;
  ledger_.place = Place::staged;
  ledger_.held = Bitmap(ledger_.held.size());
  set_arriving("");
  ledger_.home.clear();
  ledger_.unshown = false;
  ledger_.repair = Repair::none;
  ledger_.modified.clear();
  ledger_.complete = false;
}

bool has_tree(const Ledger& ledger) {
  return ledger.in_out() || ledger.unshown || (ledger.place == Place::staged && ledger.stamp_ns != 0);
}

void Account::start_move(const std::string& top) {
  std::vector<records::Former>& formers = ledger_.formers;
  if (ledger_.held.count() > 0 && formers.size() < records::kFormersMax) formers.push_back({top, ledger_.held});
  if (ledger_.held.count() > 0 || has_tree(ledger_)) ledger_.left.insert(ledger_.path);
  start_copy();
}

void Account::end_copy() {
  ledger_.formers.clear();
  discard(std::max(fall(std::exchange(ledger_.borrowed_saved_bytes, 0), ledger_.saved_bytes),
                   fall(std::exchange(ledger_.borrowed_decoded_bytes, 0), ledger_.decoded_bytes)),
          "what was saved of the trial with these files could not be used");
}

Status Account::save_index(const bundle::Index& index) {
  return ledger_.indexed ? Status{} : records::save_pages(context_.disk, version_, index.pages);
}

void Account::discard(std::uint64_t bytes, const std::string& reason) {
  if (bytes == 0) return;
  discarded_.bytes += bytes;
  if (discarded_.reason.empty()) discarded_.reason = reason;
}

void Account::lose(std::uint32_t segment, std::uint64_t bytes, const std::string& reason) {
  if (!ledger_.held.set(segment, false)) return;
  discard(bytes, reason);
  ledger_.decoded_bytes = fall(ledger_.decoded_bytes, bytes);
  ledger_.saved_bytes = fall(ledger_.saved_bytes, bytes);
  ledger_.complete = false;
}

Status Account::save() {
  if (ledger_.served_in_place()) ledger_.borrowed_saved_bytes = ledger_.borrowed_decoded_bytes = 0;
  const std::uint64_t fallen =
      std::max(fall(saved_bytes_, ledger_.saved_bytes), fall(decoded_bytes_, ledger_.decoded_bytes));
  discard(fall(fallen, discarded_.bytes), "saved data was damaged or missing on the disk");
  if (discarded_.bytes != 0) {
    // Before the save, after which a restart would show the lower totals.
    discarded_.version = id();
    context_.outputs.notify(std::exchange(discarded_, {}));
    saved_bytes_ = std::min(saved_bytes_, ledger_.saved_bytes);
    decoded_bytes_ = std::min(decoded_bytes_, ledger_.decoded_bytes);
  }
  Status saved = version_.save();
  if (saved) context_.stuck.clear(version_.head());
  // A ledger that has been complete all along knows nothing of what `verify` has found meanwhile.
  if (saved && (!std::exchange(was_complete_, ledger_.complete) || !ledger_.complete))
    records::set_found_flawed(context_.disk, context_.config.state, id(), false);
  // A full disk may have taken one copy of the record, or have had these totals before. `status` then shows them.
  if (!saved && !records::totals_are_durable(context_.disk, context_.config.state, ledger_)) return saved;
  saved_bytes_ = ledger_.saved_bytes;
  decoded_bytes_ = ledger_.decoded_bytes;
  borrowed_saved_bytes_ = ledger_.borrowed_saved_bytes;
  borrowed_decoded_bytes_ = ledger_.borrowed_decoded_bytes;
  repeat();
  return saved;
}

void Account::repeat() {
  context_.outputs.notify(Progress{id(), saved_bytes_, decoded_bytes_, borrowed_saved_bytes_, borrowed_decoded_bytes_});
}

void Account::record_problem(const std::string& problem) {
  ledger_.problem = problem;
  if (save()) return;
  if (problem.empty()) return context_.stuck.clear(version_.head());
  context_.stuck.set(version_.head(), problem);
}

}  // namespace kestrel::store
