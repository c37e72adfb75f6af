// What a peer says of itself, and what a watcher learns of the fleet.
#pragma once

#include <cmath>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "fleet/census/head_list.hpp"
#include "fleet/census/readings.hpp"
#include "net/trust/entry.hpp"

namespace kestrel::census {

// Why a verified copy does not count for a go. A later release may add values, which do not count either.
enum class Obstacle : std::uint8_t {
  none,
  hook_running,  // or waiting for its first turn
  hook_failed,
  publication_ignored,  // this version has overridden one that was published here, and that the fleet never took
  untrusted,            // its signer's key has been replaced, and the operator did not keep it
  rereading = 255,      // release 0.3.0 called a copy verified while it read that again after a start
};

// The bytes that travel for each byte of a version that is still missing. Compression, local files and patches make it
// less than 1.
constexpr double kSavingStepsPerHalving = 4;
inline double cost_of(std::uint8_t saving) { return std::exp2(-saving / kSavingStepsPerHalving); }

// One version of one bundle on one machine.
struct Holding {
  // Signed by the peer.
  std::string bundle;
  std::uint64_t number = 0;
  std::uint64_t version_id = 0;  // as short_id gives it
  std::uint64_t total_bytes = 0;
  bool verified = false;
  bool withdrawn = false;  // the bundle ends with this version. It is verified once the files are gone
  Obstacle obstacle = Obstacle::none;
  // Rounded and not signed: these change too often to pay for a signature each time.
  std::uint8_t phase = 0;  // a census::Phase; below 15
  double progress = 0;     // from 0 to 1
  double bytes_per_second = 0;
  bool on_cast = false;  // it is receiving as a member of one. The phase then says nothing
  // Signed, since it seldom changes. See cost_of().
  std::uint8_t saving = 0;
  bool limited = false;               // it is for some machines only. Signed
  bool is_rollback = false;           // signed
  std::uint64_t last_withdrawal = 0;  // signed

  static Holding ready_copy(const ListedHead& head) {
    return {.bundle = head.bundle,
            .number = head.number,
            .version_id = short_id(head.id),
            .total_bytes = head.total_bytes,
            .verified = true,
            .withdrawn = head.withdrawn,
            .progress = 1,
            .limited = !head.audience.empty(),
            .is_rollback = head.is_rollback,
            .last_withdrawal = head.last_withdrawal};
  }
  [[nodiscard]] bool ready() const { return verified && obstacle == Obstacle::none; }
  bool operator==(const Holding&) const = default;
};

// What its operator has told a peer.
struct Limits {
  std::uint64_t up = 0, down = 0;  // bytes a second. Zero is no cap
  bool exempt_site = false;
  bool paused = false;

  static std::uint64_t cap_of(double bits_per_second) {
    constexpr double kBitsPerSecondMax = 1e15;
    return static_cast<std::uint64_t>(std::fmin(bits_per_second, kBitsPerSecondMax) / 8);
  }
  bool operator==(const Limits&) const = default;
};

// How bundles pass between a peer and those outside its site.
struct Passage {
  enum class Wait : std::uint8_t { none, hours, allowance };

  bool by_tcp = false, metered = false;
  Wait wait = Wait::none;
  std::uint64_t spent = 0;                        // by its site's metered links, in the last day
  std::optional<std::uint64_t> allowance, hours;  // the second as a trust::Hours

  bool operator==(const Passage&) const = default;
};

// The signed settings that a peer goes by.
struct Applied {
  std::uint64_t mark = 0;               // as verdict::Terms gives it
  bool sets_only = false;               // they give it its patterns
  std::optional<std::string> own_site;  // if they give it another label
};

constexpr std::size_t kDroppedBytesMax = 128;
constexpr const char* kManyDropped = "*";  // in place of names that would take more, in any list of bundles on a card

// Another identity that has had a peer's output folder. Unless it has started again since, it has lost its copy.
struct Forerunner {
  std::uint64_t id = 0;  // as short_id gives it
  std::uint32_t starts = 0;

  bool operator==(const Forerunner&) const = default;
};
constexpr std::size_t kForerunnersMax = 3;

inline std::uint32_t signer_mark(const crypto::PublicKey& key) { return Reader(key).fixed<std::uint32_t>(); }

struct PeerStatus {
  std::string name, site;
  std::vector<Holding> holdings;  // the newest of each name. Earlier versions that are still installed may follow
  std::uint64_t unlisted = 0, unlisted_unready = 0;  // names for which its card had no room
  ListDigest digest;
  bool source = false;  // it published all its heads, or is a first contact with nobody further to ask
  bool cloned = false;  // its key has run in two places at once
  std::optional<link::Release> release;
  Limits limits;
  Passage passage;
  Applied applied;
  std::vector<std::string> only;        // its patterns
  bool selective = false;               // its list has an audience, or a head that is not among its holdings
  std::optional<trust::Ticket> ticket;  // by which it is admitted, unless it is listed
  std::vector<std::string> dropped;    // bundles that it still has, though its patterns leave them out. Or kManyDropped
  std::vector<std::string> leftovers;  // bundles of which it has, or may have, files that it knows to be withdrawn
  // Bundles of which it knows that the fleet ignored a publication. Each has the short id of the newest version for all
  // that it has heard of, or 0.
  std::map<std::string, std::uint64_t> ignored;
  std::vector<Forerunner> forerunners;
  // For each key, as signer_mark gives it, a bit for each head of its list, which is set if that key signed it. One
  // that signed all has no bits.
  std::map<std::uint32_t, Bytes> signers;
  std::set<std::uint32_t> looks_for;  // the watchers for which its pass over its files has yet to end. See looks.hpp
  bool hides_own = false;             // one of the unlisted versions was published here. CardSigner works it out
  bool has_dropped_cards = false;     // of peers that have gone, or may have
  std::uint32_t replacements = 0;     // of keys, that it has heard of. Only with `dropped`
  // Not on the card.
  std::optional<Readings> readings;           // in the pulse
  SharedList list;                            // the one that has this digest, where it is known
  SharedList trusted_list;                    // if that has heads which no new peer would take: the same without them
  SharedList common_list;                     // if it trusts heads that others may doubt: the same without those too
  bool publisher = false;                     // one of those heads was published on this machine
  bool has_colleagues = false;                // another machine has published some version of these bundles
  bool has_lost_head = false;                 // a version that was signed here may be missing from that list
  std::set<std::string> published_elsewhere;  // the names of the heads that were not published here
  // How many other names there are, and of how many of those it knows no other publisher.
  std::uint32_t published_here = 0, published_only_here = 0;
  std::shared_ptr<const std::multimap<std::string, Bytes>> signed_heads;  // those heads, by name

  [[nodiscard]] bool was_signed_by(std::size_t place, std::uint32_t signer) const {
    const auto found = signers.find(signer);
    if (found == signers.end()) return false;
    const Bytes& bits = found->second;
    return bits.empty() || (place / 8 < bits.size() && (bits[place / 8] >> place % 8 & 1) != 0);
  }
  // Whether its list says more than its card.
  [[nodiscard]] bool needs_list() const { return unlisted > 0 || selective; }
  // Whether that is worth having even when the peer is off: it may name an unknown version, or show the peer to be
  // ready.
  [[nodiscard]] bool list_outlasts_it() const { return hides_own || (unlisted > 0 && unlisted_unready == 0); }
  [[nodiscard]] bool all_ready() const {
    return unlisted_unready == 0 && leftovers.empty() && std::ranges::all_of(holdings, &Holding::ready);
  }
  // Whether it has signed that this version is ready, be it in the card's holdings or only by the digest.
  [[nodiscard]] bool bears_out(const Holding& copy, const ListDigest& of_list) const {
    return (unlisted > 0 && digest == of_list && all_ready()) || std::ranges::any_of(holdings, [&](const Holding& own) {
             return own.ready() && own.bundle == copy.bundle && own.number == copy.number &&
                    own.version_id == copy.version_id;
           });
  }
};

// Whether a peer knows the newest heads. See witnesses.hpp.
enum class Currency : std::uint8_t {
  unknown,    // no witness is in reach
  awaited,    // one is, or a neighbour knows more, and heads or an answer are on their way
  own_word,   // it has nobody to ask, and is a witness itself, as the publisher of all
  confirmed,  // since it started, a witness has known just the heads that it has now
};

// What the first contacts say of a peer's heads, for a command that signs the next.
enum class Backing : std::uint8_t {
  none,
  agreed,     // one knows no more than this peer, but may be cut off
  wiped,      // they know no more than this peer, but one of them has lost what it knew
  unopposed,  // they know no more. The fleet may be new, or they may have been wiped without a trace
  confirmed,
  published,  // also by the publishers themselves. If they are the fleet's only source, a colleague's version ends that
};

// As the patterns on its card: the peer of a `publish --push`, which shows only while it is shut out.
inline std::vector<std::string> visitor_patterns() { return {"//"}; }

// A peer is called silent when there has been no news of it for this long.
constexpr Duration kSilentAfter = 20s;

struct Row {
  link::PeerId id{};
  PeerStatus status;
  Duration unheard_for{};
  double last_bytes_per_second = 0;  // at which this watcher last saw it receive
  bool answered = false;             // this watch, though it may have gone off since
  std::uint64_t answer_number = 0;   // higher for a key that answered this watcher later. 0 if it never did
  std::uint64_t news_number = 0;     // the same, or when its latest card first got here if that was later
  std::uint32_t starts = 0;          // the most that its cards show
  bool is_newcomer = false;          // it has enrolled since the last revocation
  bool is_looking = false;           // over its files, for this watcher
  bool only_saved = false;           // nobody has spoken for it since the watcher read its saved roster
  // By the watcher's records: some are signed for it; it has yet to apply them; they change its site or its patterns.
  bool has_settings = false, lacks_settings = false, is_misplaced = false;

  [[nodiscard]] bool silent() const { return unheard_for >= kSilentAfter; }
};

struct View {
  std::vector<Row> rows;    // every peer ever heard of, in order of id
  bool settled = false;     // the first wave of answers has passed
  bool reached = false;     // at least one neighbour is answering
  bool refused = false;     // none is, though some are connected
  bool overdue = false;     // it has not settled within its time limit. It still may
  bool full = false;        // cards were dropped for want of room
  bool has_source = false;  // a publisher or a first contact has just answered, so no newer version is out of sight
  std::vector<Row> waiting, revoked;                  // these are not among the rows, and nothing that they say counts
  std::map<std::uint64_t, bundle::SignedHead> heads;  // that the watcher has and trusts, by short id
  std::set<std::uint32_t> retired_signers;            // with any, a card may name a version that is a thief's
  std::set<std::uint64_t> kept;                       // those keys' versions that are valid all the same
  std::uint32_t replacements = 0;                     // of keys
  std::set<std::string> renewed;  // the bundles that have a version for all from after the last replacement
};

}  // namespace kestrel::census
