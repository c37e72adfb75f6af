#include "store/installing/wait.hpp"

#include "bundle/names.hpp"
#include "core/disk/database_log.hpp"
#include "core/disk/in_use.hpp"
#include "store/inspect/dates.hpp"
#include "store/records/paths.hpp"

namespace kestrel::store {
namespace {

constexpr std::string_view kDrained = "drained";  // in place of a boot's ID
constexpr Duration kLookEvery = 2ms;
constexpr int kLooksMax = 40;  // for a moment at which programs that come and go have nothing open

Status held_by(const std::string& database, disk::Bars bars) {
  return failure(Error::Kind::busy,
                 "a program has the database {} open{}. The peer carries on by itself once that program has closed it",
                 bundle::shown(database), bars == disk::Bars::writers ? " for writing" : "");
}

bool is_written(disk::FileSystem& disk, const disk::Database& database) {
  const auto found = disk.stat(database.path);
  return found && (!inspect::is_stamped(*found) || disk::unfolded_log(disk, database.path).value_or(std::nullopt));
}

}  // namespace

std::optional<std::size_t> Leases::first_found(disk::Writers writers) const {
  for (std::size_t at = 0; at < files_.size(); ++at) {
    if (barrier_->found(at) == writers) return at;
  }
  return std::nullopt;
}

Status Leases::check_unopposed() {
  for (std::size_t at = 0; at < files_.size(); ++at) {
    if (barrier_->challenged(at)) return held_by(paths_[at], disk::Bars::everyone);
  }
  return {};
}

Status Leases::outlast_openers() {
  KESTREL_TRY(check_unopposed());
  if (any()) barrier_->keep_up(disk::kOpenGrace);
  return check_unopposed();
}

bool Wait::is_draining(const Home& home) const {
  return home.adopted && !disk::has_outlasted_programs(context_.disk, home.memo(paths::kDrainMemoSuffix));
}

void Wait::begin_drain(const Home& home) {
  const std::string memo = home.memo(paths::kDrainMemoSuffix);
  if (disk::has_outlasted_programs(context_.disk, memo)) return;  // this notes the boot
  const auto databases = databases_in(home.top, true);
  const auto is_closed = [&](const disk::Database& it) {
    return !disk::hides_writers(context_.disk, it.path) && !disk::has_handle(context_.disk, it.path);
  };
  if (!databases || !std::ranges::all_of(*databases, is_closed)) return;
  auto leases = lease(std::span(*databases).first(std::min(databases->size(), leases_max())), disk::Bars::everyone);
  holder_.reset();
  if (leases && leases->outlast_openers()) std::ignore = disk::replace_file(context_.disk, memo, as_bytes(kDrained));
}

std::size_t Wait::leases_max() const { return std::max<std::size_t>(context_.config.open_files_max / 4, 1); }

// SQLite deletes any log that it finds by the path of an empty file.
Result<std::vector<disk::Database>> Wait::databases_in(const std::string& top, bool known_by_name) {
  disk::Databases& search = searches_.try_emplace(top, context_.disk, top).first->second;
  KESTREL_TRY(search.refresh());
  return search.list(known_by_name);
}

Result<std::vector<disk::Database>> Wait::in_replaced_trees(const std::set<std::string>& other_tops) {
  std::vector<disk::Database> open;
  for (const Home& home : KESTREL_TRY(records::list_homes(context_.disk, context_.config.out, name_))) {
    if (other_tops.contains(home.top) || closed_.contains(home.top)) continue;
    const bool draining = is_draining(home);
    if (!draining && !context_.config.database_wait) continue;
    const std::vector<disk::Database> found = KESTREL_TRY(databases_in(home.top, draining));
    if (std::ranges::any_of(found,
                            [&](const disk::Database& it) { return disk::has_handle(context_.disk, it.path); })) {
      open.insert(open.end(), found.begin(), found.end());
    } else {
      closed_.insert(home.top);
      searches_.erase(home.top);
    }
  }
  return open;
}

Result<bool> Wait::turns_to_write_ahead(std::span<const disk::Database> shown, const std::string& shown_top,
                                        const std::string& arriving) {
  for (const disk::Database& database : arriving.empty() ? decltype(shown){} : shown) {
    const Result<disk::Journal> next =
        disk::journal_of(context_.disk, arriving + database.path.substr(shown_top.size()));
    if (!next && next.error().kind == Error::Kind::io) return tl::unexpected(next.error());
    if (next == disk::Journal::write_ahead && !database.write_ahead) return true;
  }
  return false;
}

// A blank file may be a database to be, or a lock or a log that stays open for good. It counts if the next version has
// a file there too, whose log its program would take for its own.
void Wait::add_blank_files(std::vector<disk::Database>& shown, const std::string& top, const std::string& arriving) {
  searches_.at(top).for_each_blank_file([&](const std::string& path) {
    if (arriving.empty() || !context_.disk.stat(arriving + path.substr(top.size()))) return;
    if (disk::has_writer(context_.disk, path) && std::ranges::count(shown, path, &disk::Database::path) == 0)
      shown.push_back({path});
  });
}

// A folder that cannot be listed has only signed files if no name in it has changed since its tree was placed.
bool Wait::has_no_database(const Home& home, const std::string& folder, const std::string& arriving) const {
  const auto is_database = [&](const std::string& path) {
    const auto file = context_.disk.open(path, disk::Access::read);
    return file ? disk::is_database(**file, path) : disk::has_database_name(path);
  };
  const auto placed = context_.disk.stat(home.folder);
  const std::string relative = folder.substr(std::min(folder.size(), home.top.size() + 1));
  const auto first = shown_ ? shown_->tree.find(relative) : std::nullopt;
  if (!placed || !first || shown_->tree.entries()[*first].kind != bundle::Entry::Kind::folder) return false;
  const std::vector<bundle::Entry>& all = shown_->tree.entries();
  for (std::uint32_t at = *first; at == *first || (at < all.size() && all[at].parent >= *first); ++at) {
    const std::string name = shown_->tree.path(at), path = disk::join(home.top, name);
    if (all[at].kind == bundle::Entry::Kind::folder) {
      const auto found = context_.disk.stat(path);
      if (!found || found->modified_ns > placed->modified_ns) return false;
    } else if (is_database(path) || is_database(disk::join(arriving, name))) {
      return false;
    }
  }
  return true;
}

Status Wait::check_unlisted(const Home& home, const std::string& arriving) const {
  for (const std::string& folder : searches_.at(home.top).unlisted()) {
    if (has_no_database(home, folder, arriving)) continue;
    return failure(Error::Kind::busy,
                   "the peer cannot tell whether a program has a database open in {}, since it may not list that. Give "
                   "the folder to the peer's user, or move it out of the bundle",
                   bundle::shown(folder));
  }
  return {};
}

// An idle program holds no lock, and the process table does not show those of other users.
Status Wait::check_all_are_own(std::span<const disk::Database> databases) {
  for (const disk::Database& database : databases) {
    if (!disk::hides_writers(context_.disk, database.path)) continue;
    const auto file = context_.disk.open(database.path, disk::Access::read);
    const bool is_anothers =
        file ? (*file)->bar(std::array{file->get()}, disk::Bars::writers)->found(0) == disk::Writers::unseen
             : file.error().kind == Error::Kind::denied &&
                   (database.write_ahead || disk::has_database_name(database.path));
    if (!is_anothers || context_.disk.may_lack_modes(database.path)) continue;
    return failure(Error::Kind::busy,
                   "the peer cannot tell whether a program has the database {} open, since it does not own that or "
                   "cannot read it. Give it to the peer's user, or close it and move it out of the bundle",
                   bundle::shown(database.path));
  }
  return {};
}

Status Wait::check_all_give_leases(std::span<const disk::Database> databases) {
  for (const disk::Database& database : databases) {
    if (disk::is_empty_file(context_.disk, database.path) || !disk::hides_writers(context_.disk, database.path))
      continue;
    if (disk::has_writer(context_.disk, database.path) || !context_.disk.stat(database.path)) continue;
    return failure(Error::Kind::busy,
                   "the peer cannot tell whether a program has had the database {} open since before its folder became "
                   "a link. It carries on once this machine has been restarted, or the database has been moved away",
                   bundle::shown(database.path));
  }
  return {};
}

Result<Leases> Wait::lease(std::span<const disk::Database> databases, disk::Bars bars) {
  Leases leases;
  std::vector<disk::File*> files;
  for (const disk::Database& database : databases) {
    auto file = context_.disk.open(database.path, disk::Access::read);
    if (!file && file.error().kind == Error::Kind::io) return tl::unexpected(file.error());
    if (!file) continue;
    files.push_back(leases.files_.emplace_back(std::move(*file)).get());
    leases.paths_.push_back(database.path);
  }
  for (int look = 1; !files.empty(); ++look) {
    leases.barrier_.reset();
    leases.barrier_ = files.front()->bar(files, bars);
    const std::optional<std::size_t> at = leases.first_found(disk::Writers::some);
    if (!at) break;
    if (look == kLooksMax) {
      holder_ = {leases.paths_[*at], bars};
      return tl::unexpected(held_by(leases.paths_[*at], bars).error());
    }
    leases.barrier_->keep_up(kLookEvery);
  }
  return leases;
}

Result<Leases> Wait::pass(const std::string& arriving, const std::string& way_out, bool moves_files) {
  holder_.reset();
  const std::string path = disk::join(context_.config.out, name_);
  const auto found = context_.disk.stat(path);  // whatever is real there is about to move, even beside a pointer
  const std::optional<Home> linked = found && found->kind != disk::Kind::link
                                         ? std::nullopt
                                         : KESTREL_TRY(records::linked_home(context_.disk, path, name_));
  const std::string top = linked ? linked->top : path;
  // With no links, the name that programs knew an adopted tree by leads to no later one.
  const bool draining = linked && found && is_draining(*linked), known_by_name = !linked || draining;
  closed_.erase(top);

  std::vector<disk::Database> shown;
  if (known_by_name || context_.config.database_wait) shown = KESTREL_TRY(databases_in(top, known_by_name));
  if (context_.config.database_wait && !known_by_name && !arriving.empty())
    KESTREL_TRY(check_unlisted(*linked, arriving));
  // With no next version there is no other folder for a log to go to, and withdrawn files must not stay.
  if (!known_by_name && !arriving.empty() && context_.disk.stat(top).value_or(disk::Stat{}).kind == disk::Kind::folder)
    KESTREL_TRY(check_all_are_own(shown));
  if (!known_by_name && context_.config.database_wait) add_blank_files(shown, top, arriving);
  if (draining) KESTREL_TRY(check_all_give_leases(shown));
  std::vector<disk::Database> all = KESTREL_TRY(in_replaced_trees({top, arriving, way_out}));
  all.insert(all.end(), shown.begin(), shown.end());

  const bool wary = moves_files || (draining && std::ranges::any_of(shown, &disk::Database::write_ahead)) ||
                    std::ranges::any_of(all, std::bind_front(is_written, std::ref(context_.disk))) ||
                    KESTREL_TRY(turns_to_write_ahead(shown, top, arriving));
  // Its lease holds nobody up, but makes the switch take the way of a tree with databases.
  if (all.empty() && linked && expected_ && !arriving.empty()) all.push_back({disk::join(arriving, *expected_)});
  const disk::Bars bars = wary ? disk::Bars::everyone : disk::Bars::writers;
  // Those for which there are no descriptors to spare get one look, and the shown tree's come last.
  const std::size_t most = leases_max();
  std::span<const disk::Database> rest = all;
  for (; rest.size() > most; rest = rest.subspan(std::min(most, rest.size() - most)))
    KESTREL_TRY(lease(rest.first(std::min(most, rest.size() - most)), bars));
  return lease(rest, bars);
}

Status Wait::recheck() {
  if (!holder_) return {};
  const Holder holder = *std::exchange(holder_, std::nullopt);
  KESTREL_TRY(lease(std::array{disk::Database{holder.path}}, holder.bars));
  return {};
}

}  // namespace kestrel::store
