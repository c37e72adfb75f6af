#include "store/shown_head.hpp"

namespace kestrel::store {
namespace {

constexpr std::string_view kHeadMemoSuffix = ".head";

Bytes read_memo(const Context& context, const Home& home) {
  return disk::read_file(context.disk, home.memo(kHeadMemoSuffix), bundle::kHeadBytesMax).value_or(Bytes{});
}

}  // namespace

void note_shown_head(const Context& context, const Ledger& installed) {
  if (!installed.in_out() || installed.home.empty() || installed.head->number <= 1) return;
  const Home home = installed.home_named(installed.home);
  if (std::ranges::equal(read_memo(context, home), installed.head.bytes())) return;
  std::ignore = disk::replace_file(context.disk, home.memo(kHeadMemoSuffix), installed.head.bytes(),
                                   disk::Access::create_private);
}

std::optional<bundle::SignedHead> read_shown_head(const Context& context, const bundle::SignedHead& any) {
  disk::FileSystem& disk = context.disk;
  const std::string path = paths::installed(context.config.out, any);
  const auto parse = [&](const std::optional<Home>& home, ByteView bytes) {
    auto head = bundle::SignedHead::parse_any_signer(bytes, context.config.publisher);
    const bool fits = head && home && home->is_of(head->id()) && (*head)->name == any->name;
    return fits ? std::optional(std::move(*head)) : std::nullopt;
  };
  if (const auto linked = records::linked_home(disk, path, any->name).value_or(std::nullopt))
    return parse(linked, read_memo(context, *linked));
  const records::Origin origin = records::read_origin(disk, path);
  if (disk.stat(path)) return parse(origin.home, origin.head);

  std::optional<bundle::SignedHead> last;
  for (const Home& home : records::list_homes(disk, context.config.out, any->name).value_or(std::vector<Home>{})) {
    for (const Bytes& noted : {read_memo(context, home), origin.head}) {
      if (auto head = parse(home, noted); head && disk.stat(home.top)) last = std::move(head);
    }
  }
  return last;
}

}  // namespace kestrel::store
