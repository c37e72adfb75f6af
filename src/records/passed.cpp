#include "records/passed.hpp"

#include "records/versions.hpp"

namespace kestrel::records {
namespace {

constexpr std::size_t kCopies = 2;

std::string path_in(const std::string& state) { return disk::join(state, "passed"); }

}  // namespace

Passed Passed::read(disk::FileSystem& disk, const std::string& state,
                    const std::optional<crypto::PublicKey>& publisher) {
  const Result<Bytes> body = Records(Records::Kind::passed).read_last(disk, path_in(state), Unreadable::skip);
  Passed passed = body ? parse(*body) : Passed{};
  if (publisher && std::exchange(passed.publisher, *publisher) != *publisher) passed.heads.clear();
  return passed;
}

Passed Passed::parse(ByteView body) {
  Reader in(body);
  Passed passed{in.array<sizeof(crypto::PublicKey)>(), std::string(as_text(in.sized()))};
  Reader patterns(in.sized(bundle::kPatternsBytesMax));
  passed.only = bundle::read_words(patterns);
  while (in.left() > 0) {
    if (auto head = bundle::SignedHead::parse_any_signer(in.sized(), passed.publisher))
      passed.heads.push_back(std::move(*head));
  }
  return in.ok() && patterns.ok() ? passed : Passed{};
}

Bytes Passed::encode() const {
  Bytes body;
  Writer out(body);
  out.raw(publisher);
  out.sized(as_bytes(machine));
  out.sized(bundle::encode_words(only));
  for (const bundle::SignedHead& head : heads) out.sized(head.bytes());
  return body;
}

Status Passed::save(disk::FileSystem& disk, const std::string& state) const {
  if (only.empty() && heads.empty()) {
    KESTREL_TRY(disk::remove_tree(disk, path_in(state)));
    return disk.sync_folder(state);
  }
  Bytes file;
  Records(Records::Kind::passed).append(file, encode(), kCopies);
  return disk::replace_file(disk, path_in(state), file, disk::Access::create_private);
}

bundle::StandingHeads read_standing_heads(disk::FileSystem& disk, const std::string& state,
                                          const crypto::PublicKey& publisher) {
  bundle::StandingHeads standing;
  for (const Ledger& ledger : read_versions(disk, state, publisher).value_or(Versions{}).ledgers)
    standing.add(ledger.head);
  for (const bundle::SignedHead& head : Passed::read(disk, state, publisher).heads) standing.add(head);
  return standing;
}

}  // namespace kestrel::records
