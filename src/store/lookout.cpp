#include "store/lookout.hpp"

#include "bundle/names.hpp"
#include "bundle/stream.hpp"
#include "disk/database_log.hpp"
#include "disk/files.hpp"
#include "store/paths.hpp"
#include "store/replaced.hpp"

namespace kestrel::store {
namespace {

using bundle::Entry;

constexpr std::uint32_t kStepEntries = 2048;
constexpr std::uint32_t kStillOpenMax = 1000;  // more, as where there are no leases, cost as much as a survey
constexpr Duration kLookEvery = 2s, kTryAgainAfter = 10min;
// The surveys of all calm copies together then take at most a two-thousandth of a core.
constexpr Duration kRestForEntry = 10ms, kRestMax = 1h;
constexpr std::uint32_t kEntriesForCopy = 40;
constexpr std::uint32_t kEntriesWorthTelling = 1000;  // fewer cost little to survey

}  // namespace

Lookout::Lookout(const Context& context, const Location& location, const Proof& proof)
    : context_(context),
      location_(location),
      tree_(location.index->tree),
      proof_(proof),
      open_(static_cast<std::uint32_t>(tree_.entries().size())) {}

Duration Lookout::rest() const {
  if (state_ != State::calm) return {};
  return std::min<Duration>(kRestMax, kRestForEntry * (open_.size() + kEntriesForCopy) * watch_->count());
}

void Lookout::stop() {
  watch_.reset();
  state_ = State::stale;
}

Time Lookout::step(Time now) {
  if (!watch_ && now < begin_at_) return begin_at_;
  Status done;
  if (!watch_) {
    done = begin();
  } else if (next_ < open_.size()) {
    done = watch_more();
  } else if (looking_ == 0 && !has_news_ && open_.count() == 0) {
    return kNever;
  } else if (looking_ == 0 && now < look_at_) {
    return look_at_;
  } else {
    look_at_ = now + kLookEvery;
    done = look_at_open_files();
  }
  return done ? now : give_up(now, done.error());
}

Time Lookout::give_up(Time now, const Error& error) {
  stop();
  if (error.kind == Error::Kind::no_space && open_.size() > kEntriesWorthTelling && !std::exchange(told_, true)) {
    context_.outputs.notify(Remark{fmt::format(
        "the system has no watches left for {}, so the peer looks at all its files every few seconds, which takes more "
        "power. To spare that, raise fs.inotify.max_user_watches and max_user_instances with sysctl",
        bundle::shown(location_.top))});
  }
  const bool passing = error.kind == Error::Kind::not_found;  // the tree is changing
  return begin_at_ = now + (passing ? kLookEvery : kTryAgainAfter);
}

Status Lookout::begin() {
  const std::string& top = location_.top;
  has_news_ = false;
  watch_ = KESTREL_TRY(context_.disk.watch(top, [this] {
    has_news_ = true;
    context_.outputs.wake(Lane::work);
  }));
  next_ = looking_ = 0;
  tops_ = {top};
  if (disk::parent_of(top) == context_.config.out) {
    for (Replaced& tree : KESTREL_TRY(list_replaced(context_, disk::name_of(top))))
      tops_.push_back(std::move(tree.top));
  }
  if (tree_.entries().front().kind == Entry::Kind::folder) return {};
  // A lone file's own watch hears of all its names. Its logs lie beside it.
  tops_ = {top};
  return watch_->add(disk::parent_of(top), 0, disk::name_of(top));
}

Status Lookout::watch_more() {
  for (const auto end = std::min(open_.size(), next_ + kStepEntries); next_ < end; ++next_) {
    const Entry::Kind kind = tree_.entries()[next_].kind;
    open_.set(next_, kind == Entry::Kind::file);
    if (kind != Entry::Kind::folder && next_ != 0) continue;
    for (const std::string& top : tops_) {
      Status added = watch_->add(disk::join(top, tree_.path(next_)), next_);
      if (!added && (&top == &tops_.front() || !disk::means_absent(added.error()))) return added;
    }
  }
  return {};
}

bool Lookout::take_news() {
  has_news_ = false;
  const disk::Watch::News news = watch_->take();
  const bool lone_file = tree_.entries().front().kind == Entry::Kind::file;
  for (const auto& [place, changed] : news.names) {
    const auto& [folder, name] = place;
    const std::optional<std::uint32_t> entry = lone_file ? 0 : tree_.find(disk::join(tree_.path(folder), name));
    if (entry && tree_.entries()[*entry].kind == Entry::Kind::file) open_.set(*entry);
    if (changed && (entry || disk::logged_file(name))) state_ = State::stale;
  }
  return !news.broken;
}

// Its own opens are news too. So it opens the files, takes the news, and only then asks for their writers: any program
// that it does not find then will make later news.
Status Lookout::look_at_open_files() {
  const auto broken = [] { return failure(Error::Kind::not_found, "the watch is broken"); };
  if (looking_ == 0) still_open_ = 0;
  if (looking_ == 0 && !take_news()) return broken();
  std::vector<std::pair<std::uint32_t, Result<std::unique_ptr<disk::File>>>> files;
  for (; (looking_ = open_.find(true, looking_)) < open_.size() && files.size() < disk::kRangesMax; ++looking_) {
    files.emplace_back(looking_, bundle::open_entry(context_.disk, location_.top, tree_, looking_, disk::Access::read));
  }
  looking_ %= open_.size();
  if (!files.empty() && !take_news()) return broken();
  for (const auto& [entry, file] : files) {
    const bool unwritten = file && (*file)->writers() == disk::Writers::none;
    const disk::Stat stat = file ? (*file)->stat().value_or(disk::Stat{}) : disk::Stat{};
    const bool closed = unwritten && (entry == 0 || stat.names <= tops_.size());  // or it has a name that is unwatched
    open_.set(entry, !closed);
    still_open_ += closed ? 0 : 1;
    if (!proof_.as_last_seen(entry, stat)) state_ = State::stale;
  }
  return still_open_ <= kStillOpenMax ? Status{} : failure(Error::Kind::busy, "too many files may have a writer");
}

}  // namespace kestrel::store
