// When each of a bundle's homes is pruned, and the list of what stays there.
#pragma once

#include "store/homes/homes.hpp"
#include "store/inspect/glance.hpp"
#include "store/installing/pruner.hpp"

namespace kestrel::store {

enum class Fate : std::uint8_t {
  in_service,  // it is not even looked at
  named,       // a user's link or a seed leads there, so it stays whole
  spare,       // it stays whole while there is room
  hidden,      // programs are not shown it, and it stays whole unless the target cannot be fetched beside it
  replaced,
  withdrawn,
};

class Retention {
 public:
  // What the records say of each home.
  class Judge {
   public:
    virtual ~Judge() = default;
    virtual Fate fate_of(const Home& home, std::span<const Home> all) = 0;
    // Without an index if there is no record.
    virtual Earlier describe(const Home& home) = 0;
    // Comes just before a hidden tree loses its room.
    virtual void forfeit(const Home& home) = 0;
    // The tree that has the target, or is to.
    virtual std::string newest_top() = 0;
    // Whether the target is private.
    virtual bool is_private() = 0;
  };

  // It may take files from a tree that is about to be pruned. The memo is for disk::has_outlasted_programs.
  using Heir = std::function<void(const Earlier& tree, const std::string& boot_memo)>;

  // `out` may be a former output folder.
  Retention(const Context& context, std::string out, std::string bundle_name, Judge& judge, Heir heir = {});

  // The staged trees that would make room before a spare home does. They may have links to its files.
  void set_unfinished(std::vector<std::string> tops) { unfinished_ = std::move(tops); }

  // Does a little, and returns when to come back. `newest` is the target's index, which is also tried for a tree that
  // has no record.
  Result<Time> step(Time now, const std::shared_ptr<const bundle::Index>& newest);
  // The trees or their fates may have changed, so the next step starts afresh.
  void stop();
  // None of the present trees is kept as a spare any longer.
  void give_up();
  // Whether a version needs their room.
  bool is_called_for();
  // Whether the next step only looks at an earlier tree.
  [[nodiscard]] bool is_glancing() const { return glance_.has_value(); }

 private:
  struct Left {
    std::vector<std::string> in_use;
    Pruner::Goal goal = Pruner::Goal::list;
    bool is_spare = false, is_hidden = false;  // and kept whole as such
    Time retry_at = kNever;
    std::optional<std::uint64_t> sum;  // of a glance before its pass
    Time glance_at = kNever;
  };

  // The room of all the trees of one kind.
  struct Offer {
    Room::Spare spare;
    Room::Spare::Kind kind;
    Need freed{};
    std::uint64_t alike_bytes = 0;
  };

  Result<bool> start_next(Time now, const std::shared_ptr<const bundle::Index>& newest);
  // Returns whether the home needs a pass.
  Result<bool> tidy(const Home& home, Left& left);
  [[nodiscard]] Pruner::Others others_than(const Home& home, std::span<const Home> homes) const;
  void offer(const Earlier& tree, const bundle::Index* newest, Offer& to);
  void end_glance(Time now);
  void end_pass(Time now, const Status& trouble);
  void list_work();

  const Context& context_;
  std::string out_, name_;
  Judge& judge_;
  Heir heir_;
  std::vector<std::string> unfinished_;
  std::optional<inspect::Glance> glance_;
  std::optional<Pruner> pruner_;
  Home home_;                                 // of that pruner
  std::map<std::string, Left> left_;          // by folder: the homes that have had their turn
  std::map<std::string, std::string> named_;  // by folder: the failure that has been told
  // Pruned homes that hold only somebody's work, with their sums from before the last pass.
  std::map<std::string, std::optional<std::uint64_t>> settled_;
  bool listed_ = false;  // no home is waiting for its turn
  bool giving_up_ = false, giving_up_hidden_ = false;
  Offer spare_{{context_.room, name_}, Room::Spare::Kind::previous};
  Offer hidden_{{context_.room, name_}, Room::Spare::Kind::hidden};
  std::pair<Earlier, std::shared_ptr<const bundle::Index>> to_offer_;  // once its pass has found what is a user's
  Time look_at_ = kLongAgo;
};

}  // namespace kestrel::store
