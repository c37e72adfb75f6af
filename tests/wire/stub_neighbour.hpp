// A wire::Neighbour with no link beneath it, for testing one part alone.
#pragma once

#include "swarm/wire/neighbour.hpp"

namespace kestrel::wire::testing {

// Keeps what is sent to the neighbour.
class StubNeighbour final : public Transport {
 public:
  explicit StubNeighbour(std::uint8_t number, Duration rtt = 10ms, std::string site = "")
      : id{number},
        remote{.id = {number},
               .address = link::Address::v4(0x0a000000 + number, 7400),
               .site = std::move(site),
               .salt = number,
               .rtt = rtt} {}
  StubNeighbour(const StubNeighbour&) = delete;
  StubNeighbour& operator=(const StubNeighbour&) = delete;
  ~StubNeighbour() override = default;

  void send(Time /*now*/, link::ConnectionId /*connection*/, ByteView message) override {
    sent.push_back(to_bytes(message));
  }
  void send(Time now, link::ConnectionId connection, link::Burst messages) override {
    messages.for_each([&](ByteView message) { send(now, connection, message); });
  }
  void close(Time /*now*/, link::ConnectionId /*connection*/) override { closed = true; }

  // Delivers and confirms one report's worth of the notes that it has been told.
  std::vector<Note> take_notes(Time now) {
    neighbour->send_report(now, {});
    std::vector<Note> notes = far_end_.accept(Report::parse(sent.back()).value()).value();
    sent.pop_back();
    Report reply{.serial = serial_++, .wants_news = wants_news};
    far_end_.fill(reply);
    neighbour->receive_report(now, reply.encode(link::kMessageBytesMax)).value();
    return notes;
  }

  link::ConnectionId id;
  link::Remote remote;
  std::shared_ptr<Neighbour> neighbour = std::make_shared<Neighbour>(id, remote, *this);
  std::vector<Bytes> sent;
  bool closed = false, wants_news = true;

 private:
  NoteStream far_end_;
  std::uint16_t serial_ = 0;
};

}  // namespace kestrel::wire::testing
