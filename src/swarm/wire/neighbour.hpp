// This peer's end of the exchange with one neighbour: it numbers and times reports, and delivers notes.
#pragma once

#include "core/base/id_map.hpp"
#include "net/link/endpoint.hpp"
#include "swarm/wire/note_stream.hpp"

namespace kestrel::wire {

// Where messages leave, as in link::Endpoint.
class Transport {
 public:
  virtual ~Transport() = default;
  virtual void send(Time now, link::ConnectionId connection, ByteView message) = 0;
  virtual void send(Time now, link::ConnectionId connection, link::Burst messages) = 0;
  virtual void close(Time now, link::ConnectionId connection) = 0;
  [[nodiscard]] virtual std::size_t backlog(link::Way /*way*/) const { return 0; }  // as in link::Wire
};

// The parts that talk to a neighbour share this, and each keeps what it knows of the neighbour to itself.
class Neighbour {
 public:
  // A report, and those of its notes that had not come before.
  struct Heard {
    Report report;
    std::vector<Note> notes;
  };
  struct Hearing {
    double sent = 0, heard = 0;
  };
  // What follows from the link that carries its traffic.
  struct Toll {
    bool metered = false;
    bool spared = false;          // it is metered, and this peer has a free one
    bool timed = false;           // this peer's hours end soon
    bool apart = false;           // it is an outsider, however short its round trip
    bool routed = false;          // it is not on the LAN, whatever was heard there or said of it
    std::size_t first_route = 0;  // as in link::Carrier

    bool operator==(const Toll&) const = default;
  };
  enum class Rejection { outdated, malformed };

  Neighbour(link::ConnectionId connection, const link::Remote& remote, Transport& transport)
      : connection_(connection),
        remote_(remote),
        transport_(transport),
        path_(remote.rtt, remote.address.is_stream()) {}

  [[nodiscard]] link::ConnectionId connection() const { return connection_; }
  [[nodiscard]] const link::Remote& remote() const { return remote_; }
  [[nodiscard]] const rate::Path& path() const { return path_; }
  [[nodiscard]] rate::Path& path() { return path_; }
  // The size of the IP packet that carries a message to or from it.
  [[nodiscard]] std::uint32_t packet_bytes(std::size_t message_bytes) const {
    return static_cast<std::uint32_t>(message_bytes + link::kOverheadBytes + remote_.address.header_bytes());
  }

  [[nodiscard]] const Toll& toll() const { return toll_; }
  void set_toll(const Toll& toll) { toll_ = toll; }
  // Whether no bundle may pass either way.
  [[nodiscard]] bool is_barred(bool near) const { return toll_.spared && !near; }

  void send(Time now, ByteView message) { transport_.send(now, connection_, message); }
  void send(Time now, link::Burst messages) { transport_.send(now, connection_, std::move(messages)); }
  [[nodiscard]] std::size_t backlog() const { return transport_.backlog(remote_.address.way); }
  void close(Time now) { transport_.close(now, connection_); }

  // The note goes with the next report, and with each one after that until it is confirmed.
  void tell(const Note& note) { notes_.push(note); }
  [[nodiscard]] const NoteStream& notes() const { return notes_; }

  // Calls for so many reports in quick succession, so that one gets through.
  void report_soon(int times = 2) { urgent_reports_ = std::max(urgent_reports_, times); }
  // The same for a new note. While that must wait for room, more reports would only repeat the others.
  void hasten_news(int times = 2) { report_soon(notes_.has_room() ? times : 0); }
  [[nodiscard]] bool urgent() const { return urgent_reports_ > 0; }
  // Adds the serial number, the stamps and the notes. Returns the size of the packet.
  std::uint32_t send_report(Time now, Report report);
  [[nodiscard]] Time reported_at() const { return reported_at_; }

  tl::expected<Heard, Rejection> receive_report(Time now, ByteView message);
  [[nodiscard]] Time report_heard_at() const { return report_heard_at_; }
  // Of its reports, since the last call.
  Hearing take_hearing() { return std::exchange(hearing_, {}); }
  // Whether its latest report asked for MarkNotes.
  [[nodiscard]] bool wants_news() const { return wants_news_; }

 private:
  link::ConnectionId connection_;
  const link::Remote& remote_;
  Transport& transport_;
  rate::Path path_;
  NoteStream notes_;
  std::uint16_t serial_sent_ = 0;
  std::optional<std::uint16_t> serial_heard_;
  Time reported_at_ = kLongAgo, report_heard_at_ = kLongAgo;
  Hearing hearing_;
  Toll toll_;
  int urgent_reports_ = 0;
  bool wants_news_ = true;
};

template <class T>
using PerNeighbour = IdMap<link::ConnectionId, T>;

}  // namespace kestrel::wire
