// What this peer has of one version, and what it is putting together.
#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <set>

#include "store/messages.hpp"
#include "swarm/assemble/piece.hpp"
#include "swarm/assemble/segment_table.hpp"
#include "swarm/assemble/unsaved.hpp"
#include "swarm/site/sides.hpp"

namespace kestrel::assemble {

// The Assembler gives it out only to be read.
struct Assembly {
  Assembly(wire::Slot own_slot, bundle::SignedHead signed_head)
      : slot(own_slot), head(std::move(signed_head)), segments(head->segment_count) {}

  wire::Slot slot;
  bundle::SignedHead head;
  // What the operator's settings make of it.
  struct Standing {
    std::uint32_t priority;
    bool first = false;        // this peer fetches it before others of that priority
    bool inside_only = false;  // no outsider is offered any of it
  } standing{head->priority};
  std::optional<Error> blocked;  // why the store takes no data
  bool hung = false;             // the store does not even say
  bool slow_disk = false;        // it has fallen behind, so neighbouring segments should come together
  bool fetched = true;           // otherwise it is only served
  bool relayed = false;          // it only passes through, so most segments are absent
  bool needed_behind = false;    // it is relayed, and some neighbour needs more of it
  store::Deferred deferral{};    // whether patches are to bring it
  bool also_inside = false;      // though it is deferred, the members of the site are asked for its segments
  bool patched = false;          // they have brought some of it
  site::Sides<bool> on_cast;     // a cast brings it from that side, so nothing is to be requested there
  Duration menders_within{};     // but an outsider that is this near may finish the pieces that the cast has left

  std::deque<store::WantedPage> pages_wanted;  // and not opened yet
  std::vector<std::shared_ptr<Piece>> pages;
  bool fetches_lists = false;  // of chunks, for an update

  std::shared_ptr<const std::vector<bundle::BlobRef>> blobs;        // of the segments. Null until the store has planned
  std::shared_ptr<const std::vector<bundle::BlobRef>> plain_blobs;  // null if no segment is packed
  std::uint64_t blob_bytes_mean = 0;
  SegmentTable segments;
  std::map<std::uint32_t, std::shared_ptr<Piece>> pieces;  // by segment
  std::set<std::uint32_t> ripe;                            // segments of which the disk has about enough packets
  Unsaved unsaved;

  Time gained_at = kLongAgo;         // the latest useful packet
  std::uint64_t useful_packets = 0;  // of segments
  std::uint64_t useful_bytes = 0;    // in those
  std::uint64_t reused_bytes = 0;    // of the segments that the store has found in local files

  // The highest is fetched first.
  [[nodiscard]] std::uint64_t urgency() const {
    return std::uint64_t{standing.priority} * 2 + (standing.first ? 1 : 0);
  }
  [[nodiscard]] bool wants_pages() const { return !pages.empty() || !pages_wanted.empty(); }
  // Whether there is anything to fetch, now or once the index is here.
  [[nodiscard]] bool lacking() const {
    return fetched && (!blobs || needed_behind || segments.unopened().count() > 0 || !pieces.empty() || wants_pages());
  }
  [[nodiscard]] bool takes_data() const { return fetched && !blocked && !hung; }
  [[nodiscard]] bool wanting() const { return lacking() && takes_data() && !(deferral.deferred && blobs); }
  // Whether segments that are on offer wait for the store, which may be searching local files for their bytes.
  [[nodiscard]] bool awaits_store() const {
    return !wants_pages() && std::ranges::any_of(pieces, [](const auto& entry) { return entry.second->recalling(); });
  }
  [[nodiscard]] bool is_hidden_from(bool near) const { return segments.hidden() || (standing.inside_only && !near); }
  [[nodiscard]] bool holds_all() const { return blobs && segments.marks()[wire::Mark::held].all(); }
  // Whether a page that a neighbour names could be one of this version.
  [[nodiscard]] bool fits_page(const bundle::BlobRef& page) const {
    return page.bytes > 0 && page.bytes <= head->geometry.segment_bytes_max();
  }
  // It holds all of the version, and has fetched none of it.
  [[nodiscard]] bool is_source() const { return !lacking() && useful_packets == 0 && !patched && !relayed; }
  // Roughly what is still to travel. Zero until the store has planned.
  [[nodiscard]] std::uint64_t bytes_to_fetch() const {
    return deferral.bytes_to_fetch.value_or((segments.unopened().count() + pieces.size()) * blob_bytes_mean);
  }
  // Both require `blobs`.
  [[nodiscard]] bool is_packed(std::uint32_t segment) const {
    return plain_blobs && plain_blobs->at(segment) != blobs->at(segment);
  }
  [[nodiscard]] const bundle::BlobRef& blob_of(std::uint32_t segment, bool plain) const {
    return (plain && plain_blobs ? plain_blobs : blobs)->at(segment);
  }
  [[nodiscard]] std::uint32_t segment_bytes_mean() const {
    const std::uint64_t mean = head->total_bytes / std::max(head->segment_count, 1U) + 1;
    return static_cast<std::uint32_t>(std::min<std::uint64_t>(mean, 1 << 30));
  }
};

}  // namespace kestrel::assemble
