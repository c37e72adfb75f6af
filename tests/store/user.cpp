#include "tests/store/user.hpp"

#include "core/disk/files.hpp"
#include "tests/bundle/samples.hpp"

namespace kestrel::store {
namespace {

using bundle::must;

constexpr std::string_view kMarkStart = "<the user's mark ";
constexpr std::array<std::uint8_t, 4> kLogHeader{0x37, 0x7f, 0x06, 0x82};

void append(disk::File& file, ByteView bytes) {
  must(file.write(must(file.stat()).size, bytes));
  must(file.sync());
}

bool has_all(sim::MemoryDisk& disk, const std::string& path, const std::vector<std::string>& marks) {
  const Bytes bytes = disk.get(path).value_or(Bytes{});
  return std::ranges::all_of(marks, [&](const auto& mark) { return as_text(bytes).find(mark) != std::string::npos; });
}

}  // namespace

void User::begin(Way way, const std::string& path, bool lingers) {
  disk::FileSystem& outside = disk_.outside();
  const std::string opened = way == Way::commit ? outside.resolve(path).value_or(path) : path;
  auto file = outside.open(opened, way == Way::save ? disk::Access::read : disk::Access::write);
  if (!file && (way != Way::save || !outside.stat(disk::parent_of(path) + "/."))) return;
  programs_.push_back({way, opened, lingers, file ? std::move(*file) : nullptr});
  if (write(programs_.back()) && !lingers) programs_.back().close();
}

bool User::carry_on() {
  bool wrote = false;
  for (Program& program : programs_) {
    if (!program.file || !program.marks.empty() || !write(program)) continue;
    wrote = true;
    if (!program.lingers) program.close();
  }
  return wrote;
}

void User::finish() {
  for (Program& program : programs_) {
    if (program.file) write(program);
    program.close();
  }
}

bool User::write(Program& program) {
  if (program.file && !program.file->stat()) return false;
  disk::FileSystem& outside = disk_.outside();
  const std::string mark = fmt::format("{}{}>", kMarkStart, ++marks_), folder = disk::parent_of(program.path);
  disk_.advance_clock(1ms);
  if (program.way == Way::save) {
    Bytes bytes(program.file ? must(program.file->stat()).size : 0);
    if (program.file) must(program.file->read(0, bytes));
    std::ranges::copy(as_bytes(mark), std::back_inserter(bytes));
    const auto draft = outside.open(program.path + "~", disk::Access::create_new);
    if (!draft) return true;  // its folder has gone while it waited
    append(**draft, bytes);
    must(outside.rename(program.path + "~", program.path));
    must(outside.sync_folder(folder));
  } else {
    if (program.way == Way::commit && !program.log) {
      auto log = outside.open(program.path + "-wal", disk::Access::create);
      if (!log) return true;
      program.log = std::move(*log);
      if (must(program.log->stat()).size == 0) append(*program.log, kLogHeader);
      must(outside.sync_folder(folder));
    }
    append(program.log ? *program.log : *program.file, as_bytes(mark));
    if (program.log) append(*program.file, as_bytes(mark));
  }
  program.marks.push_back(mark);
  return true;
}

std::optional<std::string> User::find_loss(const std::string& folder) const {
  for (const Program& program : programs_) {
    std::vector<std::string> holders = disk_.files(folder);
    std::erase_if(holders, [&](const std::string& path) { return !has_all(disk_, path, program.marks); });
    const auto has_work = [&](const std::string& file) {
      return !file.ends_with("-wal") && (program.way != Way::commit || std::ranges::count(holders, file + "-wal") > 0);
    };
    if (!program.marks.empty() && std::ranges::none_of(holders, has_work)) return program.marks.front();
  }
  return std::nullopt;
}

bool User::is_last_mark_gone(const std::string& folder) const {
  const auto has_it = [&](const std::string& path) { return has_all(disk_, path, programs_.back().marks); };
  return !programs_.empty() && !programs_.back().marks.empty() && std::ranges::none_of(disk_.files(folder), has_it);
}

Bytes User::without_marks(Bytes bytes) {
  bytes.resize(std::min(bytes.size(), as_text(bytes).find(kMarkStart)));
  return bytes;
}

}  // namespace kestrel::store
