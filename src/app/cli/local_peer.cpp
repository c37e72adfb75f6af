#include "app/cli/local_peer.hpp"

#include "app/host/clock.hpp"
#include "app/host/control_socket.hpp"
#include "app/host/lock_holder.hpp"
#include "app/host/posix_file_system.hpp"
#include "app/host/waiter.hpp"
#include "bundle/names.hpp"
#include "store/records/ledger.hpp"
#include "store/records/paths.hpp"
#include "store/records/state_folder.hpp"

namespace kestrel::cli {
namespace {

namespace control = host::control;

constexpr Duration kAnswerPatience = 5s;  // for what the peer has in its memory
constexpr Duration kDiskPatience = 1min;  // for one batch of files
constexpr Duration kConfirmPatience = 5s, kConfirmEvery = 10ms;
constexpr std::size_t kItemsPerBatch = 1000;
static_assert(kItemsPerBatch * (bundle::kPathBytesMax + 32) < control::kRequestBytesMax);

bool soon(const std::function<bool()>& done) {
  host::Waiter waiter;
  for (const Time deadline = host::now() + kConfirmPatience; !done(); waiter.wait(host::now() + kConfirmEvery)) {
    if (host::now() >= deadline) return false;
  }
  return true;
}

}  // namespace

std::optional<control::Footing> ask_footing(const std::string& state, const control::AskFooting& question) {
  const Result<control::Answer> answer = control::ask(state, question, kAnswerPatience);
  const auto* footing = answer ? std::get_if<control::Footing>(&*answer) : nullptr;
  return footing != nullptr ? std::optional(*footing) : std::nullopt;
}

std::vector<bundle::SignedHead> heads_in(const control::Footing& footing, const crypto::PublicKey& publisher) {
  std::vector<bundle::SignedHead> heads;
  for (const control::Footing::Head& it : footing.heads) {
    if (auto head = bundle::SignedHead::parse_any_signer(it.bytes, publisher)) heads.push_back(std::move(*head));
  }
  return heads;
}

LocalPeer::LocalPeer(std::string state, const crypto::PublicKey& publisher, const std::string& name)
    : state_(std::move(state)), name_(name), publisher_(publisher) {
  status(name);
}

std::optional<control::PeerStatus> LocalPeer::status(const std::string& name) {
  if (!answers_) return std::nullopt;
  Result<control::Answer> answer = control::ask(state_, control::AskStatus{name}, kAnswerPatience);
  answers_ = answer && std::holds_alternative<control::PeerStatus>(*answer);
  if (!answers_) return std::nullopt;
  return std::get<control::PeerStatus>(std::move(*answer));
}

std::optional<control::Footing> LocalPeer::footing() const {
  return answers_ ? ask_footing(state_, {name_}) : std::nullopt;
}

std::vector<bundle::SignedHead> LocalPeer::heads(const std::string& name) {
  std::vector<bundle::SignedHead> heads = heads_in(footing().value_or(control::Footing{}), publisher_);
  for (const auto& version : status(name).value_or(control::PeerStatus{}).versions) {
    if (auto head = bundle::SignedHead::parse_any_signer(version.head, publisher_)) heads.push_back(std::move(*head));
  }
  return heads;
}

std::vector<bundle::Repeat> LocalPeer::exchange(const std::string& name, std::span<const bundle::Repeat> own) {
  if (!answers_) return {};
  const auto answer = control::ask(state_, control::ExchangeRepeats{name, {own.begin(), own.end()}}, kAnswerPatience);
  const auto* known = answer ? std::get_if<control::KnownRepeats>(&*answer) : nullptr;
  return known != nullptr ? known->repeats : std::vector<bundle::Repeat>{};
}

// A peer that has just started needs a moment to meet the fleet.
bool LocalPeer::is_in_touch() {
  return answers_ && soon([&] { return control::ask(state_, control::CheckInTouch{}, kAnswerPatience).has_value(); });
}

// It counts once the peer's own record says so.
Status LocalPeer::serve_from(const bundle::SignedHead& head, const std::string& top) {
  if (answers_) KESTREL_TRY(control::ask(state_, control::ServeFrom{to_bytes(head.bytes()), top}, kAnswerPatience));
  host::PosixFileSystem disk;
  const auto recorded = [&] {
    const auto ledger = records::read_ledger(disk, state_, to_hex(head.id()));
    return ledger && (ledger->place == records::Place::published ? ledger->path : ledger->origin) == top;
  };
  if (answers_ && soon(recorded)) return {};
  return failure(Error::Kind::busy, "the peer has not taken up {}", bundle::shown(top));
}

// No earlier release has the mark, or answers that request.
Status LocalPeer::check_is_current() {
  host::PosixFileSystem disk;
  if (answers_ && control::ask(state_, control::AskFooting{name_}, kAnswerPatience)) return {};
  if (soon([&] { return host::has_current_mark(state_) || !records::peer_is_running(disk, state_); })) return {};
  return failure(Error::Kind::busy,
                 "the peer on this machine seems to be of an earlier release, which cannot read what this one records. "
                 "Restart the peer, and then run this command again. If that does not help, give this command the same "
                 "--state path as the peer");
}

// One that is starting or stopping has no socket for a moment.
Status LocalPeer::check_answers_or_sees_the_same(const std::string& top) {
  host::PosixFileSystem disk;
  const auto settled = [&] {
    if (answers_ || host::lock_holder_sees_the_same(records::paths::running(state_))) return true;
    answers_ = control::ask(state_, control::CheckReadable{top}, kAnswerPatience).has_value();
    return answers_ || !records::peer_is_running(disk, state_);
  };
  if (soon(settled)) return {};
  return failure(Error::Kind::busy,
                 "the peer on this machine does not answer, and may not be able to read {}. Resume it "
                 "if it is frozen, make room if its disk is full, or stop it. Then publish again",
                 bundle::shown(top));
}

Status LocalPeer::check_can_read(const publish::Input& input) {
  KESTREL_TRY(check_answers_or_sees_the_same(input.top));
  const std::vector<disk::Stat>& stats = input.scan.stats;
  for (std::uint32_t next = 0; answers_ && next < stats.size();) {
    control::CheckReadable batch{input.top};
    for (; next < stats.size() && batch.items.size() < kItemsPerBatch; ++next) {
      batch.items.push_back({input.scan.tree.path(next), stats[next].kind, stats[next].size});
    }
    const auto reply = control::converse(state_, batch, kDiskPatience);
    // A peer that has gone has said nothing about the files. One that is silent for so long hangs on them.
    if (!reply && reply.error().kind != Error::Kind::busy) {
      answers_ = false;
      return check_can_read(input);
    }
    if (reply && *reply) continue;
    return failure(Error::Kind::bad_input,
                   "the peer on this machine cannot read {}, so it could not serve it ({}). Put the files where the "
                   "peer's user can read them. The service cannot see /tmp or /var/tmp, so use a folder such as /srv",
                   bundle::shown(input.top), (reply ? reply->error() : reply.error()).message);
  }
  return {};
}

LocalPeer::Confirmation LocalPeer::confirm(const bundle::SignedHead& head) {
  Confirmation found;
  soon([&] {
    const std::optional<control::PeerStatus> peer = status(head->name);
    if (!peer) return true;
    found.alone = peer->neighbours == 0;
    for (const control::PeerStatus::Version& version : peer->versions) {
      const auto known = bundle::SignedHead::parse_any_signer(version.head, publisher_);
      if (known && known->supersedes(head)) found.winner = *known;
      // It offers what it has on record while it checks the files once more or waits to install them, since every read
      // is checked too.
      const bool offered = (version.phase == census::Phase::checking || version.phase == census::Phase::in_use) &&
                           version.decoded_bytes == head->total_bytes;
      found.serving |= known && known->id() == head.id() && (offered || version.phase == census::Phase::complete);
    }
    return found.serving || found.winner;
  });
  return found;
}

}  // namespace kestrel::cli
