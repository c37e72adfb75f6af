// A segment or an index page that this peer is in the middle of decoding.
#pragma once

#include "swarm/assemble/provenance.hpp"
#include "swarm/wire/messages.hpp"

namespace kestrel::assemble {

// Names a blob of an open version.
struct BlobId {
  wire::Slot slot = 0;
  std::optional<std::uint32_t> segment;
  std::optional<bundle::BlobRef> page;  // with `segment`: that segment's list of chunks
  bundle::Form form;

  bool operator==(const BlobId&) const = default;
};

// Names one attempt at a blob. It is never used again.
enum class PieceId : std::uint64_t {};

// Other parts may keep a piece and read it, even once it is closed. Only the Assembler changes it.
class Piece {
 public:
  Piece(Time now, PieceId id, const BlobId& blob_id, const bundle::BlobRef& blob, code::Decoder empty)
      : id_(id), blob_id_(blob_id), blob_(blob), decoder_(std::move(empty)), gained_at_(now) {}

  [[nodiscard]] PieceId id() const { return id_; }
  [[nodiscard]] const BlobId& blob_id() const { return blob_id_; }
  [[nodiscard]] wire::Slot slot() const { return blob_id_.slot; }
  [[nodiscard]] std::optional<std::uint32_t> segment() const { return blob_id_.segment; }
  [[nodiscard]] bool is_page() const { return blob_id_.page.has_value(); }
  [[nodiscard]] const code::Decoder& decoder() const { return decoder_; }
  [[nodiscard]] std::uint32_t missing() const { return decoder_.layout().symbols() - decoder_.rank(); }

  // The store is looking for what the disk has of it.
  [[nodiscard]] bool recalling() const { return state_ == State::recalling; }
  // It takes no more packets.
  [[nodiscard]] bool closed() const { return state_ == State::closed; }
  // How many are expected to send it packets.
  [[nodiscard]] int senders() const { return senders_; }
  // The packets that the store has not been given.
  [[nodiscard]] std::uint32_t unsaved() const { return decoder_.rank() - rank_saved_; }
  // Its first useful packet.
  [[nodiscard]] Time began_at() const { return began_at_; }
  // Its latest useful packet, or when it was opened.
  [[nodiscard]] Time gained_at() const { return gained_at_; }
  // How many earlier attempts at this blob have failed their hash.
  [[nodiscard]] int failures() const { return failures_; }
  // Whether that peer had a part in its last failed hash, and it is not known whose fault that was.
  [[nodiscard]] bool suspects(const link::PeerId& peer) const {
    return evidence_ && std::ranges::count(evidence_->provenance.origins(), peer, &Origin::peer) > 0;
  }
  // It has packets from a broadcast. Neighbours then have others of them, however alike their ranks are.
  [[nodiscard]] bool overheard() const { return overheard_; }

 private:
  friend class Assembler;
  enum class State : std::uint8_t { recalling, filling, closed };

  PieceId id_;
  BlobId blob_id_;
  bundle::BlobRef blob_;
  code::Decoder decoder_;
  Provenance provenance_;
  State state_ = State::filling;
  bool overheard_ = false;
  int senders_ = 0, failures_ = 0;
  Time began_at_ = kNever;
  Time gained_at_;
  std::uint32_t rank_saved_ = 0, rank_announced_ = 0;
  std::unique_ptr<Evidence> evidence_;
};

}  // namespace kestrel::assemble
