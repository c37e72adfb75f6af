// Other programs, started by this one.
#pragma once

#include <unistd.h>

#include <csignal>
#include <optional>
#include <string>
#include <vector>

#include "app/host/fd.hpp"
#include "core/base/time.hpp"

namespace kestrel::host {

// It has a session of its own, so the terminal's Ctrl-C reaches only its parent.
class Child {
 public:
  struct Launch {
    std::vector<std::string> arguments;    // the first is the program's path
    std::vector<std::string> environment;  // NAME=value, on top of this process's
    bool capture_output = false;           // for read_lines. Otherwise it joins this process's standard error
    std::string error_file;                // takes its standard error, if set
    bool awaits_line = false;              // its standard input is for send_line or take_input. Otherwise it is empty
    int log_fd = STDERR_FILENO;            // what stands for this process's standard error
  };
  struct Ending {
    int code = 0;  // 128 plus the signal's number if one ended it, as in a shell
    Duration cpu{};
  };

  static constexpr int kEndedByRequest = 128 + SIGTERM;  // the code of one that has not caught ask_to_stop

  static Result<Child> start(const Launch& launch);
  Child(Child&& other) noexcept;
  Child& operator=(Child&&) = delete;
  // Kills it if it has not been waited for.
  ~Child();

  // Readable when read_lines has something to do, and negative once the output has ended.
  [[nodiscard]] int output_fd() const { return output_.get(); }
  // The whole lines that have come since the last call. Never blocks.
  std::vector<std::string> read_lines();

  // Sends an empty line, and ends its input.
  void send_line();
  Fd take_input() { return std::move(input_); }
  // As /proc lists it. Only before wait.
  [[nodiscard]] int id() const;

  // The most that it has had in memory so far. Only before wait.
  [[nodiscard]] std::uint64_t peak_resident_bytes() const;
  void ask_to_stop() const;
  // Only once.
  Ending wait();
  // Whether wait would return at once.
  [[nodiscard]] bool has_ended() const;
  // Lets it outlive this object.
  void leave() { id_ = 0; }

 private:
  Child(int id, Fd input, Fd output) : id_(id), input_(std::move(input)), output_(std::move(output)) {}

  int id_;  // zero once it has been waited for
  Fd input_, output_;
  std::string partial_line_;
};

// In ticks since the machine started, which tells it from another process with that id. Nothing if it has ended.
std::optional<std::uint64_t> start_of_process(std::uint32_t id);
// The same moment by now().
Time time_of_ticks(std::uint64_t ticks);

}  // namespace kestrel::host
