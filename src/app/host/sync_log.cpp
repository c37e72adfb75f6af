#include "app/host/sync_log.hpp"

#include <fcntl.h>
#include <unistd.h>

#include "app/host/boot.hpp"
#include "app/host/system.hpp"

namespace kestrel::host {
namespace {

constexpr std::size_t kLogBytesMax = 64 << 20;
constexpr std::uint8_t kUnknown = '?', kSynced = 'y', kFailed = 'n';

std::string first_lines(const std::string& boot) { return fmt::format("kestrel syncs 1\n{}\n", boot); }

bool lock(const SyncLog::Entry& entry, bool waits) {
  struct flock byte {};
  byte.l_type = F_WRLCK;
  byte.l_start = static_cast<off_t>(entry.at);
  byte.l_len = 1;
  return uninterrupted([&] { return ::fcntl(entry.file->get(), waits ? F_OFD_SETLKW : F_OFD_SETLK, &byte); }) == 0;
}

}  // namespace

void SyncLog::Entry::set(bool synced) const {
  if (file) std::ignore = ::pwrite(file->get(), synced ? &kSynced : &kFailed, 1, static_cast<off_t>(at));
}

std::optional<bool> SyncLog::Entry::result(bool waits) const {
  if (!lock(*this, waits) && errno == EAGAIN) return std::nullopt;
  std::uint8_t noted = kUnknown;
  return ::pread(file->get(), &noted, 1, static_cast<off_t>(at)) == 1 && noted == kSynced;
}

std::pair<std::vector<SyncLog::Entry>, std::size_t> SyncLog::parse(ByteView log, const std::string& boot) {
  const std::string first = first_lines(boot);
  Reader in(log);
  if (boot.empty() || as_text(in.raw(first.size())) != first) return {};
  std::vector<Entry> entries;
  for (;;) {
    const std::size_t whole = entries.size(), whole_bytes = log.size() - in.left();
    const std::string run(as_text(in.sized(UINT8_MAX)));
    for (std::uint64_t disks = in.varint(); disks > 0 && in.ok(); --disks) {
      entries.push_back({run, std::string(as_text(in.sized())), log.size() - in.left()});
      in.u8();
    }
    if (in.ok()) continue;
    entries.resize(whole);
    return {std::move(entries), whole_bytes};
  }
}

std::shared_ptr<Fd> SyncLog::open() const {
  return std::make_shared<Fd>(::open(path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
}

std::vector<SyncLog::Entry> SyncLog::load() {
  std::vector<Entry> entries;
  std::tie(entries, bytes_) = parse(as_bytes(read_input(path_, kLogBytesMax).value_or("")), boot_id());
  const std::shared_ptr<Fd> file = entries.empty() ? nullptr : open();
  for (Entry& entry : entries) entry.file = file;
  return entries;
}

std::vector<SyncLog::Entry> SyncLog::add(const std::string& run, const std::vector<std::string>& points) {
  Bytes record = to_bytes(as_bytes(bytes_ == 0 ? first_lines(boot_id()) : ""));
  Writer out(record);
  out.sized(as_bytes(run));
  out.varint(points.size());
  std::vector<Entry> entries;
  bool locked = true;
  for (const std::string& point : points) {
    out.sized(as_bytes(point));
    entries.push_back({run, point, bytes_ + record.size(), open()});
    locked &= lock(entries.back(), false);
    out.u8(kUnknown);
  }
  const std::shared_ptr<Fd> file = open();
  const auto end = static_cast<off_t>(bytes_);
  if (locked && ::ftruncate(file->get(), end) == 0 &&
      ::pwrite(file->get(), record.data(), record.size(), end) == std::ssize(record)) {
    bytes_ += record.size();
  } else {
    ::unlink(path_.c_str());
    bytes_ = 0;
    for (Entry& entry : entries) entry.file.reset();
  }
  return entries;
}

}  // namespace kestrel::host
