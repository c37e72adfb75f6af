// The patches of one bundle: which to keep and serve, and whether to use some for the keeper's target.
//
// It stands beside the keeper as the Node does. It learns what the target lacks from the keeper's notices, and gives it
// segments as requests, so nothing that it does can make a wrong byte count.
#pragma once

#include <list>

#include "store/patching/patch_run.hpp"
#include "store/serving/server.hpp"

namespace kestrel::store {

class Patches {
 public:
  struct Versions {
    std::function<const Ledger*()> target;  // null if there is none
    std::function<bool(const VersionId&)> is_whole;
    std::function<std::uint64_t()> unfinished_bytes;  // that the others have decoded
    std::function<void(const PutSegment&)> put;
  };

  Patches(const Context& context, std::string bundle, Versions versions);

  // Call it with each notice of the bundle's, before the Node gets that. Those of the serve lane are passed over.
  void observe(const Notice& notice);
  // Both are false if it is not about a patch, and so has not been answered.
  bool handle(const Request& request);
  bool doubt(const Server::Doubt& doubt);

  // Does one short piece of work, and returns when to come back. Call it after each step of the keeper's, and say
  // whether that has nothing more to do now.
  Time step(Time now, bool keeper_idle);
  void flush();

 private:
  // What the keeper has said of its target.
  struct Target {
    bundle::SignedHead head;
    Time opened_at;
    std::optional<Bitmap> lacking;  // once it is planned
    Bitmap local;
    std::uint32_t fetched = 0;          // segments, since then
    std::uint64_t bytes_under_way = 0;  // when a patch was last heard of
    Time first_fetched_at = kNever;
    bool tried = false, blocked = false, deferred = false;
    bool awaits_answer = false;  // the Node has deferred it by itself
    std::optional<std::uint64_t> told_bytes;
  };

  [[nodiscard]] bool is_target(const VersionId& version) const { return target_ && target_->head.id() == version; }
  SavedPatch* find(const VersionId& patch);
  void hear(const bundle::SignedHead& head);
  void start();
  void load();
  void sweep();
  // The entries of the bundle's folder of patches that are not open.
  [[nodiscard]] std::vector<std::string> list_strangers() const;
  Time look_for_own(Time now);
  void on_planned(const Planned& planned);
  void on_gained(std::uint32_t segment);
  // Opens a chain that leads to the target and may pay, and starts a run once it is known what that lacks. Does no I/O.
  void consider();
  [[nodiscard]] std::optional<PatchBase> find_base(const VersionId& version) const;
  [[nodiscard]] PatchRun::Start describe_start(const Location& location) const;
  void put(const patch::Applier::Made& made);
  void end_run();
  // Says whether the target's own segments should wait, if that is news or `always`.
  void tell(bool always);
  void remove_if(const std::function<bool(const SavedPatch&)>& unwanted);
  void tidy();
  // Offers their room, and returns whether they must all go.
  bool must_make_room(Time now);

  const Context& context_;
  std::string bundle_;
  Versions versions_;
  std::vector<bundle::SignedHead> heard_;  // in the order of their targets' numbers
  std::list<SavedPatch> saved_;
  std::optional<Target> target_;
  std::optional<VersionId> complete_;  // the last version that this process has checked, and seen no change in
  std::optional<PatchRun> run_;
  Room::Spare spare_{context_.room, bundle_};
  bool started_ = false, untidy_ = false;
  bool putting_ = false, put_lost_ = false;
  Time now_ = kLongAgo, look_at_ = kLongAgo, weigh_room_at_ = kLongAgo;
};

}  // namespace kestrel::store
