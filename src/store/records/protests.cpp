#include "store/records/protests.hpp"

#include "core/disk/files.hpp"
#include "store/records/passed.hpp"

namespace kestrel::records {
namespace {

constexpr std::string_view kFirstLine = "kestrel protests 1\n";
constexpr std::uint64_t kFileBytesMax = 4 << 20;

std::string path_in(const std::string& state) { return disk::join(publications_folder(state), "protests"); }

bool has_lost_to(const Protest& protest, const bundle::SignedHead& head, std::span<const bundle::Repeat> repeats) {
  return head->basis.replacements <= protest.replacements && protest.loser.ignored_for(head) &&
         !bundle::is_protest_answered(protest.loser.id, head, repeats);
}

}  // namespace

Protest Protest::of(const crypto::PublicKey& publisher, const bundle::Rivalry& rivalry) {
  return {Publication::of(publisher, rivalry.loser), rivalry.winner->basis.replacements};
}

bool Protest::prevents_go(std::span<const bundle::SignedHead> standing, std::span<const bundle::Repeat> repeats) const {
  for (const bundle::SignedHead& head : standing) {
    if (has_lost_to(*this, head, repeats)) return true;
    if (loser.is_covered_by(*head)) break;
  }
  return false;
}

// A peer that is starting may not have read its newest head yet.
bool Protest::is_settled(std::span<const bundle::SignedHead> standing, std::span<const bundle::Repeat> repeats) const {
  return !prevents_go(standing, repeats) && std::ranges::any_of(standing, [&](const bundle::SignedHead& head) {
    const bool is_later = loser.is_reached_by(*head) || head->basis.replacements > replacements;
    return is_later && head.id() != loser.id && loser.is_covered_by(*head);
  });
}

std::string Protest::complaint() const {
  return fmt::format(
      "the fleet ignored {}{} v{}, for a version whose publisher did not know of it. Publish or withdraw again, "
      "beside a running peer",
      loser.kind == Publication::Kind::withdrawal ? "the withdrawal " : "", loser.bundle, loser.number);
}

void add_protest(std::vector<Protest>& protests, Protest protest) {
  if (std::ranges::none_of(protests, [&](const Protest& it) { return it.loser.id == protest.loser.id; }))
    protests.push_back(std::move(protest));
}

std::vector<Protest> read_protests(disk::FileSystem& disk, const std::string& state) {
  const Bytes record = disk::read_file(disk, path_in(state), kFileBytesMax).value_or(Bytes{});
  Reader in(record);
  std::vector<Protest> protests;
  if (as_text(in.raw(kFirstLine.size())) != kFirstLine) return protests;
  while (const std::optional<Publication> loser = Publication::parse(in.sized()))
    protests.push_back({*loser, in.varint32(), in.u8() == 1});
  return protests;
}

std::vector<Protest> read_lost_withdrawals(disk::FileSystem& disk, const std::string& state,
                                           const bundle::SignedHead& head) {
  std::vector<Protest> protests = read_protests(disk, state);
  std::erase_if(protests, [&](const Protest& it) {
    return it.loser.bundle != head->name || it.loser.kind != Publication::Kind::withdrawal ||
           it.loser.last_withdrawal == 0 || !has_lost_to(it, head, read_heard(disk, state, head->name).of(head->name));
  });
  return protests;
}

Status save_protests(disk::FileSystem& disk, const std::string& state, std::span<const Protest> protests) {
  Bytes record = to_bytes(as_bytes(kFirstLine));
  Writer out(record);
  for (const Protest& protest : protests) {
    out.sized(encode(protest.loser));
    out.varint(protest.replacements);
    out.u8(protest.is_own ? 1 : 0);
  }
  KESTREL_TRY(disk::make_private_folder(disk, publications_folder(state)));
  return disk::replace_file(disk, path_in(state), record);
}

Status note_protests(disk::FileSystem& disk, const std::string& state, const crypto::PublicKey& publisher,
                     std::span<const bundle::SignedHead> heads) {
  bundle::StandingHeads standing = read_standing_heads(disk, state, publisher);
  std::vector<Protest> protests = read_protests(disk, state);
  const std::vector<Protest> before = protests;
  std::vector newest_first(heads.begin(), heads.end());
  std::ranges::stable_sort(newest_first, &bundle::SignedHead::supersedes);
  for (const bundle::SignedHead& head : newest_first) {
    for (const bundle::Rivalry& rivalry : bundle::rivalries(head, standing.of(head->name))) {
      const Protest protest = Protest::of(publisher, rivalry);
      if (protest.prevents_go({&rivalry.winner, 1}, {})) add_protest(protests, protest);
    }
    standing.add(head);
  }
  // These hold versions up, and the machine may never run a peer.
  std::erase_if(protests, [&](const Protest& it) {
    return it.loser.kind == Publication::Kind::withdrawal && it.is_settled(standing.of(it.loser.bundle), {});
  });
  return protests == before ? Status{} : save_protests(disk, state, protests);
}

}  // namespace kestrel::records
