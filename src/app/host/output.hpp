// Standard output and standard error.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "core/base/result.hpp"
#include "core/base/time.hpp"

namespace kestrel::host {

enum class Stream : std::uint8_t { out = 1, err = 2 };

// Blocks until all is written.
Status write_to(Stream stream, std::string_view text);
// The first failure of that for standard output, unless its reader has merely gone, as `head` does.
Status output_status();

struct TerminalSize {
  std::size_t columns, rows;
};
// Nothing if the stream is not a terminal that can move its cursor.
std::optional<TerminalSize> terminal_size(Stream stream);

// Writes from a thread of its own, so that a reader who stops reading cannot stop the peer. Each text is written
// whole or not at all. One that finds the disk full waits for room.
class BackgroundOutput {
 public:
  explicit BackgroundOutput(Stream stream);
  // Drains first.
  ~BackgroundOutput();

  // From any thread. If megabytes are already waiting, standard output loses it. Standard error loses older texts
  // instead, and says so.
  void write(std::string text);
  // For text that later text will outdate. Returns false, and drops it, if the reader is behind.
  bool offer(std::string text);
  // Waits a little for all that is waiting to be written, and returns whether it was.
  bool drain();
  // Likewise, but for as long as the reader goes on reading. `patience` is asked how long it may pause.
  bool drain_while_read(const std::function<Duration()>& patience);

 private:
  struct Shared;
  std::shared_ptr<Shared> shared_;
};

}  // namespace kestrel::host
