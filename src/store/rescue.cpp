#include "store/rescue.hpp"

#include "bundle/names.hpp"
#include "bundle/stream.hpp"
#include "store/patch_paths.hpp"
#include "store/source.hpp"

namespace kestrel::store {
namespace {

// A file that is only busy, or a drive that is away for a moment, is not worth a second copy.
constexpr Duration kFetchAfter = 10s;

}  // namespace

bool Rescue::turn_to_snapshot() {
  const Ledger& ledger = account_.ledger();
  if (snapshot_tried_ || (ledger.held.all() && ledger.problem.empty())) return false;
  const std::string snapshot = paths::snapshot(context_.config.state, ledger.head);
  if (snapshot == ledger.path || !context_.disk.stat(snapshot)) return false;  // publish may still be making it
  snapshot_tried_ = true;
  if (!Source::find_difference(context_.disk, snapshot, index_.tree).empty()) return false;
  if (!ledger.held.all() && !bundle::read_segment(context_.disk, snapshot, index_, ledger.held.find(false)))
    return false;

  std::ignore = context_.whole_sync.sync(snapshot);  // it is read back from the medium anyway
  context_.outputs.notify(Remark{fmt::format("{} version {} is now served from {}, a copy that publish has kept",
                                             ledger.head->name, ledger.head->number, bundle::shown(snapshot))});
  Bitmap all(ledger.held.size());
  all.set_range(0, all.size(), true);
  account_.set_place(Place::published, snapshot);
  account_.set_held(all, ledger.head->total_bytes, 0);
  account_.set_problem("");
  return true;
}

Time Rescue::turn_to_fleet(Time now) {
  const Bitmap& held = account_.ledger().held;
  if (held.all()) return fetch_at_.reset(), kNever;
  if (!fetch_at_) fetch_at_ = now + kFetchAfter;
  if (now < *fetch_at_) return *fetch_at_;
  Lost lost{account_.id()};
  for (auto at = held.find(false); at < held.size(); at = held.find(false, at + 1)) lost.segments.push_back(at);
  context_.outputs.notify(std::move(lost));
  return *(fetch_at_ = kNever);
}

}  // namespace kestrel::store
