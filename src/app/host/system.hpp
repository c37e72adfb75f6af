// This process and its surroundings.
#pragma once

#include <optional>
#include <string>

#include "app/host/fd.hpp"
#include "core/crypto/signature.hpp"

namespace kestrel::host {

// Call first in main. Makes a closed pipe or an oversized file an error and not a fatal signal, lifts the limit on
// open files, and fills closed standard streams, whose numbers would otherwise go to data files.
void prepare_process();
// The limit on open files before that.
std::uint64_t given_file_limit();

// Empty if it is not set.
std::string environment(const char* name);
std::string machine_name();
std::string own_executable();
[[nodiscard]] bool is_administrator();
[[nodiscard]] bool can_write_in(const std::string& folder);
// For the rest of the process's life, works as the user who owns this path. Only for an administrator.
Status become_owner_of(const std::string& path);
// Empty if there is no such user.
std::string home_of(const std::string& user);
// Makes a new private folder, whose path is `prefix` and some random letters.
Result<std::string> make_unique_folder(const std::string& prefix);
int process_id();
// When a file was made, by the clock of its other times. Nothing if it is missing, or its file system does not say.
std::optional<std::int64_t> birth_ns(const std::string& path);

// From the system's generator for keys.
crypto::Secret random_secret();
std::uint64_t random_seed();

// Reads a small file of any kind to its end, such as a pipe from a secret store.
Result<std::string> read_input(const std::string& path, std::size_t bytes_max);

// Tells systemd about this service, if it asked (sd_notify(3)). For example "READY=1".
void notify_service_manager(std::string_view state);

// Turns the signals that ask a program to stop into a readable descriptor. Make it before starting any thread.
class StopSignals {
 public:
  StopSignals();

  [[nodiscard]] int fd() const { return fd_.get(); }
  // Whether one has come. After that, the next ends the process at once.
  bool take();

 private:
  Fd fd_;
};

// Sends this process SIGTERM when its parent, which has this id, ends.
void stop_with_parent(int parent_id);

}  // namespace kestrel::host
