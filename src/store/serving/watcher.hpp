// Looks at the names, kinds, sizes and times of an installed tree, and changes nothing. What a user has added is no
// fault, unless it is a database's log with content, which changes what programs read from the signed file beside it.
#pragma once

#include <set>
#include <utility>

#include "store/homes/door.hpp"
#include "store/inspect/proof.hpp"
#include "store/inspect/survey.hpp"
#include "store/records/pointer.hpp"

namespace kestrel::store {

class Watcher : private inspect::Survey::Visitor {
 public:
  // Tells `proof` what it sees. `name` is OUT/NAME, or else the top itself. Where no link vouches for the tree,
  // `shows_another` is asked whenever that has been touched.
  Watcher(disk::FileSystem& disk, const bundle::Tree& tree, inspect::Proof& proof, std::string name,
          std::function<bool()> shows_another = {});

  // Carries on, and returns whether that ended a pass.
  Result<bool> step();
  // The next step begins a pass.
  void rewind();
  // One whole pass, from the start.
  Status run();
  // Whether no segment is in doubt, and one more pass finds nothing amiss.
  bool proves_sound();
  // The tree is at this top from now on. If the name is to show it, anything else under that name is a fault of entry
  // 0.
  void look_at(std::string top, bool is_shown);
  void forget();
  // Whether the last pass found nothing under the name, though that is to show the tree.
  [[nodiscard]] bool lacks_name() const { return lacks_name_; }

  // Entries that are missing or misshapen, or have a log, or a writer whose writes would not show. One stays here until
  // a whole pass has found it right.
  [[nodiscard]] const std::set<std::uint32_t>& faults() const { return faults_; }
  // The latest time of change of any file, in the last whole pass.
  [[nodiscard]] std::int64_t changed_ns() const { return changed_ns_; }
  // Whether a pass has found any file or folder touched since the last call, as by a change of who may read it.
  bool take_touched() { return std::exchange(told_touches_, touches_) != touches_; }
  // Since the last call.
  Saves take_saved_over() {
    return {std::exchange(saved_over_, {}), [this](std::uint32_t entry, const disk::Stat& stat) {
              return entry < files_.size() && files_[entry].is_other_than(look_again(entry, stat));
            }};
  }
  [[nodiscard]] Duration pause() const { return survey_.pause(); }

 private:
  struct Known {
    std::uint32_t looks = 0, identity = 0;  // the low half of each
    [[nodiscard]] bool is_other_than(Known it) const {
      return identity != 0 && it.identity != 0 && identity != it.identity;
    }
  };

  Status on_file(std::uint32_t entry, const disk::Stat& stat) override;
  Status on_folder(std::uint32_t entry, const disk::Stat& stat) override;
  Status on_missing(std::uint32_t entry) override;
  Status on_wrong(std::uint32_t entry) override;
  Status on_stranger(const std::string& relative) override;
  Known look_again(std::uint32_t entry, const disk::Stat& stat);
  Status look_for_earlier_tree();
  Status fault(std::uint32_t entry);
  Status look_for_hidden_writes(std::uint32_t entry, const disk::Stat& stat, bool is_news);

  disk::FileSystem& disk_;
  const bundle::Tree& tree_;
  inspect::Proof& proof_;
  std::string name_, top_;
  std::function<bool()> shows_another_;
  std::optional<records::Pointer> pointer_;  // as the pass began
  bool is_shown_ = false, lacks_name_ = false;
  inspect::Survey survey_;
  std::set<std::uint32_t> faults_, found_;  // the second in this pass
  std::int64_t changed_ns_ = 0, modes_tried_ns_ = 0;
  std::uint64_t touches_ = 0, told_touches_ = 0, own_touches_ = 0;  // sums over one pass
  std::vector<Known> files_;                                        // by entry
  std::set<std::uint32_t> saved_over_;
  bool top_is_wrong_ = false;
  std::optional<std::uint64_t> dating_device_;  // one on which every write moves a file's times
  std::vector<std::uint64_t> closings_;         // by entry, on any other
};

}  // namespace kestrel::store
