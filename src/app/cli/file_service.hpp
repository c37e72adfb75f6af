// The options --serve-files and --serve of `run`, and the server that they start.
#pragma once

#include "app/cli/command.hpp"
#include "app/cli/far_readers.hpp"
#include "app/cli/screen.hpp"
#include "app/console/file_site.hpp"
#include "store/store.hpp"

namespace kestrel::cli {

// Without those options it does nothing.
class FileService {
 public:
  void describe(Options& options);
  Status start(const store::Config& config, Screen& screen);
  // At each start of the peer.
  void on_start(host::control::PostToLoop peer) { far_readers_->charge_to(std::move(peer)); }
  void on_event(const node::Event& event, const node::NodeStatus& status);
  void on_tick(const node::NodeStatus& status);

 private:
  std::optional<link::Address> address_;
  bool for_own_lans_ = false;
  std::vector<std::string> patterns_;
  // A lane's thread may outlive this, if a disk hangs.
  std::shared_ptr<console::Offers> offers_;
  std::shared_ptr<FarReaders> far_readers_ = std::make_shared<FarReaders>();
  std::unique_ptr<console::HttpServer> server_;
};

}  // namespace kestrel::cli
