#include "swarm/wire/note_stream.hpp"

#include <numeric>

namespace kestrel::wire {

void NoteStream::push(const Note& note) {
  if (sizes_.empty() || has_room()) times_sent_ = 0;
  const std::size_t size_before = bytes_.size();
  Writer out(bytes_);
  write_note(out, note);
  sizes_.push_back(static_cast<std::uint16_t>(bytes_.size() - size_before));
}

void NoteStream::fill(Report& report) {
  std::size_t length = 0;
  for (sent_ = 0; sent_ < std::min(sizes_.size(), kCountMax); ++sent_) {
    if (sent_ > 0 && length + sizes_[sent_] > kBytesMax) break;  // a long head goes alone
    length += sizes_[sent_];
  }
  report.notes = to_bytes(ByteView(bytes_).first(length));
  report.first_note = first_;
  report.notes_received = received_;
  times_sent_ = std::min(times_sent_ + 1, 100);
  owes_confirmation_ = false;
}

std::optional<std::vector<Note>> NoteStream::accept(const Report& report) {
  const std::uint8_t confirmed = report.notes_received - first_;
  if (confirmed > 0 && confirmed <= sent_) {
    bytes_.erase(bytes_.begin(), bytes_.begin() + std::accumulate(sizes_.begin(), sizes_.begin() + confirmed, 0));
    sizes_.erase(sizes_.begin(), sizes_.begin() + confirmed);
    first_ += confirmed;
    sent_ -= confirmed;
    if (sent_ < sizes_.size()) times_sent_ = 0;
  }

  auto notes = parse_notes(report.notes);
  if (!notes || notes->empty()) return notes;
  owes_confirmation_ = true;
  const std::uint8_t known = received_ - report.first_note;
  notes->erase(notes->begin(), notes->begin() + std::min<std::ptrdiff_t>(known, std::ssize(*notes)));
  received_ += notes->size();
  return notes;
}

}  // namespace kestrel::wire
