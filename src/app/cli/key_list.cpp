#include "app/cli/commands.hpp"
#include "app/cli/known_machines.hpp"
#include "app/cli/papers.hpp"
#include "app/cli/text.hpp"
#include "app/cli/trust_service.hpp"
#include "app/host/control_socket.hpp"
#include "app/host/posix_file_system.hpp"
#include "store/records/trust_files.hpp"

namespace kestrel::cli {
namespace {

class KeyList final : public Command {
 public:
  KeyList() : Command("key list", "Show the publishers' keys and the revoked machines, as this machine knows them") {}

  void describe(Options& options) override {
    options.fleet(fleet_path_);
    options.state(state_);
    options.json(json_);
  }

  Result<Exit> run() override {
    const Fleet fleet = KESTREL_TRY(Fleet::read(fleet_path_));
    KESTREL_TRY(check_may_read_trust(fleet, state_));
    const trust::SharedRecords records = read_papers(fleet, state_).records;
    const trust::Keys publishers(records->publishers().begin(), records->publishers().end());
    const trust::Keys replaced(records->retired().begin(), records->retired().end());
    const bool enrols = fleet.join ? !records->covers(fleet.basis) || records->join() == crypto::public_key(*fleet.join)
                                   : records->is_open();
    JsonFields fields{{"event", "keys"},
                      {"publishers", hex_ids(publishers)},
                      {"replaced", hex_ids(replaced)},
                      {"recovery", records->recovery() ? JsonValue(to_hex(*records->recovery())) : JsonValue()},
                      {"members", hex_ids(records->members())},
                      {"revoked", hex_ids(records->revoked())},
                      {"enrols", enrols}};

    Screen screen(json_);
    for (const trust::Key& key : publishers)
      screen.say(fmt::format("Publisher: {}{}", short_key(key), key == fleet.publisher ? ", from kestrel init" : ""));
    for (const trust::Key& key : replaced) screen.say("Replaced: " + short_key(key));
    screen.say("Recovery key: " +
               (records->recovery() ? short_key(*records->recovery()) : "none. Run kestrel key init"));
    screen.say("Members: " + (records->is_open() ? "all that have fleet.toml"
                                                 : std::to_string(records->members().size()) + " listed"));
    for (const KnownMachines known(read_acquaintances(state_, fleet), records); const auto& machine : known.all()) {
      if (known.standing(machine) == trust::Standing::revoked) screen.say("Revoked: " + machine_text(machine));
    }
    screen.say(fmt::format("{} {} new machines.", fleet_path_, enrols ? "enrols" : "no longer enrols"));
    if (const auto own = own_standing(fleet, state_)) {
      const bool waits = own->standing == trust::Standing::admitted && peer_waits(own->id);
      const std::string standing(name_of(waits ? trust::Standing::waiting : own->standing));
      screen.say(fmt::format("This machine is {}. Its id: {}", standing, to_hex(own->id)));
      if (waits) screen.say("Its peer goes by the fleet.toml that it read at its start. Restart it.");
      fields.insert(fields.end(), {{"id", to_hex(own->id)}, {"standing", standing}});
    }
    screen.result(fields, "");
    return Exit::done;
  }

 private:
  [[nodiscard]] bool peer_waits(const trust::Key& id) const {
    const auto answer = host::control::ask(state_, host::control::AskCauses{}, 2s);
    const auto* causes = answer ? std::get_if<host::control::Causes>(&*answer) : nullptr;
    const std::string why = why_shut_out({.id = id, .standing = trust::Standing::waiting});
    return causes != nullptr && std::ranges::count(*causes, why, &node::Cause::message) > 0;
  }

  std::string fleet_path_, state_;
  bool json_ = false;
};

}  // namespace

std::unique_ptr<Command> key_list_command() { return std::make_unique<KeyList>(); }

}  // namespace kestrel::cli
