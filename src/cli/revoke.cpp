#include "cli/commands.hpp"
#include "cli/deciding.hpp"
#include "cli/papers.hpp"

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
    const Machines lost = KESTREL_TRY(known.find(words_, trust::Standing::revoked));
    trust::Decision decision{.revoked = ids_of(lost)};
    const auto is_lost = [ids = decision.revoked](const trust::Key& id) { return std::ranges::count(ids, id) > 0; };
    if (const auto own = machine_identity(deciding_.state()); own && is_lost(crypto::public_key(*own)))
      return failure(Error::Kind::bad_input, "that is this very machine. If you mean it, revoke it from another one");

    const trust::Records& records = deciding_.records();
    std::erase_if(decision.revoked, [&](const trust::Key& id) { return records.is_revoked_for_good(id); });
    const std::optional<crypto::Secret>& join = deciding_.fleet().join;
    const bool is_done = decision.revoked.empty() && join && records.join() == crypto::public_key(*join);
    Machines newcomers = is_done ? Machines{} : known.newcomers();
    std::erase_if(newcomers, [&](const trust::Acquaintance& machine) { return is_lost(machine.id); });
    std::string_view verb = deciding_.dry_run() ? "Would revoke" : "Revoked";
    if (decision.revoked.empty()) verb = "Already revoked";
    if (!is_done) {
      decision.listed = ids_of(newcomers);
      deciding_.renew_join_key(decision);
      KESTREL_TRY(deciding_.decide(std::move(decision)));
    }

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
  Deciding deciding_{Deciding::Signer::publisher};
  std::vector<std::string> words_;
};

}  // namespace

std::unique_ptr<Command> revoke_command() { return std::make_unique<Revoke>(); }

}  // namespace kestrel::cli
