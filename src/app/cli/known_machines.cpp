#include "app/cli/known_machines.hpp"

#include <fmt/format.h>

#include "app/cli/text.hpp"
#include "app/cli/values.hpp"
#include "bundle/names.hpp"
#include "fleet/verdict/roster.hpp"

namespace kestrel::cli {
namespace {

constexpr std::size_t kIdDigitsMin = 6;

}  // namespace

std::string machine_text(const trust::Acquaintance& machine) {
  return machine.name.empty() ? short_key(machine.id) : fmt::format("{} ({})", machine.name, short_key(machine.id));
}

bool is_named_among(const trust::Acquaintance& machine, const std::vector<std::string>& words) {
  return std::ranges::count(words, verdict::key_of(machine.name), verdict::key_of) > 0;
}

trust::Keys ids_of(const Machines& machines) {
  trust::Keys ids;
  std::ranges::transform(machines, std::back_inserter(ids), &trust::Acquaintance::id);
  return ids;
}

std::vector<std::string> hex_ids(const trust::Keys& ids) {
  std::vector<std::string> texts;
  std::ranges::transform(ids, std::back_inserter(texts), to_hex);
  return texts;
}

KnownMachines::KnownMachines(trust::Acquaintances heard_of, trust::SharedRecords records,
                             std::set<trust::Key> answering, std::set<trust::Key> residents)
    : all_(std::move(heard_of)),
      records_(std::move(records)),
      answering_(std::move(answering)),
      residents_(std::move(residents)) {
  for (const trust::Keys& ids : {records_->ever_listed(), records_->revoked()}) {
    for (const trust::Key& id : ids) all_.add({id});
  }
}

// A member's ticket is for its commands. If it enrolled a machine, that would outlast the member's revocation.
trust::Standing KnownMachines::standing(const trust::Acquaintance& machine) const {
  const bool enrols = machine.ticket && !records_->lists(machine.ticket->voucher);
  return records_->standing(machine.id, enrols ? machine.ticket : std::nullopt);
}

Result<Machines> KnownMachines::find(const std::vector<std::string>& words, std::optional<trust::Standing> done) const {
  Machines found;
  for (const std::string& word : words) {
    const trust::Acquaintance one = KESTREL_TRY(find_one(word, done));
    if (std::ranges::count(found, one) == 0) found.push_back(one);
  }
  return found;
}

// If only some are revoked, the others may be those of a server that has taken over the name.
Result<Machines> KnownMachines::find_with_pushes(const std::vector<std::string>& words) const {
  const auto is_resident = [&](const trust::Acquaintance& it) { return residents_.contains(it.id); };
  const auto is_revoked = [&](const trust::Acquaintance& it) { return standing(it) == trust::Standing::revoked; };
  std::vector<std::string> each;
  for (const std::string& word : words) {
    const Machines fitting = fitting_to(word);
    const bool are_pushes = fitting.size() > 1 && !parse_key(word) && std::ranges::none_of(fitting, is_resident) &&
                            std::ranges::all_of(fitting, [&](const trust::Acquaintance& it) {
                              return is_named_among(it, {word}) && is_revoked(it) == is_revoked(fitting.front());
                            });
    std::ranges::copy(are_pushes ? hex_ids(ids_of(fitting)) : std::vector{word}, std::back_inserter(each));
  }
  return find(each);
}

Machines KnownMachines::fitting_to(const std::string& word) const {
  const std::string sought = verdict::key_of(word);
  Machines fitting;
  std::ranges::copy_if(all(), std::back_inserter(fitting), [&](const trust::Acquaintance& machine) {
    return verdict::key_of(machine.name) == sought ||
           (sought.size() >= kIdDigitsMin && to_hex(machine.id).starts_with(sought));
  });
  return fitting;
}

Result<trust::Acquaintance> KnownMachines::find_one(const std::string& word,
                                                    std::optional<trust::Standing> done) const {
  // A machine chooses its own name, and could take another's whole id for it.
  if (const Result<trust::Key> id = parse_key(word)) {
    const auto known = std::ranges::find(all(), *id, &trust::Acquaintance::id);
    return known != all().end() ? *known : trust::Acquaintance{*id};
  }
  Machines fitting = fitting_to(word);
  if (fitting.empty()) {
    return failure(
        Error::Kind::not_found,
        "no machine that the fleet knows has the name or id {}. See kestrel fleet --all, or give all 64 digits "
        "of its id",
        bundle::shown(word));
  }
  const trust::Acquaintance first = fitting.front();
  std::erase_if(fitting, [&](const trust::Acquaintance& machine) {
    return standing(machine) == done && !answering_.contains(machine.id);
  });
  if (fitting.size() <= 1) return fitting.empty() ? first : fitting.front();
  const auto with = [&](trust::Standing wanted) {
    return std::ranges::find(fitting, wanted, std::bind_front(&KnownMachines::standing, this));
  };
  const auto waiting = with(trust::Standing::waiting);
  // See journal/bugs/bug-found-admit-by-name.md.
  if (done == trust::Standing::admitted && fitting.size() == 2 && waiting != fitting.end() &&
      with(trust::Standing::revoked) != fitting.end()) {
    return failure(Error::Kind::bad_input,
                   "{} also fits a revoked machine, and the one that waits may be that machine with a new identity. If "
                   "kestrel key list shows this id on a machine that you have, run: kestrel admit {}",
                   bundle::shown(word), to_hex(waiting->id));
  }
  std::vector<std::string> choices;
  for (const trust::Acquaintance& machine : fitting)
    choices.push_back(fmt::format("{} is {}", machine_text(machine), name_of(standing(machine))));
  return failure(Error::Kind::bad_input, "{} fits several machines: {}. Give the id of each that you mean",
                 bundle::shown(word), fmt::join(choices, ", "));
}

Machines KnownMachines::newcomers() const {
  Machines found;
  std::ranges::copy_if(all(), std::back_inserter(found), [&](const trust::Acquaintance& machine) {
    return !records_->lists(machine.id) && standing(machine) == trust::Standing::admitted;
  });
  return found;
}

Machines KnownMachines::newcomers_and_lapsed() const {
  Machines found = newcomers();
  std::ranges::copy_if(
      all(), std::back_inserter(found), [&, once = records_->ever_listed()](const trust::Acquaintance& machine) {
        return std::ranges::binary_search(once, machine.id) && standing(machine) == trust::Standing::waiting;
      });
  return found;
}

}  // namespace kestrel::cli
