// What a peer serves with --serve-files: bundles at /NAME/PATH. See journal/design/fleet/serving-files.md.
#pragma once

#include <mutex>

#include "app/console/http_server.hpp"
#include "app/console/served_copy.hpp"
#include "app/host/posix_file_system.hpp"
#include "app/node/events.hpp"
#include "bundle/audience.hpp"

namespace kestrel::console {

constexpr const char* kMediaTypesPath = "/etc/mime.types";

class FileSite {
 public:
  FileSite(std::string state, std::vector<std::string> patterns);
  [[nodiscard]] bool knows_media_types() const { return !types_.empty(); }

  // From the peer's thread. They touch no disk, and wait for no reader.
  void on_complete(const bundle::SignedHead& head, const node::NodeStatus& status);
  void review(const node::NodeStatus& status);

  // From the server's thread. The reply must not outlive this.
  Response respond(const Request& request);

 private:
  struct Offer {
    std::shared_ptr<ServedCopy> copy;  // the last that was complete
    bool is_sound = true;
  };

  void judge(ServedCopy& copy, const node::NodeStatus& status);
  Response list_bundles();
  [[nodiscard]] std::string type_of(std::string_view path) const;

  host::PosixFileSystem disk_;
  std::string state_;
  bundle::Choice choice_;
  std::map<std::string, std::string> types_;  // by extension
  std::mutex mutex_;
  std::map<std::string, Offer> offers_;
  std::vector<std::weak_ptr<ServedCopy>> copies_;  // also those that only replies still read
};

}  // namespace kestrel::console
