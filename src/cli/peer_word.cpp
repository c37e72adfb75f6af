#include "cli/peer_word.hpp"

#include "host/control_socket.hpp"

namespace kestrel::cli {
namespace {

constexpr Duration kPatience = 2s;

// In any other phase the peer can write its records, which say more.
std::string fault_in(node::Phase phase) {
  if (phase == node::Phase::disk_full) return "the peer's disk is full. Its log says more";
  if (phase == node::Phase::disk_error) return "the peer cannot use its disk. Its log says why";
  if (phase == node::Phase::blocked) return "something is in the way of installing it. The peer's log says what";
  return phase == node::Phase::modified ? "a program has changed its files. The peer's log names them" : "";
}

}  // namespace

std::vector<records::PeerWord> ask_peer(const std::string& state) {
  const auto answer = host::control::ask(state, host::control::AskStatus{}, kPatience);
  const auto* status = answer ? std::get_if<host::control::PeerStatus>(&*answer) : nullptr;
  if (status == nullptr) return {};
  std::vector<records::PeerWord> words;
  words.reserve(status->versions.size());
  for (const auto& version : status->versions) {
    words.push_back({version.head, version.phase == node::Phase::complete, fault_in(version.phase)});
  }
  return words;
}

void tell_peer_of_flaws(const std::string& state, const bundle::VersionId& version,
                        std::vector<std::uint32_t> segments) {
  constexpr std::size_t kVarintBytesMax = 5, kHeaderBytesMax = 64;
  segments.resize(std::min(segments.size(), (host::control::kRequestBytesMax - kHeaderBytesMax) / kVarintBytesMax));
  std::ignore = host::control::ask(state, host::control::ReadAgain{version, std::move(segments)}, kPatience);
}

}  // namespace kestrel::cli
