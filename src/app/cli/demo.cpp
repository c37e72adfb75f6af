#include "app/cli/commands.hpp"
#include "app/cli/demo_files.hpp"
#include "app/cli/demo_fleet.hpp"
#include "app/cli/fleet_file.hpp"
#include "app/cli/link_options.hpp"
#include "app/cli/screen.hpp"
#include "app/cli/text.hpp"
#include "app/host/clock.hpp"
#include "app/host/parallel.hpp"
#include "app/host/posix_file_system.hpp"
#include "app/host/system.hpp"
#include "bundle/names.hpp"
#include "core/disk/files.hpp"
#include "store/publish/publish.hpp"

namespace kestrel::cli {
namespace {

constexpr std::uint32_t kMembersMax = 5000;
constexpr std::size_t kContactsMax = 3;
constexpr Duration kRedrawEvery = 200ms, kLogEvery = 5s, kChannelRoundTrip = 8ms;

Result<std::uint32_t> parse_members(std::string_view text) {
  const std::uint32_t count = KESTREL_TRY(parse_count(text));
  if (count < 1 || count > kMembersMax)
    return failure(Error::Kind::bad_input, "give a number from 1 to {}", kMembersMax);
  return count;
}

class Demo final : public Command {
 public:
  Demo() : Command("demo", "Deliver a bundle to a fleet of real peers on this machine, over emulated lossy links") {}

  void describe(Options& options) override {
    options.path("PATH", "PATH", original_, "The file or folder to deliver (default: a file of random bytes)");
    options.value("size", "SIZE", sample_bytes_, parse_size, "The size of the random file (default: 40MB)");
    options.value("peers", "N", job_.peers, parse_members, "How many peers start with nothing (default: 12)");
    options.value("sources", "N", job_.sources, parse_members, "How many start with the bundle (default: 1)");
    const auto share = [this](std::string_view text) -> Status {
      job_.shared = KESTREL_TRY(parse_switch(text));
      if (job_.shared) job_.link.round_trip = kChannelRoundTrip;
      return {};
    };
    options.add("shared", "", "Put all on ONE radio channel of that rate, with a round trip of 8 ms", share);
    describe_link(options, "", job_.link);
    options.flag("no-multicast", no_multicast_, "With --shared: send a copy for each peer, to compare");
    options.value("timeout", "SECONDS", timeout_, parse_seconds,
                  "When to give up (default: 20 times the bound, and 5 minutes)");
    options.path("keep", "DIR", kept_folder_, "Work in this new folder, and leave each peer's copy and log there");
    options.value("http", "[ADDR:]PORT", http_, parse_text, "Have the first source serve the fleet's page");
    options.json(json_);
    options.flag("no-recode", no_recode_, "Serve only decoded segments, to measure what recoding gains").hidden = true;
  }

  Result<Exit> run() override {
    if (job_.link.loss >= 1) return failure(Error::Kind::bad_input, "--loss: nothing can cross a link that loses all");
    if (job_.shared &&
        (job_.link.up_bits_per_second == 0 || job_.link.up_bits_per_second != job_.link.down_bits_per_second))
      return failure(Error::Kind::bad_input, "--shared: a channel has one rate. Give it with --rate");
    if (!original_.empty()) original_ = KESTREL_TRY(disk_.resolve(original_));
    signals_.emplace();
    screen_.emplace(json_);
    const ScratchFolder folder(disk_, KESTREL_TRY(make_folder()), !kept_folder_.empty());
    KESTREL_TRY(publish(folder));
    for (const std::string& line : job_.description()) screen_->say(line);

    DemoFleet fleet(signals_->fd());
    const Status delivered = deliver(folder, fleet);
    fleet.stop();
    if (!delivered) screen_->warn(delivered.error().message);
    if (started_at_ == kNever) return Exit::incomplete;
    return conclude(fleet.members());
  }

 private:
  Result<std::string> make_folder() {
    if (!kept_folder_.empty()) {
      KESTREL_TRY(disk_.make_folder(kept_folder_));
      return disk_.resolve(kept_folder_);
    }
    // /tmp may be a small file system in memory.
    const std::string temporary = host::environment("TMPDIR");
    return host::make_unique_folder(disk::join(temporary.empty() ? "/var/tmp" : temporary, "kestrel-demo-"));
  }

  Status check_room(const ScratchFolder& folder, std::uint64_t bytes, std::uint64_t copies) {
    const std::uint64_t free_bytes = KESTREL_TRY(disk_.free_bytes(folder / ""));
    if (bytes <= free_bytes / copies) return {};
    return failure(Error::Kind::no_space,
                   "{} copies of {} do not fit in the {} free in {}. Use fewer --peers, a smaller bundle, or another "
                   "disk with TMPDIR",
                   copies, size_text(bytes), size_text(free_bytes), disk::parent_of(folder / ""));
  }

  Status publish(const ScratchFolder& folder) {
    if (original_.empty()) {
      original_ = folder / "sample";
      KESTREL_TRY(check_room(folder, sample_bytes_, job_.peers + 1));
      KESTREL_TRY(write_sample(disk_, original_, sample_bytes_, screen_->progress_bar("Making a sample")));
    }
    publish::PublishRequest request{
        .path = original_, .name = "demo", .state = folder / "source1/state", .key = host::random_secret()};
    request.build.parallel = host::parallel_for;
    request.build.skip_outside_links = true;
    request.build.progress = screen_->progress_bar("Publishing");
    publish::Input input = KESTREL_TRY(publish::inspect_input(disk_, original_, request.build.scan_options()));
    for (const bundle::Scan::Excluded& one : input.scan.excluded) left_out_.insert(disk::join(original_, one.path));
    for (const std::string& link : input.scan.left_out) {
      left_out_.insert(disk::join(original_, link));
      screen_->say(fmt::format("Leaving out {}, a link that could lead outside.", bundle::shown(link)));
    }
    const publish::Published published = KESTREL_TRY(publish::publish(disk_, request, std::move(input)));
    job_.total_bytes = published.head.total_bytes;
    job_.wire_bytes = published.wire_bytes;
    KESTREL_TRY(check_room(folder, job_.total_bytes, job_.peers));
    const Fleet fleet{crypto::public_key(request.key), host::random_secret()};
    return disk::replace_file(disk_, folder / "fleet.toml", as_bytes(fleet.text()), disk::Access::create_private);
  }

  Status deliver(const ScratchFolder& folder, DemoFleet& fleet) {
    const double copies = job_.shared && no_multicast_ ? job_.peers : 1;
    deadline_ = host::now() + timeout_.value_or(from_seconds(20 * copies * job_.bound_seconds()) + 5min);
    // The time starts once every source has checked its copy.
    KESTREL_TRY(
        start(folder, fleet, "source1", http_.empty() ? std::vector<std::string>{} : std::vector{"--http=" + http_}));
    KESTREL_TRY(await_all(fleet));
    if (!http_.empty())
      screen_->inform(
          fmt::format("The fleet's page: {}?expect={}", fleet.members().front().url, job_.sources + job_.peers));
    for (std::uint32_t i = 2; i <= job_.sources; ++i) {
      KESTREL_TRY(start(folder, fleet, fmt::format("source{}", i), {"--seed-from", original_}));
    }
    KESTREL_TRY(await_all(fleet));
    started_at_ = host::now();
    for (std::uint32_t i = 1; i <= job_.peers; ++i) KESTREL_TRY(start(folder, fleet, fmt::format("peer{}", i), {}));
    return await_all(fleet);
  }

  Status start(const ScratchFolder& folder, DemoFleet& fleet, const std::string& member,
               std::vector<std::string> arguments) {
    host::Impairment link = job_.link;
    link.round_trip /= 2;  // a path has a link at each end
    if (job_.shared) {
      arguments.insert(arguments.end(), {"--site=demo", "--link-channel=" + folder / "channel"});
      link.down_bits_per_second = 0;
    }
    if (no_multicast_) arguments.emplace_back("--no-multicast");
    std::ranges::copy(link_arguments(link), std::back_inserter(arguments));
    arguments.insert(arguments.end(), {"--fleet", folder / "fleet.toml"});
    if (no_recode_) arguments.emplace_back("--no-recode");
    for (std::size_t i = 0; i < std::min({kContactsMax, std::size_t{job_.sources}, fleet.members().size()}); ++i) {
      const std::string& address = fleet.members()[i].address;
      if (!address.empty()) arguments.insert(arguments.end(), {"--peer", address});
    }
    if (!disk_.stat(folder / member)) KESTREL_TRY(disk_.make_folder(folder / member));
    return fleet.start(member, folder / member, std::move(arguments));
  }

  Status await_all(DemoFleet& fleet) {
    const auto is_done = [](const DemoMember& member) { return member.completed_at && !member.address.empty(); };
    for (Time draw_at = host::now(); !std::ranges::all_of(fleet.members(), is_done);) {
      KESTREL_TRY(fleet.follow(std::min(draw_at, deadline_)));
      const Time now = host::now();
      if (signals_->take()) return failure(Error::Kind::io, "interrupted");
      if (now >= deadline_) return failure(Error::Kind::io, "the time is up. --timeout allows more");
      if (now < draw_at) continue;
      draw_at = now + (screen_->room() ? kRedrawEvery : kLogEvery);
      if (now > started_at_) draw(std::span(fleet.members()).subspan(job_.sources), now);
    }
    return {};
  }

  void draw(std::span<const DemoMember> peers, Time now) {
    const auto room = screen_->room();
    const auto picture = demo_picture(job_, peers, started_at_, now, room.value_or(host::TerminalSize{80, 0}));
    if (room) screen_->show(picture);
    if (!room && now >= started_at_ + kLogEvery) screen_->inform(picture.front());
  }

  Status compare(const DemoMember& peer) {
    const std::string copy = KESTREL_TRY(disk_.resolve(peer.path));  // it may be a link to the version
    return compare_copy(disk_, original_, copy, left_out_);
  }

  Exit conclude(std::span<const DemoMember> members) {
    screen_->show({"Comparing every copy with the original"});
    const auto peers = members.subspan(job_.sources);
    std::vector<Status> faults(peers.size());
    host::parallel_for(peers.size(), [&](std::size_t i) {
      if (peers[i].completed_at) faults[i] = compare(peers[i]);
    });
    for (const DemoMember& member : members) {
      if (member.ending.code != 0)
        faults.emplace_back(failure(Error::Kind::io, "{} exited with {}", member.name, member.ending.code));
    }
    std::erase_if(faults, [](const Status& fault) { return fault.has_value(); });
    for (const Status& fault : faults) screen_->warn(fault.error().message);

    const DemoFigures figures(job_, members, started_at_);
    std::string status = figures.quantile(1) ? "ok" : "incomplete";
    if (!faults.empty()) status = "failed";
    JsonFields fields{{"event", "summary"}, {"status", status}};
    std::ranges::copy(figures.fields(), std::back_inserter(fields));
    screen_->show({});
    screen_->result(fields, "");
    for (const std::string& sentence : figures.sentences()) screen_->say(sentence);
    if (status == "ok") screen_->say("Every copy matches the original, byte for byte.");
    if (!kept_folder_.empty()) screen_->say(fmt::format("The copies are in {}/peer*/out/demo.", kept_folder_));
    return status == "ok" ? Exit::done : Exit::incomplete;
  }

  DemoJob job_;
  std::string original_, kept_folder_, http_;
  std::set<std::string> left_out_;
  std::uint64_t sample_bytes_ = 40'000'000;
  std::optional<Duration> timeout_;
  bool json_ = false, no_recode_ = false, no_multicast_ = false;

  host::PosixFileSystem disk_;
  std::optional<host::StopSignals> signals_;
  std::optional<Screen> screen_;
  Time started_at_ = kNever, deadline_ = kNever;
};

}  // namespace

std::unique_ptr<Command> demo_command() { return std::make_unique<Demo>(); }

}  // namespace kestrel::cli
