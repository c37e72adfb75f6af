// Readers of --serve-files beyond the LAN, who obey the hours, the allowance and the cap as peers do.
#pragma once

#include "app/console/http_server.hpp"
#include "app/console/work_lane.hpp"
#include "app/host/control_service.hpp"

namespace kestrel::cli {

// They take turns on one lane. For any thread. Make it with std::make_shared.
class FarReaders : public std::enable_shared_from_this<FarReaders> {
 public:
  // At each start of the peer.
  void charge_to(host::control::PostToLoop peer);
  // Passes a reply on, if and as fast as it may leave.
  console::Reply metered(const console::Request& request, console::Reply reply);

 private:
  struct Ends {
    link::Address at, from;
  };
  // How many of these bytes may leave now, which are then paid for. None if the way is shut.
  std::size_t pay(const Ends& ends, std::size_t bytes);
  std::function<void(console::Give)> metered(const Ends& ends, std::function<void(console::Give)> next_piece);

  std::shared_ptr<console::WorkLane> lane_ = std::make_shared<console::WorkLane>();
  std::mutex mutex_;
  host::control::PostToLoop peer_;
  Duration owed_{};  // to the cap, by what was last paid for
};

}  // namespace kestrel::cli
