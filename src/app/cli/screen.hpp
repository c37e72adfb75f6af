// All that a command prints: results on standard output, logs on standard error, and on a terminal a few live lines
// below them. Any text is made safe here. Thread-safe.
#pragma once

#include <mutex>

#include "app/cli/json.hpp"
#include "app/host/output.hpp"
#include "bundle/work.hpp"

namespace kestrel::cli {

class Screen {
 public:
  enum class Mode : std::uint8_t {
    command,  // waits for a slow reader
    daemon,   // never waits, and puts the time on each log line
  };

  Screen(bool json, Mode mode = Mode::command);
  // Erases the live lines.
  ~Screen();

  // Each event then ends with `uptime_s`. Call it before any other thread prints.
  void count_uptime_from(Time start) { started_at_ = start; }
  // Something that happened, for a script or for a person. Nothing is printed for an empty form.
  void result(const JsonFields& fields, std::string_view sentence);
  // A line of a result for people. Nothing is printed with --json.
  void say(std::string_view line);
  // With --json, an event that a later one will outdate.
  void passing(const JsonFields& fields);
  void inform(std::string_view message) { log("", message); }
  void warn(std::string_view message) { log("warning: ", message); }
  // Waits a little for the results so far to be written, and returns whether they were.
  bool drain() { return !out_ || out_->drain(); }
  // Likewise, until their reader has paused for longer than `patience` says.
  bool drain_while_read(const std::function<Duration()>& patience) { return !out_ || out_->drain_while_read(patience); }

  // Whether show() does anything, and how much room it has.
  [[nodiscard]] std::optional<host::TerminalSize> room() const;
  // Replaces the live lines.
  void show(const std::vector<std::string>& lines);
  // Shows a job's progress as a live line.
  bundle::OnProgress progress_bar(std::string label);

 private:
  [[nodiscard]] std::string event_text(JsonFields fields) const;
  void log(std::string_view level, std::string_view message);
  void print(host::Stream stream, const std::string& line);
  [[nodiscard]] std::string eraser() const;
  void write(host::Stream stream, std::string text);

  const bool json_, timestamps_, live_, shares_terminal_;
  std::optional<host::BackgroundOutput> out_, err_;
  std::optional<Time> started_at_;
  std::mutex mutex_;
  std::string live_text_;
};

}  // namespace kestrel::cli
