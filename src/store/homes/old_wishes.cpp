#include "store/homes/old_wishes.hpp"

#include "store/records/paths.hpp"
#include "store/records/records.hpp"

namespace kestrel::store {
namespace {

constexpr std::uint32_t kMask = 0500;  // among a wish's closed bits

// The copy beside the tree counts first.
std::array<std::string, 2> copies(const Config& config, const std::string& bundle_name) {
  const std::string relative = fmt::format("access/{}.record", bundle_name);
  return {disk::join(paths::workshop(config.out), relative), disk::join(config.state, relative)};
}

std::string unsaved_mark(const Config& config, const std::string& bundle_name) {
  return disk::join(config.state, "unsaved-access@" + bundle_name);
}

}  // namespace

void OldWishes::parse(ByteView body) {
  Reader in(body);
  const std::uint64_t kind = in.varint();
  if (kind == 0) {
    const std::string relative(as_text(in.sized()));
    Wish wish{in.varint32(), in.varint32(), disk::read_rules(in)};
    std::ranges::copy(disk::read_rules(in), std::back_inserter(wish.rules));
    if (in.left() > 0) wish.inherits = disk::read_rules(in);
    if (in.done()) wishes_[relative] = std::move(wish);
  } else if (kind == 1) {
    is_private_ = in.varint() != 0;
    const std::uint32_t peers = in.varint32(), passed_on = in.varint32();
    disk::Heritage heritage{is_private_ || passed_on == 0 ? peers : passed_on - 1, false, in.varint32(),
                            disk::read_rules(in)};
    in.varint();
    if (in.done()) heritage_ = std::move(heritage);
  }
}

std::vector<disk::Readers> OldWishes::readers() const {
  std::vector<disk::Readers> all;
  for (const auto& [relative, wish] : wishes_) {
    if (wish == Wish{} || !heritage_) continue;
    disk::Heritage wished = *heritage_;
    if (wish.group != 0) wished.group = wish.group - 1;
    wished.closed |= wish.closed | (wish.closed & kMask) >> 3 | (is_private_ ? disk::Permit::kOthers : 0);
    disk::Readers readers = disk::Readers::of(disk::Permit::given({wished.group, false, wished.closed}, {}), true);
    const auto add = [&](const disk::AccessRule& rule, bool may_grant) {
      auto& rules = rule.kind == disk::AccessRule::Kind::user ? readers.users : readers.groups;
      if (const bool reads = (rule.bits & 04) != 0; !reads || may_grant)
        rules[rule.id] = reads && (wish.closed & kMask) == 0;
    };
    for (const disk::AccessRule& rule : wished.rules)
      add(rule, !is_private_ && (!wish.inherits || std::ranges::count(*wish.inherits, rule) > 0));
    for (const disk::AccessRule& rule : wish.rules) add(rule, true);
    if (std::ranges::count(all, readers) == 0) all.push_back(std::move(readers));
  }
  return all;
}

Result<std::vector<disk::Readers>> read_old_wishes(const Context& context, const std::string& bundle_name) {
  bool is_lost = KESTREL_TRY(exists(context.disk, unsaved_mark(context.config, bundle_name)));
  if (is_lost) return std::vector<disk::Readers>(1);
  for (const std::string& path : copies(context.config, bundle_name)) {
    if (!KESTREL_TRY(exists(context.disk, path))) continue;
    const auto file = KESTREL_TRY(context.disk.open(path, disk::Access::read));
    OldWishes wishes;
    const auto visit = [&](std::uint64_t /*offset*/, ByteView body) { wishes.parse(body); };
    const bool sound =
        KESTREL_TRY(records::Records(records::Records::Kind::access).scan(*file, records::Unreadable::skip, visit));
    if (sound && wishes.is_whole()) return wishes.readers();
    is_lost = true;
  }
  return std::vector<disk::Readers>(is_lost ? 1 : 0);
}

// The copy that counts first goes last.
Status remove_old_wishes(const Context& context, const std::string& bundle_name) {
  const auto [first, spare] = copies(context.config, bundle_name);
  for (const std::string& path : {spare, first, unsaved_mark(context.config, bundle_name)}) {
    if (!KESTREL_TRY(exists(context.disk, path))) continue;
    std::ignore = context.disk.remove(path + ".new");
    KESTREL_TRY(context.disk.remove(path));
    const std::string folder = disk::parent_of(path);
    KESTREL_TRY(context.disk.sync_folder(folder));
    if (folder != context.config.state) std::ignore = context.disk.remove(folder);  // once it is empty
  }
  return {};
}

}  // namespace kestrel::store
