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
  const auto home =
      records::linked_home(context.disk, paths::installed(context.config.out, any), any->name).value_or(std::nullopt);
  if (!home) return std::nullopt;
  auto head = bundle::SignedHead::parse_any_signer(read_memo(context, *home), context.config.publisher);
  return head && home->is_of(head->id()) && (*head)->name == any->name ? std::optional(std::move(*head)) : std::nullopt;
}

}  // namespace kestrel::store
