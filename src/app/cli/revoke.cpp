#include <fmt/format.h>

#include "app/cli/commands.hpp"
#include "app/cli/deciding.hpp"
#include "app/cli/papers.hpp"

namespace kestrel::cli {
namespace {

class Revoke final : public Command {
 public:
  Revoke() : Command("revoke", "Shut a machine out of the fleet, so that it gets no later version") {}

  void describe(Options& options) override {
    options.list("MACHINE", "MACHINE", words_, parse_text, "Its name or id in the fleet's view. There may be several")
        .required = true;
    deciding_.describe(options);
  }

  Result<Exit> run() override {
    KESTREL_TRY(deciding_.hear_fleet());
    const KnownMachines known = KESTREL_TRY(deciding_.count_machines());
    const Machines lost = KESTREL_TRY(known.find_with_pushes(words_));
    KESTREL_TRY(check_no_name_has_moved(known, lost));
    trust::Decision decision{.revoked = ids_of(lost)};
    const auto is_lost = [ids = decision.revoked](const trust::Key& id) { return std::ranges::count(ids, id) > 0; };
    if (const auto own = machine_identity(deciding_.state()); own && is_lost(crypto::public_key(*own)))
      return failure(Error::Kind::bad_input, "that is this very machine. If you mean it, revoke it from another one");

    Machines newcomers = known.newcomers();
    std::erase_if(newcomers, [&](const trust::Acquaintance& machine) { return is_lost(machine.id); });
    std::string_view verb = deciding_.dry_run() ? "Would revoke" : "Revoked";
    const auto is_revoked = [&](const trust::Key& id) { return deciding_.records().is_revoked_for_good(id); };
    if (std::ranges::all_of(decision.revoked, is_revoked)) verb = "Already revoked";
    // Even then, since a spare that nobody has met may have taken the name, and the current fleet file.
    decision.listed = ids_of(newcomers);
    deciding_.renew_join_key(decision);
    KESTREL_TRY(deciding_.decide(std::move(decision)));

    for (const trust::Acquaintance& machine : lost) {
      deciding_.screen().say(
          fmt::format("{} {}. It keeps what it has, and gets no later version.", verb, machine_text(machine)));
      if (std::ranges::count(known.all(), machine) == 0)
        deciding_.screen().warn(fmt::format("the fleet has never met {}: check those digits", to_hex(machine.id)));
    }
    deciding_.say_newcomers(newcomers);
    return deciding_.report("revoked", {{"machines", hex_ids(ids_of(lost))}, {"listed", hex_ids(ids_of(newcomers))}});
  }

 private:
  // A member whose name nobody in reach knows may be a spare that has taken over a revoked machine's.
  [[nodiscard]] Status check_no_name_has_moved(const KnownMachines& known, const Machines& lost) const {
    const auto by_name = std::ranges::find_if(lost, [&](const trust::Acquaintance& machine) {
      return known.standing(machine) == trust::Standing::revoked && is_named_among(machine, words_);
    });
    const trust::Key own = crypto::public_key(machine_identity(deciding_.state()).value_or(crypto::Secret{}));
    Machines nameless;
    std::ranges::copy_if(known.all(), std::back_inserter(nameless), [&](const trust::Acquaintance& machine) {
      return machine.name.empty() && machine.id != own && known.standing(machine) == trust::Standing::admitted;
    });
    if (by_name == lost.end() || nameless.empty()) return {};
    return failure(Error::Kind::bad_input,
                   "{} is already revoked, and a member whose name is unknown may have that name now: {}. Give the id "
                   "of each that you mean",
                   machine_text(*by_name), fmt::join(hex_ids(ids_of(nameless)), " "));
  }

  Deciding deciding_{Deciding::Signer::publisher};
  std::vector<std::string> words_;
};

}  // namespace

std::unique_ptr<Command> revoke_command() { return std::make_unique<Revoke>(); }

}  // namespace kestrel::cli
