#include "store/records/heads_by_key.hpp"

#include "core/disk/files.hpp"
#include "net/trust/records.hpp"
#include "store/records/publications.hpp"

namespace kestrel::records {
namespace {

constexpr std::string_view kFirstLine = "kestrel heads 1\n";
constexpr std::uint64_t kFileBytesMax = 4 << 20;
constexpr std::size_t kHeadsOfOneKeyMax = 32;  // so that a thief cannot fill the file

std::string path_of(const std::string& state, const std::string& name) {
  return disk::join(publications_folder(state), name + ".heads");
}

}  // namespace

std::vector<bundle::SignedHead> read_heads_by_key(disk::FileSystem& disk, const std::string& state,
                                                  const std::string& name, const crypto::PublicKey& fleet) {
  const Bytes record = disk::read_file(disk, path_of(state, name), kFileBytesMax).value_or(Bytes{});
  Reader in(record);
  std::vector<bundle::SignedHead> heads;
  if (as_text(in.raw(kFirstLine.size())) != kFirstLine) return heads;
  while (auto head = bundle::SignedHead::parse_any_signer(in.sized(), fleet)) heads.push_back(std::move(*head));
  return heads;
}

void HeadsByKey::add(const bundle::SignedHead& head) {
  if (!head->patch && head.is_trusted() && heads_[head.signer()].add(head)) unsaved_.insert(head->name);
}

Status HeadsByKey::save(disk::FileSystem& disk, const std::string& state, const trust::Records& trust) {
  while (!unsaved_.empty() && trust.publishers().size() > 1) {
    const std::string name = *unsaved_.begin();
    const std::vector<bundle::SignedHead> saved = read_heads_by_key(disk, state, name, trust.fleet());
    for (const bundle::SignedHead& head : saved) heads_[head.signer()].add(head);
    std::vector<bundle::SignedHead> heads;
    for (const crypto::PublicKey& key : trust.publishers()) {
      const std::span its = heads_[key].of(name);
      std::ranges::copy(its.first(std::min(its.size(), kHeadsOfOneKeyMax)), std::back_inserter(heads));
    }
    if (!std::ranges::equal(heads, saved, {}, &bundle::SignedHead::id, &bundle::SignedHead::id)) {
      Bytes record = to_bytes(as_bytes(kFirstLine));
      for (const bundle::SignedHead& head : heads) Writer(record).sized(head.bytes());
      KESTREL_TRY(disk::make_private_folder(disk, publications_folder(state)));
      KESTREL_TRY(disk::replace_file(disk, path_of(state, name), record));
    }
    unsaved_.erase(name);
  }
  return {};
}

}  // namespace kestrel::records
