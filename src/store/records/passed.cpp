#include "store/records/passed.hpp"

#include "store/records/stuck_list.hpp"
#include "store/records/trust_files.hpp"
#include "store/records/versions.hpp"

namespace kestrel::records {
namespace {

constexpr std::size_t kCopies = 2;
constexpr std::array kLists{&Passed::heads, &Passed::missed, &Passed::unwanted};  // an empty entry begins the next

std::string path_in(const std::string& state) { return disk::join(state, "passed"); }

void drop_untrusted(disk::FileSystem& disk, const std::string& state, const crypto::PublicKey& publisher,
                    std::vector<bundle::SignedHead>& heads) {
  if (heads.empty()) return;
  const trust::SharedRecords trust = read_trust(disk, state, trust::Records::none(publisher));
  for (bundle::SignedHead& head : heads) head.weigh(*trust);
  std::erase_if(heads, std::not_fn(&bundle::SignedHead::is_trusted));
}

Passed read_file(disk::FileSystem& disk, const std::string& state) {
  const Result<Bytes> body = Records(Records::Kind::passed).read_last(disk, path_in(state), Unreadable::skip);
  return body ? Passed::parse(*body) : Passed{};
}

}  // namespace

Bytes Passed::unsaved_choice(disk::FileSystem& disk, const std::string& state) const {
  const Passed saved = read_file(disk, state);
  return saved.machine == machine && saved.only == only ? Bytes{} : Passed{publisher, machine, only}.encode();
}

Passed Passed::read(disk::FileSystem& disk, const std::string& state,
                    const std::optional<crypto::PublicKey>& publisher) {
  const Bytes choice = StuckList::read(disk, state).choice;  // first, since it ends only once the record has it
  Passed passed = read_saved(disk, state, publisher);
  if (const Passed later = parse(choice); !choice.empty()) {
    passed.machine = later.machine;
    passed.only = later.only;
  }
  return passed;
}

Passed Passed::read_saved(disk::FileSystem& disk, const std::string& state,
                          const std::optional<crypto::PublicKey>& publisher) {
  Passed passed = read_file(disk, state);
  const bool is_foreign = publisher && std::exchange(passed.publisher, *publisher) != *publisher;
  for (const auto list : kLists) {
    if (is_foreign) (passed.*list).clear();
    drop_untrusted(disk, state, passed.publisher, passed.*list);
  }
  return passed;
}

std::vector<bundle::SignedHead> Passed::all() const {
  std::vector<bundle::SignedHead> found;
  for (const auto list : kLists) std::ranges::copy(this->*list, std::back_inserter(found));
  std::ranges::stable_sort(found, {}, [](const bundle::SignedHead& it) { return it->name; });
  return found;
}

Passed Passed::parse(ByteView body) {
  Reader in(body);
  Passed passed{in.array<sizeof(crypto::PublicKey)>(), std::string(as_text(in.sized()))};
  Reader patterns(in.sized(bundle::kPatternsBytesMax));
  passed.only = bundle::read_words(patterns);
  for (const auto list : kLists) {
    while (in.left() > 0) {
      const ByteView entry = in.sized();
      if (entry.empty()) break;
      if (auto head = bundle::SignedHead::parse_any_signer(entry, passed.publisher))
        (passed.*list).push_back(std::move(*head));
    }
  }
  return in.ok() && patterns.ok() ? passed : Passed{};
}

Bytes Passed::encode() const {
  Bytes body;
  Writer out(body);
  out.raw(publisher);
  out.sized(as_bytes(machine));
  out.sized(bundle::encode_words(only));
  for (const auto list : kLists) {
    for (const bundle::SignedHead& head : this->*list) out.sized(head.bytes());
    if (!missed.empty() || !unwanted.empty()) out.sized(ByteView{});
  }
  return body;
}

Status Passed::save(disk::FileSystem& disk, const std::string& state) const {
  if (machine.empty() && only.empty() && all().empty()) {
    KESTREL_TRY(disk::remove_tree(disk, path_in(state)));
    return disk.sync_folder(state);
  }
  Bytes file;
  Records(Records::Kind::passed).append(file, encode(), kCopies);
  return disk::replace_file(disk, path_in(state), file, disk::Access::create_private);
}

std::vector<bundle::SignedHead> read_unrecorded_heads(disk::FileSystem& disk, const std::string& state,
                                                      const crypto::PublicKey& publisher) {
  std::vector<bundle::SignedHead> heads;
  if (const StuckList::Content stuck = StuckList::read(disk, state); stuck.publisher == publisher)
    std::ranges::transform(stuck.entries, std::back_inserter(heads), &StuckList::Entry::head);
  drop_untrusted(disk, state, publisher, heads);
  std::ranges::copy(Passed::read(disk, state, publisher).all(), std::back_inserter(heads));
  return heads;
}

std::vector<bundle::SignedHead> read_known_heads(disk::FileSystem& disk, const std::string& state,
                                                 const crypto::PublicKey& publisher) {
  // In this order, since a version leaves the list only once it has a ledger.
  std::vector<bundle::SignedHead> heads = read_unrecorded_heads(disk, state, publisher);
  const Versions versions = read_versions(disk, state, publisher, IfDenied::leave_out).value_or(Versions{});
  std::ranges::transform(versions.ledgers, std::back_inserter(heads), &Ledger::head);
  return heads;
}

bundle::StandingHeads read_standing_heads(disk::FileSystem& disk, const std::string& state,
                                          const crypto::PublicKey& publisher) {
  bundle::StandingHeads standing;
  for (const bundle::SignedHead& head : read_known_heads(disk, state, publisher)) standing.add(head);
  return standing;
}

}  // namespace kestrel::records
