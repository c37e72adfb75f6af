#include "sim/faults/programs.hpp"

#include "bundle/names.hpp"
#include "core/disk/files.hpp"
#include "core/disk/in_use.hpp"
#include "sim/must.hpp"
#include "store/records/report.hpp"

namespace kestrel::sim {

namespace {

constexpr std::size_t kMarkBytes = 16;
constexpr std::array<std::uint8_t, 4> kLogHeader{0x37, 0x7f, 0x06, 0x82};
constexpr Duration kOperatorLooksEvery = 20s;

void tighten(MemoryDisk& disk) {
  std::uint64_t& capacity = disk.options().capacity_bytes;
  capacity = std::min(capacity, disk.snapshot().used_bytes() + (48 << 20));
}

bool has_all(const std::optional<Bytes>& bytes, const std::vector<std::string>& marks) {
  return std::ranges::all_of(
      marks, [&](const auto& mark) { return bytes && as_text(*bytes).find(mark) != std::string::npos; });
}

}  // namespace

std::vector<std::string> installed_files(MemoryDisk& disk) {
  std::vector<std::string> paths;
  for (const std::string& folder : {std::string("/out/"), std::string(MemoryDisk::kLinksFolder)}) {
    for (const disk::Entry& entry : disk.outside().list(folder).value_or(std::vector<disk::Entry>{})) {
      if (entry.name.starts_with('.') || entry.name.starts_with('_')) continue;
      const std::string name = folder + entry.name;
      std::ranges::copy(disk.files(name), std::back_inserter(paths));
      if (disk.outside().open(name, disk::Access::read)) paths.push_back(name);
    }
  }
  std::erase_if(paths, [](const std::string& path) { return disk::principal_of(path) != path; });
  std::ranges::sort(paths);
  return paths;
}

bool Programs::start(std::uint32_t host) {
  const std::vector<std::string> paths = installed_files(disk(host));
  if (paths.empty()) return false;
  disk::FileSystem& outside = disk(host).outside();
  const std::string path = must(outside.resolve(paths[random_.below(paths.size())]));  // as SQLite does
  Program& program = programs_.emplace_back(Program{host, must(outside.open(path, disk::Access::write))});
  if (random_.chance(0.4)) {
    // An empty log would be a mere added file, which the checks of a complete copy do not allow for.
    auto log = outside.open(path + "-wal", disk::Access::create);
    if (log && (*log)->write(0, kLogHeader) && (*log)->sync()) program.log = std::move(*log);
    if (log && !program.log && must((*log)->stat()).size == 0) must(outside.remove(path + "-wal"));
    must(outside.sync_folder(disk::parent_of(path)));
  }
  // With so little room, a replaced tree is pruned at once.
  if (random_.chance(0.5)) tighten(disk(host));
  if (random_.chance(0.4)) {
    carry_on(program, 1);
  } else if (random_.chance(0.5)) {
    carry_on(program, 2 + random_.below(6));
  } else {
    trial_.fleet.at(trial_.fleet.now() + 30s, [this, &program] { carry_on(program, 1); });
  }
  return true;
}

void Programs::carry_on(Program& program, std::uint64_t writes_left) {
  if (!program.file) return;
  trial_.storage(program.host).set_time(trial_.fleet.now());
  const bool to_log = program.log && (program.in_log.empty() || random_.chance(0.5));
  if (const auto mark = write_mark(to_log ? *program.log : *program.file, to_log || random_.chance(0.3))) {
    (to_log ? program.in_log : program.in_file).push_back(*mark);
  }
  if (writes_left == 1) {
    program.close();
    return;
  }
  trial_.fleet.at(trial_.fleet.now() + Duration(random_.below(Duration(4s).count())),
                  [this, &program, writes_left] { carry_on(program, writes_left - 1); });
}

std::optional<std::string> Programs::write_mark(disk::File& file, bool append) {
  const auto stat = file.stat();  // which fails once the machine has stopped
  if (!stat) return std::nullopt;
  std::uint64_t offset = round_up(stat->size, kMarkBytes);
  if (!append && stat->size >= kMarkBytes) {
    const std::uint64_t inside = random_.below(stat->size / kMarkBytes) * kMarkBytes;
    Bytes there(kMarkBytes);
    if (file.read(inside, there) && !as_text(there).starts_with("WRITE")) offset = inside;
  }
  const std::string mark = fmt::format("WRITE{:010}.", ++marks_);
  return file.write(offset, as_bytes(mark)) && file.sync() ? std::optional(mark) : std::nullopt;
}

void Programs::excuse(std::uint32_t host) {
  for (Program& program : programs_) {
    if (program.host == host) program = {.host = host};
  }
}

void Programs::calm() {
  for (Program& program : programs_) carry_on(program, 1);
  follow_advice();
}

void Programs::follow_advice() {
  trial_.fleet.at(trial_.fleet.now() + kOperatorLooksEvery, [this] { follow_advice(); });
  for (const std::uint32_t host : trial_.honest()) {
    disk::FileSystem& outside = disk(host).outside();
    std::string advice, left;
    MemoryDisk copy;  // since `status` syncs
    copy.restore(disk(host).snapshot());
    const records::Report report = records::read_report(copy, "/state").value_or(records::Report{});
    for (const records::BundleStatus& bundle : report.bundles) {
      if (bundle.newest.modified.find("no longer restored") != std::string::npos) advice += bundle.newest.modified;
      if (bundle.newest.problem.find("or move them away") != std::string::npos) left += bundle.newest.problem;
    }
    for (const std::string& path : advice.empty() ? std::vector<std::string>{} : installed_files(disk(host))) {
      if (advice.find(bundle::shown(path)) != std::string::npos) move_away(host, must(outside.resolve(path)));
    }
    if (left.empty()) continue;
    // Without leases, only a restart of the machine shows that no program has the files open. It takes two if the
    // peer failed to note the first boot.
    if (!disk(host).options().leases && ++restarts_[{host, left}] <= 2) {
      trial_.fleet.host(host).kill(trial_.fleet.now(), true);
      trial_.fleet.host(host).start_at(trial_.fleet.now());
      continue;
    }
    if (!trial_.checker(host).harmed()) continue;  // so a withdrawal must need no other help
    for (const std::string& path : disk(host).files("/out", true)) {
      if (left.find(bundle::shown(path)) != std::string::npos && outside.stat(path)) move_away(host, path);
    }
  }
}

void Programs::move_away(std::uint32_t host, const std::string& path) {
  disk::FileSystem& outside = disk(host).outside();
  const std::string moved = fmt::format("/out/_moved/{}", ++moves_);
  must(disk::make_folders(outside, disk::parent_of(moved)));
  for (const char* suffix : {"", "-wal"}) std::ignore = outside.rename(path + suffix, moved + suffix);
  for (const char* folder : {"/out", "/out/_moved"}) must(outside.sync_folder(folder));
  trial_.history.record(trial_.fleet.now(), trial_.fleet.host(host), "moved_away", {{"path", path}});
}

std::string Programs::find_loss(const Program& program) {
  if (program.in_file.empty() && program.in_log.empty()) return "";
  MemoryDisk& own = disk(program.host);
  for (const std::string& path : own.files("/out")) {
    if (has_all(own.get(path), program.in_file) && has_all(own.get(path + "-wal"), program.in_log)) return "";
  }
  return (program.in_file.empty() ? program.in_log : program.in_file).front();
}

void Programs::check() {
  if (programs_.empty()) return;
  for (const Program& program : programs_) tighten(disk(program.host));
  trial_.fleet.run_until(trial_.fleet.now() + 20s, [] { return false; });
  for (const Program& program : programs_) {
    if (const std::string lost = find_loss(program); !lost.empty()) {
      trial_.history.violation(trial_.fleet.now(), trial_.fleet.host(program.host),
                               "no copy has all that a program wrote, from {} on, with its log beside it", lost);
    }
  }
}

}  // namespace kestrel::sim
