#include "store/aside.hpp"

#include <charconv>
#include <map>

#include "bundle/names.hpp"
#include "store/paths.hpp"

namespace kestrel::store {
namespace {

constexpr std::uint64_t kNamedMax = 1000;
constexpr std::size_t kCopyBytes = 1 << 20;

Status copy_content(disk::File& from, disk::File& to) {
  const disk::Stat stat = KESTREL_TRY(from.stat());
  std::ignore = to.set_mode(stat.mode & 0777);  // not every file system has modes
  if (to.clone(0, from, 0, stat.size)) return to.sync();
  Bytes buffer(kCopyBytes);
  for (std::uint64_t offset = 0;; offset += buffer.size()) {
    const std::size_t count = KESTREL_TRY(from.read(offset, buffer));
    KESTREL_TRY(to.write(offset, ByteView(buffer).first(count)));
    if (count < buffer.size()) return to.sync();
    to.start_writeback(offset, count);
  }
}

}  // namespace

std::vector<std::string> list_aside(disk::FileSystem& disk, const std::string& out, const std::string& bundle_name) {
  std::map<std::uint64_t, std::string> numbered;
  for (const disk::Entry& entry : disk.list(paths::aside(out)).value_or(std::vector<disk::Entry>{})) {
    if (!entry.name.starts_with(bundle_name + '-')) continue;
    const std::string_view digits = std::string_view(entry.name).substr(bundle_name.size() + 1);
    std::uint64_t number = 0;
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number);
    if (error == std::errc{} && end == digits.end()) numbered[number] = disk::join(paths::aside(out), entry.name);
  }
  std::vector<std::string> folders;
  for (auto& [number, folder] : numbered) folders.push_back(std::move(folder));
  return folders;
}

Aside::Aside(const Context& context, std::string bundle_name)
    : context_(context), bundle_name_(std::move(bundle_name)) {}

Status Aside::move(const std::string& top, const std::string& relative) {
  const std::string place = KESTREL_TRY(place_for(relative));
  KESTREL_TRY(context_.disk.rename(disk::join(top, relative), place));
  announce(relative, place);
  return context_.disk.sync_folder(disk::parent_of(place));
}

Status Aside::copy(disk::File& file, const std::string& relative) {
  const std::string place = KESTREL_TRY(place_for(relative));
  const auto kept = KESTREL_TRY(context_.disk.open(place, disk::Access::create_new));
  if (Status copied = copy_content(file, *kept); !copied) {
    std::ignore = context_.disk.remove(place);
    return copied;
  }
  announce(relative, place);
  return context_.disk.sync_folder(disk::parent_of(place));
}

Result<std::string> Aside::place_for(const std::string& relative) {
  disk::FileSystem& disk = context_.disk;
  const std::string& name = relative.empty() ? bundle_name_ : relative;
  if (!batch_.empty() && KESTREL_TRY(make_way(disk::join(batch_, name)))) return disk::join(batch_, name);

  const std::string folder = paths::aside(context_.config.out);
  KESTREL_TRY(disk::make_folders(disk, folder));
  KESTREL_TRY(disk.sync_folder(context_.config.out));  // whoever made it may have been killed before its sync
  for (std::uint64_t number = 1;; ++number) {
    const std::string batch = disk::join(folder, fmt::format("{}-{}", bundle_name_, number));
    const Status made = disk.make_private_folder(batch);  // as the folder that the files leave may have been
    if (!made && made.error().kind == Error::Kind::exists) continue;
    KESTREL_TRY(Status(made));
    KESTREL_TRY(disk.sync_folder(folder));
    batch_ = batch;
    KESTREL_TRY(make_way(disk::join(batch_, name)));
    return disk::join(batch_, name);
  }
}

Result<bool> Aside::make_way(const std::string& path) {
  for (auto slash = batch_.size(); slash != std::string::npos; slash = path.find('/', slash + 1)) {
    const std::string folder = path.substr(0, slash);
    const auto found = context_.disk.stat(folder);
    if (found && found->kind != disk::Kind::folder) return false;
    if (found) continue;
    Status made = disk::make_folders(context_.disk, folder);
    if (!made) {
      batch_.clear();  // it may now have a folder that is not durable
      return tl::unexpected(made.error());
    }
  }
  const auto found = context_.disk.stat(path);
  if (!found && found.error().kind != Error::Kind::not_found) return tl::unexpected(found.error());
  return !found;
}

void Aside::announce(const std::string& relative, const std::string& place) {
  if (++kept_ <= kNamedMax) {
    context_.outputs.notify(
        Remark{fmt::format("{} was added or changed on this machine, and is now kept as {}",
                           bundle::shown(disk::join(bundle_name_, relative)), bundle::shown(place))});
  } else if (kept_ == kNamedMax + 1) {
    context_.outputs.notify(Remark{fmt::format("more such files are kept in {}", bundle::shown(batch_))});
  }
}

}  // namespace kestrel::store
