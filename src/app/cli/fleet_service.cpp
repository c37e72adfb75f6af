#include "app/cli/fleet_service.hpp"

#include <future>

#include "app/cli/forerunners.hpp"
#include "app/cli/own_settings.hpp"
#include "app/cli/values.hpp"
#include "app/console/roster_file.hpp"
#include "app/host/address_files.hpp"
#include "app/host/clock.hpp"
#include "app/host/patience.hpp"
#include "core/disk/files.hpp"
#include "fleet/verdict/inquiry.hpp"
#include "net/trust/gate.hpp"
#include "store/records/state_folder.hpp"
#include "store/shared/originals.hpp"

namespace kestrel::cli {
namespace {

constexpr std::uint16_t kHttpPort = 7480;
constexpr std::string_view kPage = "the fleet page";
constexpr Duration kViewLifetime = 500ms, kSaveEvery = 30s, kAnswerWithin = 5s, kStopWithin = 20ms;

// A peer that listens everywhere listens on loopback too.
link::Address as_dialled(const link::Address& bound) {
  return host::is_wildcard(bound) ? link::Address::v4(INADDR_LOOPBACK, bound.port) : bound;
}

host::HostPort place_of(const link::Address& address) {
  std::string host = address.text();
  host.resize(host.rfind(':'));
  std::erase_if(host, [](char letter) { return letter == '[' || letter == ']'; });
  return {host, address.port};
}

Result<link::Address> address_of(const host::HostPort& place) {
  const auto literal = host::literal_address(place);
  return literal ? *literal : KESTREL_TRY(host::look_up(place)).at(0);
}

}  // namespace

Status check_http(const host::HostPort& place) {
  const link::Address address = KESTREL_TRY(address_of(place));
  KESTREL_TRY(console::HttpServer::start(
      kPage, address, {}, [](const console::Request&, const console::Reply& reply) { reply({.status = 503}); }));
  return {};
}

Result<host::HostPort> parse_http(std::string_view text) {
  if (const auto address = parse_local_address(text, "127.0.0.1", kHttpPort)) {
    return place_of(*address);
  }
  return host::parse_host_port(trimmed(text), kHttpPort);
}

std::optional<host::HostPort> running_peer(const std::string& state) {
  host::PosixFileSystem disk;
  const auto own = host::read_addresses(disk, state, host::AddressFile::own);
  if (own.empty() || !records::peer_is_running(disk, state)) return std::nullopt;
  return place_of(as_dialled(own[0]));
}

std::string roster_path(const std::string& folder, const Fleet& fleet) {
  return disk::join(folder, "roster-" + fleet.fingerprint());
}

FleetService::FleetService(host::Daemon& daemon, const store::Config& folders, const Fleet& fleet, Screen& screen)
    : daemon_(daemon),
      screen_(screen),
      state_(folders.state),
      roster_path_(roster_path(folders.state, fleet)),
      kept_(daemon, folders.state, fleet),
      fleet_(fleet.publisher) {
  if (folders.hung_out) return;
  census::Census& census = daemon.idle_node().census();
  const auto forerunners = host::within(store::kDiskPatience, [out = folders.out, own = census.as_forerunner()] {
    return succeed_forerunners(out, own);
  });
  if (forerunners) census.set_forerunners(*forerunners);
}

FleetService::~FleetService() {
  stopping_ = true;
  if (!server_) return;
  server_.reset();
  census::Census& census = daemon_.idle_node().census();
  census.list_kept(host::now());
  save(census.save(host::now()));
}

Status FleetService::serve(const host::HostPort& place) {
  const link::Address address = KESTREL_TRY(address_of(place));
  console::SavedRoster(roster_path_).restore_to(daemon_.idle_node().census(), host::now());
  const std::string machine = host::machine_name();
  server_ = KESTREL_TRY(console::HttpServer::start(
      kPage, address, {place.host, machine, machine + ".local"},
      [this](const console::Request& request, const console::Reply& reply) {
        reply(console_.respond(host::now(), request));
      },
      console::kRosterBytesMax));

  const std::string url = fmt::format("http://{}/", as_dialled(server_->address()).text());
  screen_.result({{"event", "http"}, {"url", url}}, fmt::format("The fleet's page is at {}", url));
  if (!address.is_loopback())
    screen_.warn("--http is not on loopback: anyone who reaches that port can read the fleet's page");
  return {};
}

template <class Value>
std::optional<Value> FleetService::ask(std::function<Value(node::Node&, Time)> task) {
  const auto promise = std::make_shared<std::promise<Value>>();
  daemon_.post([promise, task = std::move(task)](node::Node& node, Time now) { promise->set_value(task(node, now)); });
  std::future<Value> answer = promise->get_future();
  for (Duration waited{}; !stopping_ && waited < kAnswerWithin; waited += kStopWithin) {
    if (answer.wait_for(kStopWithin) == std::future_status::ready) return answer.get();
  }
  return std::nullopt;
}

std::optional<node::NodeStatus> FleetService::status() {
  return ask<node::NodeStatus>([](node::Node& node, Time now) { return node.status(now); });
}

std::optional<census::View> FleetService::view(bool live) {
  struct News {
    Look look;
    decltype(head_bytes_) heads;
    trust::SharedRecords trust;
    std::optional<census::View> view;
    std::optional<Bytes> roster;
  };
  auto news = ask<News>([live, viewed = viewed_, saved = saved_, trust = trust_](node::Node& node, Time now) {
    census::Census& census = node.census();
    census.watch(now, live);
    News found{{census.refresh(now), now}, census.own_heads(), node.gate().records()};
    const auto outdates = [&](const Look& last, Duration lifetime) {
      return found.look.edition != last.edition || now - last.at >= lifetime;
    };
    if (live || found.trust != trust || outdates(viewed, kViewLifetime)) found.view = census.view(now);
    if (found.view && found.view->settled && outdates(saved, kSaveEvery)) found.roster = census.save(now);
    return found;
  });
  if (!news) return std::nullopt;
  if (news->roster) {  // before the answer, so that no restart takes back what the page has shown
    saved_ = news->look;
    save(*news->roster);
  }
  if (std::exchange(head_bytes_, news->heads) != news->heads) {
    heads_.clear();
    for (const auto& [name, bytes] : *head_bytes_) {
      if (const auto head = bundle::SignedHead::parse_any_signer(bytes, fleet_))
        heads_.try_emplace(census::short_id(head->id()), *head);
    }
  }
  if (news->view) {
    viewed_ = news->look;
    view_ = std::move(*news->view);
    trust_ = news->trust;
    host::PosixFileSystem disk;
    verdict::show_heads(view_, heads_,
                        *LostSettings::read(disk, state_, *trust_, machines_in(view_)).to_judge_by(trust_));
  }
  return view_;
}

void FleetService::save(ByteView roster) {
  const Status saved = console::write_roster(roster_path_, roster);
  if (!std::exchange(save_failed_, !saved) && !saved) screen_.warn(saved.error().message);
}

}  // namespace kestrel::cli
