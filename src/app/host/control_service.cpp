#include "app/host/control_service.hpp"

#include <unistd.h>

#include <cctype>
#include <future>

#include "app/host/posix_file_system.hpp"
#include "bundle/names.hpp"
#include "core/base/overloaded.hpp"
#include "core/disk/files.hpp"
#include "fleet/census/census.hpp"
#include "net/trust/gate.hpp"

namespace kestrel::host::control {
namespace {

constexpr Duration kLoopPatience = 30s;

Result<Answer> on_loop(const PostToLoop& post, const std::function<Result<Answer>(node::Node&, Time)>& task) {
  const auto promise = std::make_shared<std::promise<Result<Answer>>>();
  std::future<Result<Answer>> future = promise->get_future();
  post([promise, task](node::Node& node, Time now) { promise->set_value(task(node, now)); });
  if (future.wait_for(kLoopPatience) == std::future_status::ready) return future.get();
  return failure(Error::Kind::busy, "the peer does not answer");
}

Answer status_of(const std::string& name, const std::function<Contact()>& contact, node::Node& node, Time now) {
  const node::NodeStatus status = node.status(now);
  PeerStatus answer{.neighbours = status.neighbours, .contact = contact(), .cloned = status.cloned};
  for (const node::BundleStatus& bundle : status.bundles) {
    if (!name.empty() && bundle.head->name != name) continue;
    answer.versions.push_back({to_bytes(bundle.head.bytes()), bundle.phase, bundle.saved_bytes, bundle.decoded_bytes});
  }
  return answer;
}

Answer casts_of(const std::function<CastStatus()>& of_host, node::Node& node, Time now) {
  CastStatus answer = of_host();
  for (const node::BundleStatus& bundle : node.status(now).bundles)
    answer.bundles.push_back({bundle.head->name, bundle.cast, bundle.cast_members, bundle.cast_obstacle});
  return answer;
}

Answer serve_from(const ServeFrom& move, const std::function<void(store::Request)>& submit, node::Node& node,
                  Time now) {
  for (const node::BundleStatus& bundle : node.status(now).bundles) {
    if (std::ranges::equal(bundle.head.bytes(), move.head)) submit(store::ServeFrom{bundle.head, move.top});
  }
  return Done{};
}

Answer read_again(const ReadAgain& again, const std::function<void(store::Request)>& submit, node::Node& /*node*/,
                  Time /*now*/) {
  submit(store::ReadAgain{again.version, again.segments});
  return Done{};
}

Answer exchange_repeats(const ExchangeRepeats& exchange, node::Node& node, Time now) {
  for (const bundle::Repeat& repeat : exchange.own) node.add_repeat(repeat);
  KnownRepeats known{node.status(now).repeats};
  std::erase_if(known.repeats, [&](const bundle::Repeat& repeat) { return repeat.bundle != exchange.name; });
  return known;
}

Answer steer(const Steer& order, node::Node& node, Time now) {
  census::Limits limits = node.limits();
  limits.paused = order.paused.value_or(limits.paused);
  limits.up = order.up.value_or(limits.up);
  limits.down = order.down.value_or(limits.down);
  node.set_limits(now, limits);
  return limits;
}

// A machine that knows of no other publisher is its own source. But a colleague may have begun to publish beyond its
// first contacts, so one of those must answer too, unless it has none but itself.
Result<Answer> check_in_touch(node::Node& node, Time now) {
  census::Census& census = node.census();
  const bool has_way = !census.touch().connected_contacts().empty() || census.witnesses().bring_all_news({});
  if (has_way && node.status(now).heard_at != kLongAgo) return Answer{Done{}};
  return failure(Error::Kind::not_found, "the peer is cut off from the fleet");
}

Result<Answer> footing_for(const AskFooting& ask, node::Node& node, Time now) {
  if (ask.is_backed) node.tell_stored_heads(now);
  const node::NodeStatus status = node.status(now);
  census::Census& census = node.census();
  const trust::Gate::Agreement told = node.gate().agreement();
  Footing footing{.visitor = census.witnesses().role().visits ? static_cast<std::uint32_t>(::getppid()) : 0,
                  .standing = status.standing,
                  .is_relay = status.placement.only == bundle::relay_patterns(),
                  .has_told_records = told.agreeing >= std::max<std::size_t>(told.peers, 1),
                  .has_contact = !census.touch().connected_contacts().empty()};
  std::vector<bundle::SignedHead> heads = status.passed;
  for (const node::BundleStatus& bundle : status.bundles) {
    heads.push_back(bundle.head);
    if (bundle.later) heads.push_back(*bundle.later);
  }
  footing.heads_known = heads.size();
  const auto folded = [](unsigned char letter) { return std::tolower(letter); };
  std::erase_if(heads, [&](const bundle::SignedHead& head) {
    return !head.is_trusted() || !std::ranges::equal(head->name, ask.name, {}, folded, folded);
  });
  for (const bundle::SignedHead& head : heads) footing.heads.push_back({to_bytes(head.bytes())});
  if (!ask.lately_ms) return footing;

  const Duration lately = std::chrono::milliseconds(*ask.lately_ms);
  census.witnesses().enquire(now, ask.name);
  footing.backing = census.witnesses().backing(now, now - lately);
  if (ask.head.empty()) return footing;
  const auto head = KESTREL_TRY(bundle::SignedHead::parse_any_signer(ask.head, node.gate().records()->fleet()));
  census.watch(now);
  footing.handover = hooks::Handover::best_in(census.view(now), status.id, lately, head, {&head, 1});
  return footing;
}

Result<Answer> check_readable(const CheckReadable& check) {
  PosixFileSystem disk;
  for (const CheckReadable::Item& item : check.items) {
    const std::string path = disk::join(check.top, item.path);
    const disk::Stat found = KESTREL_TRY(disk.stat(path));
    if (found.kind != item.kind || (item.kind == disk::Kind::file && found.size != item.size)) {
      return failure(Error::Kind::not_found, "it finds something else at {}", bundle::shown(path));
    }
    if (item.kind == disk::Kind::file) KESTREL_TRY(disk.open(path, disk::Access::read));
    if (item.kind == disk::Kind::folder) KESTREL_TRY(disk.list(path));
  }
  return Answer{Done{}};
}

}  // namespace

Server::Handler make_handler(PostToLoop post, std::function<void(store::Request)> submit, Sources sources) {
  const auto list_causes = [list = std::move(sources.causes)](node::Node&, Time) { return Answer{list()}; };
  const auto list_casts = std::bind_front(casts_of, std::move(sources.casts));
  return [loop = std::move(post), to_store = std::move(submit), list_causes, list_casts,
          contact = std::move(sources.contact)](const Request& request) {
    return std::visit(
        Overloaded{[&](const AskStatus& ask) { return on_loop(loop, std::bind_front(status_of, ask.name, contact)); },
                   [&](const ServeFrom& move) { return on_loop(loop, std::bind_front(serve_from, move, to_store)); },
                   [&](const ExchangeRepeats& it) { return on_loop(loop, std::bind_front(exchange_repeats, it)); },
                   [&](const ReadAgain& it) { return on_loop(loop, std::bind_front(read_again, it, to_store)); },
                   [&](const Steer& order) { return on_loop(loop, std::bind_front(steer, order)); },
                   [&](const CheckInTouch&) { return on_loop(loop, check_in_touch); },
                   [&](const AskFooting& ask) { return on_loop(loop, std::bind_front(footing_for, ask)); },
                   [&](const AskCauses&) { return on_loop(loop, list_causes); },
                   [&](const AskCasts&) { return on_loop(loop, list_casts); },
                   [](const CheckReadable& check) { return check_readable(check); }},
        request);
  };
}

}  // namespace kestrel::host::control
