// Signs a file or folder as the next version of a bundle, or signs the bundle's end.
#pragma once

#include "bundle/repeats.hpp"
#include "core/base/time.hpp"
#include "store/publish/changes.hpp"
#include "store/publish/input.hpp"

namespace kestrel::publish {

class Lineage;

// The peer that is running on the state folder.
class RunningPeer {
 public:
  virtual ~RunningPeer() = default;
  // The heads of a name that it knows, which a full disk may have kept out of its records.
  virtual std::vector<bundle::SignedHead> heads(const std::string& name) = 0;
  // Has it pass these on to the fleet, and gives all that it knows of that name.
  virtual std::vector<bundle::Repeat> exchange(const std::string& /*name*/, std::span<const bundle::Repeat> /*own*/) {
    return {};
  }
  // Whether it is in touch with the fleet, which would tell it of later versions.
  virtual bool is_in_touch() { return false; }
  // Has it serve a version that it knows from these files. While it runs, that version's record is its alone.
  virtual Status serve_from(const bundle::SignedHead& head, const std::string& top) = 0;
};

struct PublishRequest {
  std::string path;
  std::string name;
  std::string state;
  crypto::Secret key{};
  // The version's number, if not the one after the newest that the state folder knows. A publisher whose state was
  // lost or is old must pass the fleet's number: this way, or by letting a peer on that state hear of it first.
  std::optional<std::uint64_t> number;
  std::optional<std::uint32_t> priority;  // without one, a new version has 0
  bool priority_needs_version = true;     // false if the caller sets it for files that are unchanged
  bundle::Audience audience;
  // Files that must not be published by mistake, such as the key and the fleet file.
  std::vector<std::string> secrets;
  // No small file may hold this, as a copy of the fleet file would. No file at all may hold the key.
  std::optional<crypto::Secret> fleet_secret;
  bundle::BuildOptions build;  // publish() sets the calls after `progress`, and a `previous_target` that is 0
  bundle::OnProgress restore_progress, patch_progress;
  std::function<Time()> clock;  // limits how long a version waits for its patch
  bool allow_shrink = false;    // signs even a version that drops most of the one before
  bool unattended = false;      // refuses the files that a rollback or a withdrawal has taken back
  bool leaves_notes = false;    // in the head, for later commands: its files' mark, and its nearest ancestors
  bool is_visitor = false;      // its peer leaves with the command, and its state folder may too
  bool snapshot = false;        // keeps one if it fits. See records/snapshot.hpp
  std::uint64_t restores = 0;   // for the head. roll_back() sets it
  bool dry_run = false;         // finds out all that can be said of the version, but signs and writes nothing
  std::uint64_t shared_snapshot_bytes_min = 32 << 20;  // a smaller one is quickly written whole
  RunningPeer* peer = nullptr;
  std::function<RunningPeer*()> find_peer;  // without `peer`: looks for one that has started since
  std::function<Status()> before_signing;   // the caller's last word, once the patch is made
  std::uint64_t salt = 0, date_ms = 0;      // for the head, or the repeat
  trust::SharedRecords trust;               // null for none, and then `key` is the fleet's first

  [[nodiscard]] crypto::PublicKey fleet() const;
  [[nodiscard]] Result<bundle::SignedHead> sign(const bundle::Head& head) const {
    return bundle::SignedHead::sign(head, key, fleet());
  }
  // A version of a replaced key must be signed again, even with the same files.
  [[nodiscard]] bool still_trusts(const bundle::SignedHead& head) const;
};

struct PatchCost {
  std::uint64_t bytes = 0;         // with its index
  std::uint64_t spared_bytes = 0;  // what a holder of the last version would fetch in its place
  std::uint64_t left_bytes = 0;    // what that one must fetch besides
  // Changed deflate streams that zlib did not make, and the file that has the first of them.
  std::uint64_t foreign_bytes = 0;
  std::string foreign_file;
  std::string problem;  // why none could be made

  [[nodiscard]] bool pays() const { return bytes < spared_bytes; }
};

struct Published {
  bundle::Head head;
  // Empty after a dry run. If `unchanged`, it is the head that was there.
  std::optional<bundle::SignedHead> signed_head;
  bool unchanged = false;  // the newest version is just this already, so there is no new one
  bool promoted = false;   // it is the newest version again, for every machine
  std::uint64_t files = 0;
  std::uint64_t wire_bytes = 0;  // what a peer with nothing must fetch: after compression, with the index
  std::optional<std::uint64_t> previous_number;
  // Since the newest version whose index is on this machine, or else since nothing.
  Changes changes;
  std::optional<std::uint64_t> compared_number;
  // Bytes of the files, in chunks that that version lacks. If it was published on another machine, whole segments are
  // counted, which gives more.
  std::uint64_t new_bytes = 0;
  bool has_snapshot = false;        // so the files may be edited while the fleet fetches this version
  std::uint64_t snapshot_room = 0;  // what a snapshot would have needed free, if there was less
  // What a holder of the compared version lacks of the index, and of the segments as they travel.
  std::uint64_t new_index_bytes = 0, new_wire_bytes = 0;
  PatchCost patch;
  std::vector<bundle::SignedHead> trials;  // the earlier versions that stood, and were only for some machines
  std::string no_way_back;                 // why `rollback` may be unable to undo this

  // All that such a holder fetches, without the packets' headers.
  [[nodiscard]] std::optional<std::uint64_t> update_bytes() const {
    if (!compared_number || unchanged) return std::nullopt;
    const std::uint64_t patched = patch.pays() ? patch.bytes + patch.left_bytes : UINT64_MAX;
    return std::min(wire_bytes, new_index_bytes + std::min(patched, new_wire_bytes));
  }
};

// All of these are safe while a peer runs on the same state folder. A failure records nothing. On success, the files
// and the record outlive a power cut.
Result<Published> publish(disk::FileSystem& disk, const PublishRequest& request);
// For a caller that has inspected `request.path` itself, with rights that it has since dropped.
Result<Published> publish(disk::FileSystem& disk, const PublishRequest& request, Input input);
// For one that has opened the lineage too.
Result<Published> publish(disk::FileSystem& disk, const PublishRequest& request, Input input, Lineage& lineage);
// Signs a version that has every peer remove the bundle, and install none of its earlier versions.
Result<Published> withdraw(disk::FileSystem& disk, const PublishRequest& request);

}  // namespace kestrel::publish
