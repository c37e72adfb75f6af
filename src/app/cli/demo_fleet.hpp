// The demo's processes: real `kestrel run` peers on loopback, followed through their JSON.
#pragma once

#include <deque>

#include "app/cli/demo_figures.hpp"
#include "app/host/child.hpp"
#include "app/host/waiter.hpp"

namespace kestrel::cli {

class DemoFleet {
 public:
  // A wait also ends when `interrupt_fd` is readable.
  explicit DemoFleet(int interrupt_fd) { waiter_.add(interrupt_fd); }

  // Its state, output and log go in `folder`, which must exist.
  Status start(const std::string& name, const std::string& folder, std::vector<std::string> arguments);
  // Takes in the members' news, waiting for some until `deadline` at most. Fails if one has ended.
  Status follow(Time deadline);
  // Ends them all, and fills in what they used.
  void stop();

  // In the order of their starts.
  [[nodiscard]] const std::vector<DemoMember>& members() const { return members_; }

 private:
  host::Waiter waiter_;  // the first slot is the interrupt's, and each child has the next
  std::vector<DemoMember> members_;
  std::deque<host::Child> children_;
};

}  // namespace kestrel::cli
