#include <fmt/format.h>

#include <thread>

#include "app/cli/audience_options.hpp"
#include "app/cli/commands.hpp"
#include "app/cli/cost.hpp"
#include "app/cli/patterns.hpp"
#include "app/cli/push.hpp"
#include "app/cli/signing.hpp"
#include "app/cli/text.hpp"
#include "app/host/boot.hpp"
#include "app/host/clock.hpp"
#include "app/host/mounts.hpp"
#include "app/host/system.hpp"
#include "app/host/writers.hpp"
#include "bundle/names.hpp"
#include "store/records/paths.hpp"

namespace kestrel::cli {
namespace {

constexpr std::size_t kExcludedShownMax = 10;
constexpr Duration kWatchUnprovenFor = 2s;  // one tick of the coarsest file times

class Publish final : public Command {
 public:
  Publish() : Command("publish", "Sign a file or folder as the next version of a bundle") {}

  void describe(Options& options) override {
    options.path("PATH", "PATH", request_.path, "The file or folder. It is served from there").required = true;
    options.value("name", "NAME", request_.name, parse_text, "The bundle's name, which is also its name on every peer")
        .required = true;
    options.list("exclude", "PATTERN", patterns_, parse_text,
                 "Leave out what matches, such as '*.tmp' or drafts/old. May be repeated");
    options.flag("allow-shrink", request_.allow_shrink, "Sign a version even if it drops most of the last one");
    options.flag("assume-whole", assume_whole_,
                 "Vouch that all copying has ended, for files on a share or of another user");
    options.flag("no-compress", no_compress_, "Send the bytes as they are, even where compression would shrink them");
    options.flag("skip-outside-links", request_.build.skip_outside_links,
                 "Leave out symbolic links that could lead outside PATH, and name them");
    describe_to(options, request_.audience);
    signing_.describe_priority(options, "0");
    signing_.describe(options);
    push_.describe(options);
  }

  Result<Exit> run() override {
    if (KESTREL_TRY(push_.join()) != Exit::done) return Exit::incomplete;
    KESTREL_TRY(signing_.read_keys());
    publish::Input input = KESTREL_TRY(inspect_and_enter_state());
    KESTREL_TRY(signing_.prepare_for_files());
    if (signing_.peer) KESTREL_TRY(signing_.peer->check_can_read(input));

    Screen screen(signing_.json);
    for (const std::string& pattern : KESTREL_TRY(find_idle_patterns(signing_.disk, input, patterns_)))
      screen.warn(fmt::format("--exclude {} leaves nothing out", bundle::shown(pattern)));
    if (KESTREL_TRY(push_.catch_up(screen)) != Exit::done) return Exit::incomplete;
    std::vector<std::string> sentences = remarks_on(input);
    JsonFields fields{{"links_left_out", input.scan.left_out.size()}, {"excluded", input.scan.excluded.size()}};
    request_.snapshot = true;
    request_.priority_needs_version = false;
    request_.build.compress = !no_compress_;
    signing_.show_progress(screen);
    Result<publish::Published> outcome = publish::publish(signing_.disk, request_, std::move(input));
    if (!outcome && push_.has_lost_touch()) return screen.warn(outcome.error().message), Exit::incomplete;
    const publish::Published published = KESTREL_TRY(std::move(outcome));

    const bundle::Head& head = published.head;
    sentences.insert(sentences.begin(), {headline(published), fmt::format("Content hash: {}", content_hash(head))});
    fields.insert(fields.begin(), {{"content_hash", content_hash(head)},
                                   {"total_bytes", head.total_bytes},
                                   {"files", published.files},
                                   {"wire_bytes", published.wire_bytes},
                                   {"new_bytes", published.new_bytes},
                                   {"private", head.is_private},
                                   {"snapshot", published.has_snapshot}});
    std::ranges::move(cost_fields(published), std::back_inserter(fields));
    std::ranges::move(remarks_on_patch(published), std::back_inserter(sentences));
    if (!request_.dry_run) sentences.push_back(remark_on_snapshot(published));
    const bool set_priority = KESTREL_TRY(signing_.uphold_priority(head, sentences));
    const Exit exit = signing_.report(screen, "published", published, fields, sentences);
    if (exit != Exit::done || request_.dry_run) return exit;
    return push_.hand_over(screen, published.signed_head.value(), set_priority);
  }

 private:
  Result<publish::Input> inspect() {
    const std::string top = KESTREL_TRY(signing_.disk.resolve(request_.path));
    request_.build.exclusions = exclusions_for(signing_.disk, top, patterns_);
    publish::Input input =
        KESTREL_TRY(publish::inspect_input(signing_.disk, request_.path, request_.build.scan_options()));
    const auto excluded = [&](const host::Mount& mount) {
      return std::ranges::any_of(input.scan.excluded, [&](const bundle::Scan::Excluded& one) {
        return records::paths::within(mount.point, disk::join(input.top, one.path));
      });
    };
    std::vector<host::Mount> mounts = host::parse_mounts(host::read_mount_table());
    std::erase_if(mounts, excluded);
    for (const std::string& other : host::other_paths_of(mounts, input.top)) {
      KESTREL_TRY(publish::check_outside_output(signing_.disk, input.top, other));
    }
    KESTREL_TRY(publish::check_unproven_are_quiet(input, host::calendar_seconds()));
    if (!assume_whole_) {
      const auto now_s = static_cast<std::int64_t>(host::calendar_seconds());
      KESTREL_TRY(publish::check_unproven_are_settled(input, now_s, host::boot_date_s(), host::has_only_local_writers));
    }
    // The build fails on any change since the scan. That finds a writer whose clock is wrong, given a little time.
    if (!input.unproven.empty()) std::this_thread::sleep_for(kWatchUnprovenFor);
    return input;
  }

  // Root sees the writers of every file, but on a network share it may be refused what the state's owner can read.
  Result<publish::Input> inspect_and_enter_state() {
    const bool was_administrator = host::is_administrator();
    Result<publish::Input> input = inspect();
    if (!input && input.error().kind != Error::Kind::denied) return input;
    KESTREL_TRY(signing_.enter_state());
    if (input || was_administrator == host::is_administrator()) return input;
    return inspect();
  }

  static std::vector<std::string> remarks_on(const publish::Input& input) {
    std::vector<std::string> remarks;
    if (!input.first_private.empty()) {
      remarks.push_back(fmt::format(
          "It is private, since not every user may read {}. On each machine only one group can read the bundle.",
          bundle::shown(input.first_private)));
    }
    for (const std::string& link : input.scan.left_out) {
      remarks.push_back(fmt::format("Left out {}, a link that could lead outside.", bundle::shown(link)));
    }
    const std::span excluded(input.scan.excluded);
    for (const bundle::Scan::Excluded& one : excluded.first(std::min(excluded.size(), kExcludedShownMax))) {
      remarks.push_back(fmt::format("Left out {}.", bundle::shown(one.path)));
    }
    if (excluded.size() > kExcludedShownMax) {
      remarks.push_back(fmt::format("Left out {} more.", excluded.size() - kExcludedShownMax));
    }
    return remarks;
  }

  [[nodiscard]] std::string remark_on_snapshot(const publish::Published& published) const {
    const std::string path = bundle::shown(request_.path), state = bundle::shown(request_.state);
    if (published.has_snapshot)
      return fmt::format("A snapshot in {} keeps this version whole if you edit {}.", state, path);
    return fmt::format("Leave {} unchanged until the fleet has it: {}.", path,
                       published.snapshot_room == 0 ? fmt::format("no snapshot could be written in {}", state)
                                                    : fmt::format("a snapshot would need {} free in {}",
                                                                  size_text(published.snapshot_room), state));
  }

  [[nodiscard]] std::string headline(const publish::Published& published) const {
    const bundle::Head& head = published.head;
    if (published.unchanged) return fmt::format("Nothing has changed: {} has these very files.", version_text(head));
    return fmt::format("{} {}: {}, {} ({}).", request_.dry_run ? "Would publish" : "Published", version_text(head),
                       counted(published.files, "file"), size_text(head.total_bytes), cost_text(published));
  }

  Signing signing_;
  publish::PublishRequest& request_ = signing_.request;
  Push push_{signing_};
  std::vector<std::string> patterns_;
  bool no_compress_ = false, assume_whole_ = false;
};

}  // namespace

std::unique_ptr<Command> publish_command() { return std::make_unique<Publish>(); }

}  // namespace kestrel::cli
