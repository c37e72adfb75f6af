#include "store/shown_head.hpp"

#include "bundle/fate.hpp"
#include "store/records/passed.hpp"
#include "store/records/trust_files.hpp"
#include "store/records/versions.hpp"
#include "store/shared/staging_mark.hpp"

namespace kestrel::store {
namespace {

using records::paths::kHeadMemoSuffix;

// Empty if there is none.
Result<Bytes> read_memo(disk::FileSystem& disk, const Home& home) {
  Result<Bytes> memo = disk::read_file(disk, home.memo(kHeadMemoSuffix), bundle::kHeadBytesMax);
  return memo || memo.error().kind == Error::Kind::io ? memo : Bytes{};
}

}  // namespace

void note_shown_head(const Context& context, const Ledger& installed) {
  if (!installed.in_out() || installed.home.empty()) return;
  const Home home = installed.home_named(installed.home);
  if (std::ranges::equal(read_memo(context.disk, home).value_or(Bytes{}), installed.head.bytes())) return;
  std::ignore = disk::replace_file(context.disk, home.memo(kHeadMemoSuffix), installed.head.bytes(),
                                   disk::Access::create_private);
}

Result<std::optional<bundle::SignedHead>> read_shown_head(disk::FileSystem& disk, const Config& config,
                                                          const std::string& name) {
  const std::string path = disk::join(config.out, name);
  const auto parse = [&](const std::optional<Home>& home, ByteView bytes) {
    auto head = bundle::SignedHead::parse_any_signer(bytes, config.publisher);
    const bool fits = head && home && home->is_of(head->id()) && (*head)->name == name;
    return fits ? std::optional(std::move(*head)) : std::nullopt;
  };
  if (const auto linked = KESTREL_TRY(records::linked_home(disk, path, name))) {
    auto head = parse(linked, KESTREL_TRY(read_memo(disk, *linked)));
    return head ? head : parse(linked, read_description(disk, config.out, *linked).head);
  }
  const records::Origin origin = records::read_origin(disk, path);
  if (KESTREL_TRY(exists(disk, path))) return parse(origin.home, origin.head);

  std::optional<bundle::SignedHead> last;
  for (const Home& home : KESTREL_TRY(records::list_homes(disk, config.out, name))) {
    const Bytes memo = KESTREL_TRY(read_memo(disk, home));
    for (const Bytes& noted : {memo, origin.head}) {
      if (auto head = parse(home, noted); head && disk.stat(home.top)) last = std::move(head);
    }
  }
  return last;
}

Result<std::vector<bundle::SignedHead>> read_shown_heads(disk::FileSystem& disk, const Config& config) {
  std::vector<bundle::SignedHead> heads;
  const std::string doors = disk::join(config.out, paths::kVersionsFolder);
  if (!KESTREL_TRY(exists(disk, doors))) return heads;
  for (const disk::Entry& door : KESTREL_TRY(disk.list(doors))) {
    std::optional<bundle::SignedHead> head = read_shown_head(disk, config, door.name).value_or(std::nullopt);
    if (head) heads.push_back(std::move(*head));
  }
  return heads;
}

bool counts_here(disk::FileSystem& disk, const Config& config, bundle::SignedHead head) {
  const trust::SharedRecords trust = records::read_trust(disk, config.state, trust::Records::none(config.publisher));
  const auto versions = records::read_versions_named(disk, config.state, head->name, config.publisher);
  if (!versions || head.validity(*trust) != trust::Validity::valid) return false;
  const bundle::SignedHead* held = records::newest_whole(versions->ledgers, head->name);
  head.weigh(*trust, held != nullptr && held->id() == head.id());
  std::vector<bundle::SignedHead> known = records::read_unrecorded_heads(disk, config.state, config.publisher);
  std::ranges::transform(versions->ledgers, std::back_inserter(known), &Ledger::head);
  const bundle::Choice choice(config.machine, records::read_own_id(disk, config.state).value_or(crypto::PublicKey{}),
                              {});
  const bundle::Fate fate = bundle::Outlook{known, choice, held}.fate_of(head);
  if (fate == bundle::Fate::untrusted || fate == bundle::Fate::withdrawn) return false;
  if (held != nullptr && !head.supersedes(*held)) return held->id() == head.id();
  return fate != bundle::Fate::for_others;
}

}  // namespace kestrel::store
