#include "app/cli/trust_service.hpp"

#include <fmt/format.h>

#include "app/cli/fleet_service.hpp"
#include "app/cli/known_machines.hpp"
#include "app/cli/onlooking.hpp"
#include "app/cli/own_settings.hpp"
#include "app/console/roster_file.hpp"
#include "app/host/clock.hpp"
#include "core/disk/files.hpp"
#include "fleet/census/census.hpp"
#include "fleet/census/saved.hpp"
#include "net/trust/gate.hpp"
#include "store/records/trust_files.hpp"

namespace kestrel::cli {
namespace {

using records::TrustFile;

constexpr Duration kReadEvery = 1min;
constexpr std::size_t kMetBytesMax = std::size_t{trust::kAcquaintancesMax} * 256;

std::string met_path(const std::string& state, const Fleet& fleet) {
  return disk::join(state, "met-" + fleet.fingerprint());
}

trust::Acquaintance acquaintance_on(const census::Card& card) {
  return {card.id, card.status.name, card.status.ticket};
}

// Takes the place of a census, for a console::SavedRoster.
struct CardReader {
  std::function<void(const census::Card&)> take;

  void restore(Time now, ByteView saved, Duration elapsed) const {
    for (const census::Saved::Item& item : census::Saved::parse(now, saved, elapsed).items) {
      if (const auto card = census::Card::parse(*item.entry.card)) take(*card);
    }
  }
};

}  // namespace

trust::Acquaintances read_acquaintances(const std::string& state, const Fleet& fleet) {
  host::PosixFileSystem disk;
  trust::Acquaintances met;
  met.restore(disk::read_file(disk, met_path(state, fleet), kMetBytesMax).value_or(Bytes{}));
  if (!met.all().empty()) return met;
  // Earlier releases kept only cards.
  const CardReader reader{[&](const census::Card& card) { met.add(acquaintance_on(card)); }};
  for (const std::string& path : {roster_path(state, fleet), kept_cards_path(state, fleet)})
    console::SavedRoster(path).restore_to(reader, {});
  return met;
}

std::set<std::string> read_site_labels(const std::string& state, const Fleet& fleet) {
  std::set<std::string> labels;
  const CardReader reader{[&](const census::Card& card) {
    labels.insert({card.status.site, card.status.applied.own_site.value_or("")});
  }};
  for (const std::string& path : {roster_path(state, fleet), kept_cards_path(state, fleet), cached_roster_path(fleet)})
    console::SavedRoster(path).restore_to(reader, {});
  labels.erase("");
  return labels;
}

std::string why_shut_out(const node::NodeStatus& peer) {
  if (peer.standing == trust::Standing::revoked) {
    return "this machine has been revoked, and gets nothing more. To enrol it again, stop the peer, delete `identity` "
           "from its state folder, and give it the current fleet.toml";
  }
  if (peer.standing == trust::Standing::waiting) {
    return fmt::format(
        "this machine is waiting to be admitted. Give it the current fleet.toml and restart the peer, or have a "
        "publisher run: "
        "kestrel admit {}",
        to_hex(peer.id));
  }
  if (!peer.lacks_trust_records) return "";
  return "this machine lacks the trust records that its fleet.toml or one of its versions names, so it serves nobody. "
         "It "
         "carries on once it meets a peer that has them";
}

std::string upheld_text(const node::NodeStatus& peer) {
  const trust::Keys upheld = peer.trust ? peer.trust->upheld() : trust::Keys{};
  if (upheld.empty()) return "";
  return fmt::format(
      "a key was replaced by a machine that had not heard it revoke {}. They stay shut out here. Have a publisher give "
      "each that is lost to kestrel revoke, and each that a thief revoked to kestrel admit",
      fmt::join(hex_ids(upheld), " "));
}

TrustService::TrustService(host::Daemon& daemon, const std::string& state, const Fleet& fleet, StateTrace& trace,
                           Screen& screen)
    : daemon_(daemon),
      trace_(trace),
      screen_(screen),
      state_(state),
      heard_path_(records::trust_path(state, fleet.publisher, TrustFile::heard)),
      signed_path_(records::trust_path(state, fleet.publisher, TrustFile::signed_here)),
      met_path_(met_path(state, fleet)),
      met_(read_acquaintances(state, fleet)),
      saved_edition_(host::PosixFileSystem().stat(met_path_) ? met_.edition() : 0) {
  trust::Gate& gate = daemon_.idle_node().gate();
  if (records::is_trust_file_damaged(disk_, heard_path_, *gate.records()))
    screen_.warn(fmt::format("{} is damaged. The peer goes by its copy, and by what the fleet tells it", heard_path_));
  if (const auto saved = records::take_over_trust(disk_, state, gate.records());
      saved->summary() != gate.records()->summary())
    gate.offer(host::now(), to_bytes(saved->bytes()));  // the first reading has failed
  records::set_room_aside_for_trust(disk_, state);
  gate.keep(&met_);
  daemon_.idle_node().census().set_card_listener([this](const census::Card& card) { met_.add(acquaintance_on(card)); });
}

TrustService::~TrustService() {
  queue_work();
  daemon_.idle_node().gate().keep(nullptr);
  daemon_.idle_node().census().set_card_listener(nullptr);
}

void TrustService::review(const node::NodeStatus& peer) {
  const bool changed = peer.trust != last_.trust;
  if (peer.standing != last_.standing && peer.standing != trust::Standing::admitted) screen_.warn(why_shut_out(peer));
  last_ = {
      .id = peer.id, .trust = peer.trust, .standing = peer.standing, .lacks_trust_records = peer.lacks_trust_records};
  if (changed || queued_ == 0) queue_work();  // it must not pile up while the disk hangs
  if (changed && !peer.trust->bytes().empty())
    worker_.post([this, told = last_, met = met_.all()] { announce(told, met); });
}

void TrustService::announce(const node::NodeStatus& peer, std::span<const trust::Acquaintance> met) {
  if (const std::string upheld = upheld_text(peer); !upheld.empty()) screen_.warn(upheld);
  if (const std::string lost = LostSettings::read(disk_, state_, *peer.trust, met).text(); !lost.empty())
    screen_.warn(lost);
  screen_.result({{"event", "trust"},
                  {"id", to_hex(peer.id)},
                  {"standing", std::string(name_of(peer.standing))},
                  {"members", peer.trust->members().size()},
                  {"revoked", peer.trust->revoked().size()},
                  {"publishers", peer.trust->publishers().size()},
                  {"replaced", peer.trust->retired().size()}},
                 "");
}

// Only first contacts and publishers are ever asked whom they have met.
void TrustService::queue_work() {
  node::Node& node = daemon_.idle_node();
  const census::Touch& touch = node.census().touch();
  const bool saves_met = met_.edition() != saved_edition_ && (touch.is_named() || touch.is_anchor());
  ++queued_;
  worker_.post(
      [this, records = node.gate().records(), met = saves_met ? met_.save() : Bytes{}, edition = met_.edition()] {
        save(records);
        trace_.note_replacements(records);
        take_up(signed_path_, signed_stat_);
        take_up(records::damaged_copy_of(heard_path_), damaged_stat_);
        if (!met.empty() && disk::replace_file(disk_, met_path_, met, disk::Access::create_private))
          saved_edition_ = edition;
        --queued_;
      });
}

void TrustService::save(const trust::SharedRecords& records) {
  if (records->bytes().empty()) return;
  // Commands go by the file, so it must not stay damaged.
  if (const disk::Stat found = disk_.stat(heard_path_).value_or(disk::Stat{});
      found != heard_stat_ || host::now() >= read_at_) {
    saved_ = trust::Summary::of(records::read_trust_file(disk_, heard_path_));
    if (saved_ != trust::Summary::of(records::read_trust_file(disk_, records::spare_copy_of(heard_path_)))) saved_ = {};
    heard_stat_ = found;
    read_at_ = host::now() + kReadEvery;
  }
  if (records->summary() == saved_) return;
  const Status saved = records::save_trust(disk_, state_, *records, TrustFile::heard);
  if (saved) saved_ = records->summary();
  const std::string damaged = records::damaged_copy_of(heard_path_);  // only its length can show that all of it is back
  if (saved && disk_.stat(damaged).value_or(disk::Stat{}).size == records->bytes().size())
    std::ignore = disk_.remove(damaged);
  if (!std::exchange(save_failed_, !saved) && !saved) screen_.warn(saved.error().message);
}

void TrustService::take_up(const std::string& path, disk::Stat& last) {
  const disk::Stat found = disk_.stat(path).value_or(disk::Stat{});
  if (found == last) return;
  Bytes bytes = records::read_trust_file(disk_, path);
  if (bytes.empty()) return;
  last = found;
  daemon_.post([held = std::move(bytes)](node::Node& node, Time now) { node.gate().offer(now, held); });
}

}  // namespace kestrel::cli
