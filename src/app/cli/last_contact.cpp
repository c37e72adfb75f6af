#include "app/cli/last_contact.hpp"

#include <fmt/chrono.h>

#include "app/cli/text.hpp"
#include "app/host/clock.hpp"
#include "core/disk/files.hpp"

namespace kestrel::cli {
namespace {

constexpr std::string_view kFirstLine = "kestrel last contact 1\n";
constexpr std::uint64_t kRecordBytes = kFirstLine.size() + 1 + 8;
constexpr std::uint64_t kUnixSecondsMax = 1ULL << 37;  // over 4,000 years
constexpr Duration kSaveEvery = 10min;                 // so that it is nearly right after a power cut

std::string path_in(const std::string& state) { return disk::join(state, "last-contact"); }

// In place, which a full disk still allows. It is well within one sector, so it cannot tear.
Status write(disk::FileSystem& disk, const std::string& state, const LastContact& last) {
  Bytes record = to_bytes(as_bytes(kFirstLine));
  Writer out(record);
  out.u8(last.in_touch ? 1 : 0);
  out.fixed(last.unix_s);
  const auto file = disk.open(path_in(state), disk::Access::write);
  if (!file) return disk::replace_file(disk, path_in(state), record, disk::Access::create_private);
  KESTREL_TRY((*file)->write(0, record));
  KESTREL_TRY((*file)->resize(record.size()));
  return (*file)->sync();
}

}  // namespace

LastContact LastContact::parse(ByteView record) {
  Reader in(record);
  if (as_text(in.raw(kFirstLine.size())) != kFirstLine) return {};
  const LastContact last{.in_touch = in.u8() == 1, .unix_s = in.fixed<std::uint64_t>()};
  return in.done() && last.unix_s < kUnixSecondsMax ? last : LastContact{};
}

LastContact LastContact::read(disk::FileSystem& disk, const std::string& state) {
  return parse(disk::read_file(disk, path_in(state), kRecordBytes).value_or(Bytes{}));
}

std::string LastContact::since_text() const {
  const std::uint64_t today = host::calendar_seconds();
  std::string date = fmt::format("since {:%Y-%m-%d %H:%M %Z}", fmt::localtime(static_cast<std::time_t>(unix_s)));
  if (unix_s > today) return date;  // the clock has been set back
  return fmt::format("{}, {} ago", date, duration_text(std::chrono::seconds(today - unix_s)));
}

ContactKeeper::ContactKeeper(std::string state) : state_(std::move(state)), last_(LastContact::read(disk_, state_)) {
  last_.in_touch = false;
  save();
}

ContactKeeper::~ContactKeeper() {
  if (std::exchange(last_.in_touch, false)) save();
}

const LastContact& ContactKeeper::on_tick(Time now, const node::NodeStatus& peer) {
  const bool in_touch = peer.heard_at != kLongAgo;
  if (in_touch) {
    const std::uint64_t today = host::calendar_seconds();
    last_.unix_s = today - std::min<std::uint64_t>(std::max(now - peer.heard_at, Duration{}) / 1s, today);
  }
  if (std::exchange(last_.in_touch, in_touch) != in_touch || (in_touch && now - saved_at_ >= kSaveEvery)) {
    saved_at_ = now;
    save();
  }
  return last_;
}

void ContactKeeper::save() {
  // The store reports a full or failing disk.
  worker_.post([this, last = last_] { std::ignore = write(disk_, state_, last); });
}

}  // namespace kestrel::cli
