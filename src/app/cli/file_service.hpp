// The options --serve-files and --serve of `run`, and the server that they start.
#pragma once

#include "app/cli/command.hpp"
#include "app/cli/screen.hpp"
#include "app/console/file_site.hpp"

namespace kestrel::cli {

// Without those options it does nothing.
class FileService {
 public:
  ~FileService();

  void describe(Options& options);
  Status start(const std::string& state, Screen& screen);
  void on_event(const node::Event& event, const node::NodeStatus& status);
  void on_tick(const node::NodeStatus& status);

 private:
  std::optional<link::Address> address_;
  bool for_own_lans_ = false;
  std::vector<std::string> patterns_;
  std::shared_ptr<console::FileSite> site_;  // the server's thread may outlive this, if a disk hangs
  std::unique_ptr<console::HttpServer> server_;
};

}  // namespace kestrel::cli
