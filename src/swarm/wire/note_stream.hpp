// Delivers notes once each and in order, by repeating them in every report until a report says that they came.
#pragma once

#include "swarm/wire/messages.hpp"

namespace kestrel::wire {

class NoteStream {
 public:
  void push(const Note& note);
  // Whether a note pushed now would go in the next report. Those who can wait should.
  [[nodiscard]] bool has_room() const { return bytes_.size() < kBytesMax - 16 && sizes_.size() < kCountMax; }
  // A neighbour that never confirms notes must not make them pile up.
  [[nodiscard]] bool overflowed() const { return sizes_.size() > 4096; }

  void fill(Report& report);
  // Returns the notes in `report` that are new, or nothing if they are malformed.
  std::optional<std::vector<Note>> accept(const Report& report);

  [[nodiscard]] bool unconfirmed() const { return !sizes_.empty(); }
  // How many reports have carried the newest note that fits in one.
  [[nodiscard]] int times_sent() const { return times_sent_; }
  [[nodiscard]] bool owes_confirmation() const { return owes_confirmation_; }

 private:
  static constexpr std::size_t kBytesMax = 600, kCountMax = 120;
  Bytes bytes_;
  std::vector<std::uint16_t> sizes_;
  std::size_t sent_ = 0;  // how many of them the last report carried
  std::uint8_t first_ = 0, received_ = 0;
  int times_sent_ = 0;
  bool owes_confirmation_ = false;
};

}  // namespace kestrel::wire
