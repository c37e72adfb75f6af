#include "app/cli/cast_report.hpp"

#include "app/cli/text.hpp"
#include "app/host/socket_address.hpp"

namespace kestrel::cli {
namespace {

using cast::Obstacle, cast::Part, host::control::CastStatus;

struct Words {
  std::string name, text;  // for scripts, and for people
};

Words words_for(Obstacle obstacle) {
  switch (obstacle) {
    case Obstacle::none:
      break;
    case Obstacle::unheard:
      return {"unheard", fmt::format("multicast does not arrive, so each machine needs its own copy. Check that every "
                                     "firewall lets UDP {} in, and that the switch or access point passes multicast",
                                     host::kSharedPort)};
    case Obstacle::alone:
      return {"alone", "too few machines on this network need it"};
    case Obstacle::slower:
      return {"slower", "on this network, multicast is slower than a copy for each machine"};
    case Obstacle::needless:
      return {"needless", "a copy for each machine is fast enough here"};
    case Obstacle::capped:
      return {"capped", "the cast is faster than this machine's --down"};
    case Obstacle::spoilt:
      return {"spoilt", "a cast has brought wrong data, so this machine does without for a while"};
  }
  return {};
}

}  // namespace

std::string obstacle_text(Obstacle obstacle) { return words_for(obstacle).text; }

CastStatus::Bundle CastReport::find(const std::string& bundle) const {
  const auto found = std::ranges::find(status_.bundles, bundle, &CastStatus::Bundle::name);
  return found == status_.bundles.end() ? CastStatus::Bundle{} : *found;
}

JsonFields CastReport::fields(const std::string& bundle) const {
  const CastStatus::Bundle cast = find(bundle);
  const std::string why = status_.mode == CastStatus::Mode::off ? "off" : words_for(cast.obstacle).name;
  return {{"on_cast", cast.part == Part::member},
          {"casting", cast.part == Part::caster},
          {"cast_members", std::uint64_t{cast.members}},
          {"no_cast", why.empty() ? JsonValue{} : JsonValue{why}}};
}

std::string CastReport::line(const std::string& bundle, bool complete) const {
  const CastStatus::Bundle cast = find(bundle);
  if (status_.mode == CastStatus::Mode::off) return complete ? "" : "no cast: this peer runs with --no-multicast";
  if (cast.part == Part::member) return "on a cast";
  if (cast.part == Part::none) return cast.obstacle == Obstacle::none ? "" : "no cast: " + obstacle_text(cast.obstacle);
  std::string casting = "casting to " + counted(cast.members, "machine");
  if (status_.mode != CastStatus::Mode::broadcasts) return casting;
  return fmt::format("broadcasting by {}{}", status_.routed_outlet.empty() ? "no interface" : status_.routed_outlet,
                     cast.members > 0 ? ", and " + casting : "");
}

}  // namespace kestrel::cli
