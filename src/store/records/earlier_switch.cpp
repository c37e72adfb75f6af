#include "store/records/earlier_switch.hpp"

#include "core/disk/in_use.hpp"
#include "store/inspect/read_back.hpp"
#include "store/inspect/survey.hpp"
#include "store/records/paths.hpp"

namespace kestrel::records {
namespace {

class Flaws final : private inspect::Survey::Visitor {
 public:
  static Result<std::size_t> count(disk::FileSystem& disk, const bundle::Index& index, const std::string& top) {
    Flaws flaws(index.tree);
    KESTREL_TRY(inspect::Survey(disk, index.tree, flaws).run(top));
    for (std::uint32_t segment = 0; segment < index.segments.size(); ++segment) {
      flaws.count_ += KESTREL_TRY(inspect::read_back(disk, top, index, segment)).flaws.size();
    }
    return flaws.count_;
  }

 private:
  explicit Flaws(const bundle::Tree& tree) : tree_(tree) {}

  Status on_file(std::uint32_t entry, const disk::Stat& stat) override {
    return stat.size == tree_.entries()[entry].size ? Status{} : on_wrong(entry);
  }
  Status on_missing(std::uint32_t entry) override { return on_wrong(entry); }
  Status on_stranger(const std::string& /*relative*/) override { return on_wrong(0); }
  Status on_failure(std::uint32_t entry, const Error& /*error*/) override { return on_wrong(entry); }
  Status on_wrong(std::uint32_t /*entry*/) override {
    ++count_;
    return {};
  }

  const bundle::Tree& tree_;
  std::size_t count_ = 0;
};

// The other tree of the switch, which an upgrade that was cut short may have moved already. Empty if there is none.
Result<std::string> find_rival(disk::FileSystem& disk, const Ledger& ledger, const std::string& shown) {
  const std::string out = disk::parent_of(ledger.path);
  std::string rival = paths::staged(out, ledger.head);
  if (KESTREL_TRY(disk::exists(disk, rival))) return rival;
  rival.clear();
  for (const Home& home : KESTREL_TRY(list_homes(disk, out, ledger.head->name))) {
    if (home.adopted && home.is_of(ledger.head.id()) && home.top != shown && disk.stat(home.top)) rival = home.top;
  }
  return rival;
}

}  // namespace

std::size_t count_stamped(disk::FileSystem& disk, const std::string& top, const Ledger& ledger) {
  std::size_t count = 0;
  disk::any_file(disk, top, [&](const std::string& /*path*/, const disk::Stat& file) {
    if (ledger.stamp_ns != 0 && file.modified_ns == ledger.stamp_ns) ++count;
    return false;
  });
  return count;
}

Result<bool> earlier_switch_was_made(disk::FileSystem& disk, const std::string& state, const Ledger& ledger) {
  const std::string shown = shown_top(disk, ledger.path),
                    staged = paths::staged(disk::parent_of(ledger.path), ledger.head);
  if (!KESTREL_TRY(disk::exists(disk, shown))) return false;
  if (KESTREL_TRY(disk::exists(disk, staged + kLeaving))) return !KESTREL_TRY(disk::exists(disk, staged));

  const std::string rival = KESTREL_TRY(find_rival(disk, ledger, shown));
  const std::size_t stamped = count_stamped(disk, shown, ledger);
  const std::size_t rival_stamped = rival.empty() ? 0 : count_stamped(disk, rival, ledger);
  if (stamped != rival_stamped) return stamped > rival_stamped;

  const Result<bundle::Index> index = read_index(disk, state, ledger.head);
  if (!index) return index.error().kind == Error::Kind::io ? Result<bool>(tl::unexpected(index.error())) : false;
  // A staged tree had no flaw when its switch was foretold. So if both have as many, it is likely not that tree.
  const std::size_t rival_flaws = rival.empty() ? 0 : KESTREL_TRY(Flaws::count(disk, *index, rival));
  if (!rival.empty() && rival_flaws == 0) return false;
  return KESTREL_TRY(Flaws::count(disk, *index, shown)) <= rival_flaws;
}

}  // namespace kestrel::records
