// Serves children: takes their asks as duties, and gives each child its turn with the Transmitter.
#pragma once

#include "swarm/transmitter.hpp"

namespace kestrel::swarm {

class Server {
 public:
  explicit Server(State& state) : state_(state) {}

  // Takes the asks out of `report`.
  void on_report(Time now, Neighbour& neighbour, Report& report);
  void on_read(Time now, const store::BlobRead& read);
  // An unfinished segment gained a packet, or a segment was finished or lost.
  void on_holdings_changed();
  // Call before either is destroyed.
  void forget(const Transfer& transfer);
  void forget(const Neighbour& neighbour) { std::erase(turns_, &neighbour); }
  // Counts other traffic against --up.
  void charge(const Neighbour& neighbour, double bytes) { transmitter_.charge(neighbour, bytes); }

  Time poll(Time now);

  [[nodiscard]] const Admission& admission() const { return admission_; }
  [[nodiscard]] double through() const { return serving_ ? admission_.through() : 0; }

 private:
  void take_feedback(Time now, Neighbour& neighbour, const Report& report);
  void take_ask(Time now, Neighbour& neighbour, Ask ask);
  void suggest_segment(Neighbour& neighbour, Transfer& transfer);
  // Drops the children that want nothing more, and tells Admission of the rest.
  void take_stock(Time now);
  void serve_round(Time now);
  // Sends one burst if it may. Returns when it could next send.
  Time serve(Time now, Neighbour& neighbour);
  // Goes through the child's duties in order, and has the next blobs read. Returns how many packets it sent.
  int work_through(Time now, Neighbour& neighbour, int packets_max);

  State& state_;
  Admission admission_{state_.settings};
  Transmitter transmitter_{state_, admission_};
  std::vector<Neighbour*> turns_;  // the children, least recently served first
  bool serving_ = false;           // from the first duty until take_stock finds no child
  Time next_send_ = kNever;
};

}  // namespace kestrel::swarm
