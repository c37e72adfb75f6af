#include "app/cli/peer_word.hpp"

#include <thread>

#include "app/host/clock.hpp"
#include "app/host/control_socket.hpp"
#include "app/host/posix_file_system.hpp"
#include "app/host/spare_note.hpp"
#include "app/host/system.hpp"
#include "store/records/paths.hpp"
#include "store/records/stuck_list.hpp"

namespace kestrel::cli {
namespace {

constexpr Duration kPatience = 2s;

// In any other phase the peer can write its records, which say more.
std::string fault_in(census::Phase phase) {
  if (phase == census::Phase::disk_full) return "the peer's disk is full. Its log says more";
  if (phase == census::Phase::disk_error) return "the peer cannot use its disk. Its log says why";
  if (phase == census::Phase::blocked) return "something is in the way of installing it. The peer's log says what";
  return phase == census::Phase::modified ? "a program has changed its files. The peer's log names them" : "";
}

bool is_recorded(disk::FileSystem& disk, const std::string& state, const records::PeerWord& word) {
  const bundle::VersionId id = crypto::sha256(word.head);
  const auto ledger = disk.stat(records::paths::ledger(records::paths::version(state, id)));
  return ledger || ledger.error().kind != Error::Kind::not_found ||
         std::ranges::any_of(records::StuckList::read(disk, state).entries,
                             [&](const auto& it) { return it.head.id() == id; });
}

// What a command has shown must outlast a kill of the peer. If the disk takes nothing, the command keeps that head
// elsewhere, and later ones add it to the peer's words until it is on record.
void make_lasting(const std::string& state, std::vector<records::PeerWord>& words) {
  constexpr Duration kLookEvery = 10ms;
  host::PosixFileSystem disk;
  const std::string lock = records::paths::lock(disk.resolve(state).value_or(state));
  const Result<disk::Stat> peers = disk.stat(lock);
  if (!peers) return;
  const host::SpareNote note(fmt::format("{} {}", lock, host::birth_ns(lock).value_or(0)), peers->owner);
  const std::vector<Bytes> noted = note.read();
  std::vector<records::PeerWord> earlier;
  for (const Bytes& copy : noted) {
    for (Reader in(copy); in.left() > 0;) earlier.push_back({to_bytes(in.sized())});
  }
  std::erase_if(earlier, [&](const records::PeerWord& word) { return is_recorded(disk, state, word); });
  if (earlier.empty() && !noted.empty()) note.remove();

  const Time until = host::now() + kPatience;
  for (const records::PeerWord& word : words) {
    if (std::erase_if(earlier, [&](const auto& it) { return it.head == word.head; }) > 0 || word.complete) continue;
    while (host::now() < until && !is_recorded(disk, state, word)) std::this_thread::sleep_for(kLookEvery);
    if (is_recorded(disk, state, word)) continue;
    Bytes entry;
    Writer(entry).sized(word.head);
    note.append(entry);
  }
  words.insert(words.end(), earlier.begin(), earlier.end());
}

}  // namespace

std::vector<records::PeerWord> ask_peer(const std::string& state) {
  const auto answer = host::control::ask(state, host::control::AskStatus{}, kPatience);
  std::vector<records::PeerWord> words;
  if (const auto* status = answer ? std::get_if<host::control::PeerStatus>(&*answer) : nullptr) {
    for (const auto& version : status->versions)
      words.push_back({version.head, version.phase == census::Phase::complete, fault_in(version.phase)});
  }
  make_lasting(state, words);
  return words;
}

void tell_peer_of_flaws(const std::string& state, const bundle::VersionId& version,
                        std::vector<std::uint32_t> segments) {
  constexpr std::size_t kVarintBytesMax = 5, kHeaderBytesMax = 64;
  segments.resize(std::min(segments.size(), (host::control::kRequestBytesMax - kHeaderBytesMax) / kVarintBytesMax));
  std::ignore = host::control::ask(state, host::control::ReadAgain{version, std::move(segments)}, kPatience);
}

}  // namespace kestrel::cli
