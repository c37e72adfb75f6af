#include "app/cli/commands.hpp"
#include "app/cli/deciding.hpp"

namespace kestrel::cli {
namespace {

class Admit final : public Command {
 public:
  Admit() : Command("admit", "Let in a machine that waits after a revocation") {}

  void describe(Options& options) override {
    options
        .list("MACHINE", "MACHINE", words_, parse_text,
              "Its name or id, as kestrel fleet or its own log gives it. There may be several")
        .required = true;
    deciding_.describe(options);
  }

  Result<Exit> run() override {
    KESTREL_TRY(deciding_.hear_fleet());
    const KnownMachines known = KESTREL_TRY(deciding_.count_machines());
    const Machines machines = KESTREL_TRY(known.find(words_, trust::Standing::admitted));
    const trust::Records& records = deciding_.records();
    trust::Decision decision;
    for (const trust::Acquaintance& machine : machines) {
      if (records.is_revoked_for_good(machine.id)) {
        return failure(Error::Kind::bad_input,
                       "{} is revoked, and somebody may have copied its identity. If you have it back, stop its peer, "
                       "delete `identity` from its state folder, and give it the current fleet.toml",
                       machine_text(machine));
      }
      if (known.standing(machine) == trust::Standing::revoked && is_named_among(machine, words_)) {
        return failure(
            Error::Kind::bad_input,
            "{} was revoked with a key that has since been replaced, and a spare may have its name. Give the "
            "id of the machine that you mean",
            machine_text(machine));
      }
      // Machines out of reach may uphold a revocation by a key that has been replaced.
      if (!records.lists(machine.id) || (!records.retired().empty() && !records.has_ruled_on(machine.id)))
        decision.listed.push_back(machine.id);
    }
    std::string_view verb = deciding_.dry_run() ? "Would admit" : "Admitted";
    if (decision.listed.empty()) {
      verb = "Already admitted";
    } else {
      KESTREL_TRY(deciding_.decide(std::move(decision)));
    }
    for (const trust::Acquaintance& machine : machines)
      deciding_.screen().say(fmt::format("{} {}.", verb, machine_text(machine)));
    return deciding_.report("admitted", {{"machines", hex_ids(ids_of(machines))}});
  }

 private:
  Deciding deciding_{Deciding::Signer::publisher};
  std::vector<std::string> words_;
};

}  // namespace

std::unique_ptr<Command> admit_command() { return std::make_unique<Admit>(); }

}  // namespace kestrel::cli
