#include "store/shared/staging_mark.hpp"

#include <charconv>

#include "bundle/pages.hpp"
#include "store/records/paths.hpp"

namespace kestrel::store {
namespace {

std::string prefix_for(const std::string& bundle_name) { return fmt::format("_staging.{}.", bundle_name); }

std::vector<MarkedTree> list_marks(disk::FileSystem& disk, const std::string& out, const std::string& bundle_name) {
  const std::string workshop = paths::workshop(out), prefix = prefix_for(bundle_name);
  std::vector<MarkedTree> trees;
  for (const disk::Entry& entry : disk.list(workshop).value_or(std::vector<disk::Entry>{})) {
    const std::size_t dot = entry.name.find('.', prefix.size());
    // Another bundle's name may begin with this one's and a dot.
    if (!entry.name.starts_with(prefix) || dot != entry.name.rfind('.')) continue;
    const std::string id = entry.name.substr(prefix.size(), dot - prefix.size());
    MarkedTree tree{disk::join(workshop, fmt::format("{}@{}", bundle_name, id)), 0, disk::join(workshop, entry.name)};
    std::from_chars(&entry.name[dot + 1], std::to_address(entry.name.end()), tree.number);
    trees.push_back(std::move(tree));
  }
  return trees;
}

std::string mark_of(const Context& context, const bundle::SignedHead& head) {
  return disk::join(paths::workshop(context.config.out),
                    fmt::format("{}{}.{}", prefix_for(head->name), paths::short_id(head), head->number));
}

// A description is the head, and then the pages, each in a record of its own.
records::Records framing() { return records::Records(records::Records::Kind::page); }

std::uint64_t size_of_description(const bundle::SignedHead& head, const bundle::Index& index) {
  std::uint64_t bytes = records::Records::kHeaderBytes + head.bytes().size();
  for (const auto& [name, page] : index.pages) bytes += records::Records::kHeaderBytes + page->size();
  return bytes;
}

bool has_description(disk::FileSystem& disk, const std::string& path, const bundle::SignedHead& head,
                     const bundle::Index& index) {
  return disk.stat(path).value_or(disk::Stat{}).size == size_of_description(head, index);
}

Status write_description(disk::File& file, const bundle::SignedHead& head, const bundle::Index& index) {
  Bytes framed;
  framing().append(framed, head.bytes());
  for (const auto& [name, page] : index.pages) framing().append(framed, *page);
  return file.write(0, framed);
}

bool is_mark_of(const MarkedTree& tree, const Home& home) {
  return tree.top.substr(tree.top.rfind(paths::kLabelMark) + 1).starts_with(home.id_digits);
}

Status remove_if_idle(disk::FileSystem& disk, const MarkedTree& tree) {
  if (KESTREL_TRY(exists(disk, tree.top))) return {};
  // A tree that a power cut brought back without its mark would be taken for somebody's work.
  KESTREL_TRY(disk.sync_folder(disk::parent_of(tree.mark)));
  return disk.remove(tree.mark);
}

}  // namespace

Status mark_staging(const Context& context, const bundle::SignedHead& head) {
  const std::string workshop = paths::workshop(context.config.out), mark = mark_of(context, head);
  const bool is_new = !KESTREL_TRY(exists(context.disk, mark));
  if (is_new) KESTREL_TRY(context.disk.open(mark, disk::Access::create_private));
  Status synced = context.disk.sync_folder(workshop);
  if (is_new && !synced) std::ignore = context.disk.remove(mark);  // only making it again can make it durable now
  return synced;
}

void describe_staged(const Context& context, const bundle::SignedHead& head, const bundle::Index& index) {
  const std::string mark = mark_of(context, head);
  if (has_description(context.disk, mark, head, index)) return;
  const auto file = context.disk.open(mark, disk::Access::write);
  // An earlier release's mark is open to all, and a private bundle's names are not.
  if (!file || !((*file)->set_mode(0600) || context.disk.may_lack_modes(mark))) return;
  if (!write_description(**file, head, index) || !(*file)->sync()) std::ignore = (*file)->resize(0);
}

std::uint64_t bytes_to_describe(const Context& context, const bundle::SignedHead& head, const bundle::Index& index) {
  if (has_description(context.disk, mark_of(context, head), head, index)) return 0;
  const std::uint64_t block_bytes = context.disk.space(context.config.out).value_or(disk::Space{}).block_bytes;
  return round_up(size_of_description(head, index), block_bytes);
}

void describe_installed(const Context& context, const Ledger& installed, const bundle::Index& index) {
  disk::FileSystem& disk = context.disk;
  const bundle::SignedHead& head = installed.head;
  const std::string memo = installed.home_named(installed.home).memo(kDescriptionMemoSuffix);
  const std::string mark = mark_of(context, head);
  if (has_description(disk, memo, head, index)) return;
  const bool mark_is_idle = exists(disk, paths::staged(context.config.out, head)) == false;
  if (mark_is_idle && has_description(disk, mark, head, index) && disk.rename(mark, memo)) return;
  if (!Room::Reservation(context.room).would_fit(head, {.disk_bytes = size_of_description(head, index)}, false)) return;
  std::ignore = disk::replace_file(
      disk, memo, [&](disk::File& file) { return write_description(file, head, index); }, disk::Access::create_private);
}

Description read_description(disk::FileSystem& disk, const std::string& path) {
  Description description;
  const auto file = disk.open(path, disk::Access::read);
  if (!file) return description;
  std::ignore = framing().scan(**file, records::Unreadable::skip, [&](std::uint64_t offset, ByteView body) {
    if (offset == 0) description.head = to_bytes(body);
    if (offset != 0) description.pages[BlobRef::of(body)] = std::make_shared<const Bytes>(to_bytes(body));
  });
  return description;
}

// The mark has it until the version is complete.
Description read_description(disk::FileSystem& disk, const std::string& out, const Home& home) {
  Description description = read_description(disk, home.memo(kDescriptionMemoSuffix));
  for (const MarkedTree& tree : list_marks(disk, out, disk::name_of(home.top))) {
    if (description.head.empty() && is_mark_of(tree, home)) description = read_description(disk, tree.mark);
  }
  return description;
}

Result<bundle::Index> read_described_index(disk::FileSystem& disk, const Home& home, const bundle::SignedHead& head) {
  return bundle::load_index(*head, read_description(disk, home.out(), home).pages);
}

std::vector<MarkedTree> list_never_installed(const Context& context, const std::string& bundle_name) {
  std::vector<MarkedTree> trees;
  for (MarkedTree& tree : list_marks(context.disk, context.config.out, bundle_name)) {
    // An earlier release has then exchanged it with OUT/NAME, or was about to.
    const bool switching = exists(context.disk, tree.top + ".switching").value_or(true);
    if (!switching && context.disk.stat(tree.top)) trees.push_back(std::move(tree));
  }
  return trees;
}

Status remove_idle_marks(const Context& context, const std::string& bundle_name) {
  for (const MarkedTree& tree : list_marks(context.disk, context.config.out, bundle_name))
    KESTREL_TRY(remove_if_idle(context.disk, tree));
  return {};
}

Status remove_idle_marks_beside(const Context& context, const bundle::SignedHead& target) {
  const std::vector<Home> homes = KESTREL_TRY(records::list_homes(context.disk, context.config.out, target->name));
  for (const MarkedTree& tree : list_marks(context.disk, context.config.out, target->name)) {
    if (tree.mark != mark_of(context, target) && std::ranges::none_of(homes, std::bind_front(is_mark_of, tree)))
      KESTREL_TRY(remove_if_idle(context.disk, tree));
  }
  return {};
}

}  // namespace kestrel::store
