// One Swarm whose store and neighbours are played by the test.
#pragma once

#include "app/node/swarm.hpp"
#include "sim/hollow_coder.hpp"
#include "tests/assemble/version.hpp"
#include "tests/link/recorder.hpp"

namespace kestrel::node::testing {

using assemble::testing::everything, assemble::testing::kPublisherKey, assemble::testing::Version;
using wire::DataHeader, wire::GroupCounts, wire::Report, wire::Request, wire::RequestId;
using wire::HeadNote, wire::MarkNote, wire::Note, wire::RefuseNote, wire::StageNote;
using wire::Mark, wire::Stage;

inline link::EndpointConfig config_for(std::uint32_t number, const std::string& site) {
  link::EndpointConfig config = link::testing::config_of(number, 0, false);
  config.site = site;
  return config;
}

inline Swarm::Settings settings_for(bool payloads, const std::string& site) {
  Swarm::Settings settings{.publisher = crypto::public_key(kPublisherKey), .site = site};
  settings.casts.lan = !site.empty();
  if (!payloads) settings.coding.coder = std::make_shared<sim::HollowCoder>();
  return settings;
}

class Subject : public link::testing::Station, Swarm::Surroundings {
 public:
  Subject(link::testing::Network& network, bool payloads, const std::string& site = "")
      : Station(network, link::testing::address_of(0), config_for(0, site)),
        swarm(settings_for(payloads, site), endpoint, timers, *this) {}

  std::vector<std::string> warnings, accusations;

  void notify(const store::Notice& notice) { swarm.notify(net.now, notice), attend(); }
  void open(const Version& version, const store::Planned& plan) {
    notify(store::Opened{version.head}), notify(store::Indexed{version.head.id()}), notify(plan);
  }
  // Removes and returns the store's requests of one kind.
  template <class Kind>
  std::vector<Kind> take() {
    std::vector<Kind> taken;
    std::erase_if(requests, [&](const store::Request& request) {
      if (const auto* wanted = std::get_if<Kind>(&request)) taken.push_back(*wanted);
      return std::holds_alternative<Kind>(request);
    });
    return taken;
  }

  Timers timers;
  Swarm swarm;
  std::vector<store::Request> requests;

 private:
  Time poll() override {
    endpoint.poll(net.now);
    swarm.poll(net.now);
    return std::min(timers.earliest({Timer::upload, Timer::cast, Timer::upkeep}), endpoint.due());
  }
  Bytes greeting() override { return swarm.greeting(); }
  void on_connected(Time now, link::ConnectionId connection, ByteView greeting) override {
    swarm.on_connected(now, connection, greeting, true);
  }
  void on_message(Time now, link::ConnectionId connection, ByteView message) override {
    swarm.on_message(now, connection, message);
  }
  void on_closed(Time /*now*/, link::ConnectionId connection) override { swarm.on_closed(connection); }
  void submit(store::Request request) override { requests.push_back(std::move(request)); }
  void warn(std::string message) override { warnings.push_back(std::move(message)); }
  void accuse(Time /*now*/, const link::PeerId& /*peer*/, const link::Address& /*address*/,
              std::string reason) override {
    accusations.push_back(std::move(reason));
  }
  void seek(Time /*now*/, const link::PeerId& /*peer*/, const link::Address& /*address*/) override {}
};

// A neighbour that says what the test tells it to.
class Puppet : public link::testing::Recorder {
 public:
  Puppet(Subject& subject, std::uint32_t number, const std::string& site = "")
      : Recorder(subject.net, link::testing::address_of(number), config_for(number, site)) {
    dial(subject);
    net.run(20ms);
  }

  // Sends one report, and reads the reports that come in the next 20 ms.
  void tell(const std::vector<Note>& notes, std::vector<Request> its_requests = {}) {
    for (const Note& note : notes) notes_.push(note);
    Report report{.serial = serial_++, .stamp = rate::stamp_of(net.now), .child_rate = 1e6, .wants_news = true};
    if (!its_requests.empty()) report.feedback = rate::Feedback{.grant = 1e6};
    report.requests = std::move(its_requests);
    notes_.fill(report);
    say(report.encode(link::kMessageBytesMax));
    listen(20ms);
  }
  // Says that it holds all of a version, in slot 0.
  void offer(const Version& version, Mark mark = Mark::held) {
    tell({HeadNote{0, to_bytes(version.head.bytes())}, StageNote{0, Stage::indexed},
          MarkNote{0, mark, true, 0, version.head->segment_count}});
  }
  void listen(Duration duration) {
    net.run(duration);
    for (const Bytes& message : std::exchange(messages, {})) {
      if (link::channel_of(message[0]) == link::Channel::data) ++data_packets;
      if (link::channel_of(message[0]) != link::Channel::report) continue;
      const Report report = Report::parse(message).value_or(Report{});
      requests = report.requests;
      for (const Note& note : notes_.accept(report).value_or(std::vector<Note>{})) heard.push_back(note);
    }
  }

  std::vector<Request> requests;  // of the subject's latest report
  std::vector<Note> heard;
  int data_packets = 0;

 private:
  wire::NoteStream notes_;
  std::uint16_t serial_ = 0;
};

struct Rig {
  explicit Rig(bool payloads = false, const std::string& site = "")
      : subject(net, payloads, site), a(subject, 1, site), b(subject, 2, site) {}

  // Of the version that was opened first, among those that are still open.
  [[nodiscard]] const assemble::Assembly& assembly() const { return *subject.swarm.assembler().assemblies().begin(); }
  [[nodiscard]] const auto& marks(Mark mark) const { return assembly().segments.marks()[mark]; }

  link::testing::Network net{{.delay = {.fixed = 2ms}}};
  Subject subject;
  Puppet a, b;
};

}  // namespace kestrel::node::testing
