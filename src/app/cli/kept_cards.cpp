#include "app/cli/kept_cards.hpp"

#include "app/console/roster_file.hpp"
#include "app/host/clock.hpp"
#include "core/disk/files.hpp"

namespace kestrel::cli {
namespace {

constexpr double kBytesPerSecondMax = 500'000;  // a first contact's list is long, and may change all the time
constexpr Duration kRetryAfter = 5s;

}  // namespace

std::string kept_cards_path(const std::string& state, const Fleet& fleet) {
  return disk::join(state, "kept-" + fleet.fingerprint());
}

KeptCards::KeptCards(host::Daemon& daemon, const std::string& state, const Fleet& fleet)
    : daemon_(daemon), path_(kept_cards_path(state, fleet)), lists_path_(console::lists_beside(path_)) {
  console::SavedRoster(lists_path_).restore_to(daemon_.idle_node().census().lists(), host::now());
  census::Keepers& keepers = daemon_.idle_node().census().keepers();
  console::SavedRoster(path_).restore_to(keepers, host::now());
  keepers.set_listener([this] { on_change(); });
}

KeptCards::~KeptCards() {
  census::Census& census = daemon_.idle_node().census();
  census.keepers().set_listener([] {});
  stop_.set_value();
  worker_.post([this, saved = take(census, host::now())] {
    if (changed_ || failed_) std::ignore = write(saved);
  });
}

KeptCards::Snapshot KeptCards::take(census::Census& census, Time now) {
  return {census.keepers().save(now), census.save_lists(now)};
}

Status KeptCards::write(const Snapshot& snapshot) {
  KESTREL_TRY(console::replace_roster(path_, snapshot.cards));
  if (snapshot.lists == written_lists_) return {};
  KESTREL_TRY(console::replace_roster(lists_path_, snapshot.lists));
  written_lists_ = snapshot.lists;
  return {};
}

void KeptCards::on_change() {
  changed_ = true;
  if (!std::exchange(saving_, true)) daemon_.post([this](node::Node& node, Time now) { save(node.census(), now); });
}

// A disk that fails is reported by the store, which uses the same folder.
void KeptCards::save(census::Census& census, Time now) {
  saving_ = std::exchange(changed_, false) || failed_;
  if (!saving_) return;
  worker_.post([this, saved = take(census, now)] {
    failed_ = !write(saved);
    stopped_.wait_for(failed_ ? kRetryAfter
                              : from_seconds(static_cast<double>(saved.cards.size()) / kBytesPerSecondMax));
    daemon_.post([this](node::Node& node, Time later) { save(node.census(), later); });
  });
}

}  // namespace kestrel::cli
