#include "release/publish.hpp"

#include <fmt/format.h>

#include "bundle/names.hpp"
#include "cli/commands.hpp"
#include "cli/fleet_file.hpp"
#include "cli/places.hpp"
#include "cli/screen.hpp"
#include "cli/text.hpp"
#include "disk/files.hpp"
#include "host/parallel.hpp"
#include "host/posix_file_system.hpp"
#include "store/state_folder.hpp"

namespace kestrel::cli {
namespace {

class Publish final : public Command {
 public:
  Publish() : Command("publish", "Sign a file or folder as the next version of a bundle") {}

  void describe(Options& options) override {
    options.path("PATH", "PATH", request_.path, "The file or folder. It is served from there, so leave it unchanged")
        .required = true;
    options.value("name", "NAME", request_.name, parse_text, "The bundle's name, which is also its name on every peer")
        .required = true;
    options.path("key", "FILE", key_path_, "The publisher's key (default: publisher.key beside fleet.toml)");
    options.fleet(fleet_path_);
    options.state(request_.state);
    options.value("number", "N", request_.number, parse_count,
                  "The version's number (default: one more than the newest that this machine knows)");
    options.flag("no-compress", no_compress_, "Send the bytes as they are, even where compression would shrink them");
    options.flag("skip-outside-links", request_.build.skip_outside_links,
                 "Leave out symbolic links that could lead outside PATH, and name them");
    options.json(json_);
  }

  Result<Exit> run() override {
    const Fleet fleet = KESTREL_TRY(Fleet::read(fleet_path_));
    if (key_path_.empty()) key_path_ = disk::join(disk::parent_of(fleet_path_), "publisher.key");
    request_.key = KESTREL_TRY(read_publisher_key(key_path_, fleet));
    host::PosixFileSystem disk;
    KESTREL_TRY(enter_state(disk, request_.state));

    Screen screen(json_);
    request_.secrets = {key_path_, fleet_path_};
    request_.fleet_secret = fleet.secret;
    request_.build.compress = !no_compress_;
    request_.build.parallel = host::parallel_for;
    request_.build.progress = screen.progress_bar("Reading");
    const release::Published published = KESTREL_TRY(release::publish(disk, request_));

    const bundle::Head& head = *published.head;
    screen.result(
        version_event("published", head,
                      {{"content_hash", content_hash(head)},
                       {"total_bytes", head.total_bytes},
                       {"files", published.files},
                       {"wire_bytes", published.wire_bytes},
                       {"links_left_out", published.left_out.size()},
                       {"new_bytes", published.new_bytes}}),
        fmt::format("Published {}: {}, {} ({} to send).", version_text(head), counted(published.files, "file"),
                    size_text(head.total_bytes), size_text(published.wire_bytes)));
    if (published.previous_number) {
      screen.say(fmt::format("New since v{}: {}.", *published.previous_number, size_text(published.new_bytes)));
    }
    for (const std::string& link : published.left_out) {
      screen.say(fmt::format("Left out {}, a link that could lead outside.", bundle::shown(link)));
    }
    screen.say(fmt::format("Content hash: {}", content_hash(head)));
    screen.say(store::peer_is_running(disk, request_.state)
                   ? "The peer on this machine is serving it now."
                   : fmt::format("To serve it: kestrel run --fleet {} --state {}", fleet_path_, request_.state));
    return Exit::done;
  }

 private:
  release::PublishRequest request_;
  std::string key_path_, fleet_path_;
  bool json_ = false, no_compress_ = false;
};

}  // namespace

std::unique_ptr<Command> publish_command() { return std::make_unique<Publish>(); }

}  // namespace kestrel::cli
