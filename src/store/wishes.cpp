#include "store/wishes.hpp"

#include <utility>

#include "bundle/names.hpp"
#include "bundle/target.hpp"
#include "store/dates.hpp"
#include "store/installer.hpp"
#include "store/modes.hpp"
#include "store/paths.hpp"
#include "store/proof.hpp"
#include "store/records.hpp"
#include "store/replaced.hpp"
#include "store/state_folder.hpp"

namespace kestrel::store {
namespace {

enum class Body : std::uint8_t { wish, heritage, outgoing };

// A bundle's name may end in ".new", which replace_file uses, so the record has an ending of its own.
std::string path_in(const std::string& folder, const std::string& bundle_name) {
  return disk::join(disk::join(folder, "access"), bundle_name + ".record");
}

void write(Writer& out, std::optional<std::uint32_t> group) { out.varint(group ? std::uint64_t{*group} + 1 : 0); }

void write(Writer& out, const disk::AccessList& rules) {
  out.varint(rules.size());
  for (const disk::AccessRule& rule : rules) {
    out.varint(rule.kind == disk::AccessRule::Kind::group ? 1 : 0);
    out.varint(rule.id);
    out.varint(rule.bits);
  }
}

void write(Writer& out, const Heritage& heritage) {
  out.varint(static_cast<std::uint8_t>(heritage.kind));
  out.varint(heritage.peer_group);
  write(out, heritage.group);
  out.varint(heritage.closed);
  write(out, heritage.rules);
  out.varint(heritage.undated_until_ns);
}

void write(Writer& out, const Wish& wish) {
  out.varint(wish.closed);
  write(out, wish.group);
  write(out, wish.public_rules);
  write(out, wish.private_rules);
  if (wish.inherits) write(out, *wish.inherits);
}

std::optional<std::uint32_t> read_group(Reader& in) {
  const std::uint32_t group = in.varint32();
  return group == 0 ? std::nullopt : std::optional(group - 1);
}

disk::AccessList read_rules(Reader& in) {
  using Kind = disk::AccessRule::Kind;
  disk::AccessList rules(in.varint(in.left()));
  for (disk::AccessRule& rule : rules)
    rule = {in.varint(1) == 1 ? Kind::group : Kind::user, in.varint32(), in.varint32(7)};
  return rules;
}

Heritage read_heritage(Reader& in) {
  return {static_cast<Heritage::Kind>(in.varint(static_cast<std::uint8_t>(Heritage::Kind::unrecorded))),
          in.varint32(),
          read_group(in),
          in.varint32(Permit::kGroup | Permit::kOthers),
          read_rules(in),
          static_cast<std::int64_t>(in.varint(INT64_MAX))};
}

Wish read_wish(Reader& in) {
  Wish wish{in.varint32(Permit::kAll), read_group(in), read_rules(in), read_rules(in)};
  if (in.left() > 0) wish.inherits = read_rules(in);
  return wish;
}

}  // namespace

bool AccessRecord::is_plain() const {
  const auto plain = [](const Heritage& it) {
    return it.kind == Heritage::Kind::open && !it.group && it.rules.empty();
  };
  return wishes.empty() && heritage && plain(*heritage) && (!outgoing || plain(outgoing->second));
}

Bytes AccessRecord::framed() const {
  const Records records(Records::Kind::access);
  Bytes result;
  const auto add = [&](Body kind, const auto& fill) {
    Bytes body;
    Writer out(body);
    out.varint(static_cast<std::uint8_t>(kind));
    fill(out);
    records.append(result, body);
  };
  for (const auto& wish : wishes) {
    add(Body::wish, [&](Writer& out) {
      out.sized(as_bytes(wish.first));
      write(out, wish.second);
    });
  }
  if (outgoing) {
    add(Body::outgoing, [&](Writer& out) {
      out.varint(outgoing->first);
      write(out, outgoing->second);
    });
  }
  if (heritage) add(Body::heritage, [&](Writer& out) { write(out, *heritage); });  // last, so a cut file lacks it
  return result;
}

void AccessRecord::parse(ByteView body) {
  Reader in(body);
  const auto kind = static_cast<Body>(in.varint(static_cast<std::uint8_t>(Body::outgoing)));
  if (kind == Body::wish) {
    const std::string relative(as_text(in.sized()));
    Wish wish = read_wish(in);
    if (in.done()) wishes.erase(relative);
    if (in.done() && wish != Wish{}) wishes.emplace(relative, std::move(wish));
  } else if (kind == Body::heritage) {
    if (Heritage given = read_heritage(in); in.done()) heritage = std::move(given);
  } else {
    const std::uint64_t inode = in.varint();
    if (Heritage given = read_heritage(in); in.done()) outgoing = {inode, std::move(given)};
  }
}

Wishes::Wishes(const Context& context, const std::string& bundle_name)
    : context_(context),
      disk_(context.disk),
      top_(disk::join(context.config.out, bundle_name)),
      path_(path_in(paths::workshop(context.config.out), bundle_name)),
      spare_path_(path_in(context.config.state, bundle_name)),
      mark_path_(disk::join(context.config.state, "unsaved-access@" + bundle_name)) {}

// Adds a file to the record, and returns whether it is whole.
Result<bool> Wishes::read(const std::string& path, AccessRecord& record) const {
  const auto file = disk_.open(path, disk::Access::read);
  if (!file) return means_absent(file.error()) ? Result<bool>(false) : tl::unexpected(file.error());
  AccessRecord found;
  const auto visit = [&](std::uint64_t /*offset*/, ByteView body) { found.parse(body); };
  const bool sound = KESTREL_TRY(Records(Records::Kind::access).scan(**file, Unreadable::skip, visit));
  if (!sound || !found.heritage) {  // it may have lost a wish, so it opens nothing
    record.wishes.merge(found.wishes);
    return false;
  }
  record = std::move(found);
  return true;
}

Result<bool> Wishes::read_copies(AccessRecord& record) const {
  const bool whole = KESTREL_TRY(read(path_, record));
  if (!whole) KESTREL_TRY(read(spare_path_, record));
  return whole;
}

Wishes::Copies Wishes::copies() const {
  return {disk_.stat(path_).value_or(disk::Stat{}), disk_.stat(spare_path_).value_or(disk::Stat{})};
}

Status Wishes::load(bool is_private) {
  is_installed_.reset();
  now_ = KESTREL_TRY(Heritage::of(disk_, disk::parent_of(top_), Heritage::Kind::open));
  if (context_.unsaved_access) {
    unsaved_ = true;
    record_ = *context_.unsaved_access;
  } else if (const Copies found = copies(); unsaved_ || found != saved_) {
    unsaved_ = true;
    record_ = {};
    const bool whole = KESTREL_TRY(read_copies(record_));
    unsaved_ = (!whole && !record_.is_plain()) || found.back() == disk::Stat{};
    saved_ = found;
  }

  const auto top = disk_.stat(top_);
  if (!top && top.error().kind == Error::Kind::io) return tl::unexpected(top.error());
  top_inode_ = top ? std::optional(top->inode) : std::nullopt;
  if (top) {
    record_.closes_all = false;
    if (disk_.stat(mark_path_)) {
      unsaved_ = true;
      if (!context_.unsaved_access) close_missing();
    }
  } else if (!context_.unsaved_access) {
    record_.closes_all = KESTREL_TRY(exists(disk_, mark_path_));
  }
  if (record_.outgoing && top && top->inode != record_.outgoing->first) {  // the number may be used again
    record_.outgoing.reset();
    unsaved_ = true;
  }
  const std::optional<Heritage> known = record_.outgoing ? record_.outgoing->second : record_.heritage;
  guessed_ = !known || (top && is_private && known->kind == Heritage::Kind::open);
  then_ = known && !guessed_ ? *known : now(is_private ? Heritage::Kind::unrecorded : Heritage::Kind::open);
  if (guessed_) {
    if (top) then_.undated_until_ns = std::max<std::int64_t>(top->changed_ns, 0);
    if (is_private) KESTREL_TRY(find_past());
    (record_.outgoing ? record_.outgoing->second : record_.heritage.emplace()) = then_;
    unsaved_ = true;
    if (!top) std::ignore = save();  // now, so that the first switch need not wait for it
  }
  loaded_ = true;
  return {};
}

std::vector<Ledger> Wishes::ledgers_of_tree() const {
  const std::string& state = context_.config.state;
  std::vector<Ledger> ledgers;
  for (const disk::Entry& folder : disk_.list(paths::versions(state)).value_or(std::vector<disk::Entry>{})) {
    if (auto ledger = read_ledger(disk_, state, folder.name); ledger && ledger->path == top_)
      ledgers.push_back(std::move(*ledger));
  }
  return ledgers;
}

bool Wishes::is_installed() {
  if (is_installed_) return *is_installed_;
  const std::vector<Ledger> ledgers = ledgers_of_tree();  // a withdrawal's is among them once it has been carried out
  is_installed_ = std::ranges::any_of(ledgers, [&](const Ledger& ledger) {
    const auto withdraws_it = [&](const Ledger& later) { return bundle::withdraws(later.head, ledger.head); };
    return ledger.in_out() && std::ranges::none_of(ledgers, withdraws_it);
  });
  return *is_installed_;
}

void Wishes::close_missing() {
  const auto is_saved_over = [&](const disk::Stat& it) {
    return it.kind == disk::Kind::file && !is_stamped(it) && record_.heritage &&
           it.modified_ns > record_.heritage->undated_until_ns;
  };
  bool closed = false;
  for (const Ledger& ledger : ledgers_of_tree()) {
    if (!ledger.in_out()) continue;
    const auto index = read_index(disk_, context_.config.state, ledger.head);
    for (std::uint32_t entry = 1; index && entry < index->tree.entries().size(); ++entry) {
      const std::string relative = index->tree.path(entry);
      const auto found = disk_.stat(disk::join(top_, relative));
      if (found ? !is_saved_over(*found) : !means_absent(found.error())) continue;
      closed = std::exchange(record_.wishes[relative].closed, Permit::kAll) != Permit::kAll || closed;
    }
  }
  if (closed) tell_of_closing("What is missing or changed in " + bundle::shown(top_));
}

void Wishes::tell_of_closing(const std::string& what) {
  if (std::exchange(told_of_closing_, true)) return;
  context_.outputs.notify(
      Remark{fmt::format("{} is installed closed to all other users, since the disk was too full to record what had "
                         "been closed in it. Open again what they are to read",
                         what)});
}

Status Wishes::find_past() {
  const std::vector<Replaced> trees = KESTREL_TRY(list_replaced(context_, disk::name_of(top_)));
  replaced_top_.reset();
  for (const Replaced& tree : trees) {
    if (!tree.damaged) replaced_top_ = tree.top;
  }
  is_first_version_ = std::ranges::any_of(ledgers_of_tree(), [](const Ledger& ledger) {
    return ledger.place == Place::installed && ledger.head->number == 1 && ledger.head->is_private;
  });
  return {};
}

bool Wishes::was_open_to_others(const std::string& relative, const disk::Stat& stat) const {
  if (!replaced_top_) return is_first_version_;
  const auto old = disk_.stat(disk::join(*replaced_top_, relative));
  return old && old->kind == stat.kind && (Permit::shown(*old, {}).open & Permit::kOthers) == Permit::kOthers;
}

Heritage Wishes::now(Heritage::Kind kind) const {
  Heritage heritage = now_;
  heritage.kind = kind;
  return heritage;
}

Status Wishes::save() {
  if (!unsaved_) return {};
  const Bytes framed = record_.framed();
  const auto write = [&](const std::string& path) -> Status {
    KESTREL_TRY(disk::make_private_folder(disk_, disk::parent_of(path)));
    return disk::replace_file(disk_, path, framed);
  };
  // A full output folder must not hold up a switch. The next note finds that the copy is missing.
  if ((record_.is_plain() || !write(path_)) && disk_.stat(path_)) {
    KESTREL_TRY(disk_.remove(path_));
    KESTREL_TRY(disk_.sync_folder(disk::parent_of(path_)));
  }
  KESTREL_TRY(write(spare_path_));
  if (!record_.closes_all && disk_.stat(mark_path_)) {
    KESTREL_TRY(disk_.remove(mark_path_));
    KESTREL_TRY(disk_.sync_folder(context_.config.state));
  }
  unsaved_ = false;
  saved_ = copies();
  context_.unsaved_access.reset();
  return {};
}

// The file's last block mostly has room when the disk has none. Of two records on one matter, the later counts.
void Wishes::append_to_spare() {
  AccessRecord stored, news = record_;
  std::ignore = read(spare_path_, stored);
  for (const auto& [relative, wish] : stored.wishes) {
    const auto now = news.wishes.try_emplace(relative).first;  // an empty wish ends one that has been given up
    if (now->second == wish) news.wishes.erase(now);
  }
  if (news.wishes.empty() && news.heritage == stored.heritage) return;
  const Bytes framed = news.framed();
  const auto file = disk_.open(spare_path_, disk::Access::write);
  const auto before = file ? (*file)->stat() : tl::unexpected(file.error());
  if (!before) return;
  if (!(*file)->write(before->size, framed)) std::ignore = (*file)->resize(before->size);
  std::ignore = (*file)->sync();
}

// The mark is empty, and so needs no block.
void Wishes::mark_if_unsaved() {
  AccessRecord stored;
  std::ignore = read_copies(stored);
  if (stored.wishes == record_.wishes) return;
  if (disk_.open(mark_path_, disk::Access::create)) std::ignore = disk_.sync_folder(context_.config.state);
}

void Wishes::save_refused() {
  if (!context_.unsaved_access) return;
  record_ = *context_.unsaved_access;
  unsaved_ = true;
  std::ignore = save();
}

Wish Wishes::recorded(const std::string& relative) const {
  const auto found = record_.wishes.find(relative);
  Wish wish = found == record_.wishes.end() ? Wish{} : found->second;
  if (record_.closes_all) wish.closed = Permit::kAll;
  return wish;
}

Result<Wishes::Found> Wishes::see(const std::string& relative, const disk::Stat& stat) {
  const bool is_file = stat.kind == disk::Kind::file;
  if (!is_file && stat.kind != disk::Kind::folder) return Found{recorded(relative)};
  const Result<disk::AccessList> list = disk_.access_list(disk::join(top_, relative));
  if (!list)
    return means_absent(list.error()) ? Result<Found>(Found{recorded(relative)}) : tl::unexpected(list.error());
  Author author = Author::peer;
  if (is_file && !is_stamped(stat) && stat.modified_ns > then_.undated_until_ns) author = Author::program;
  if (is_file && !is_stamped(stat) && stat.owner != disk_.user().id) author = Author::other_user;
  Wish wish = recorded(relative);
  // A folder has no date to show who made it. One in a tree that the peer has not installed opens nothing.
  if (!is_file && wish != Wish{} && !is_installed()) author = Author::program;
  if (guessed_ && then_.kind == Heritage::Kind::unrecorded && !was_open_to_others(relative, stat)) {
    wish.closed |= Permit::kOthers & ~then_.closed;
  }
  return Found{learn(std::move(wish), Permit::shown(stat, *list), author, then_, now_), author != Author::other_user};
}

Result<Wishes::Found> Wishes::of(const std::string& relative, bool is_private) {
  if (!loaded_) KESTREL_TRY(load(is_private));
  const auto found = disk_.stat(disk::join(top_, relative));
  if (!found && found.error().kind == Error::Kind::io) return tl::unexpected(found.error());
  return see(relative, found.value_or(disk::Stat{}));
}

Status Wishes::walk() {
  if (shows_modes_of_mount(disk_, disk::parent_of(top_))) return {};
  for (std::vector<std::string> todo{""}; !todo.empty();) {
    const std::string relative = std::move(todo.back()), path = disk::join(top_, relative);
    todo.pop_back();
    const auto found = disk_.stat(path);
    if (!found) continue;
    if (Wish wish = KESTREL_TRY(see(relative, *found)).wish; wish != recorded(relative)) {
      unsaved_ = true;
      record_.wishes.erase(relative);
      if (wish != Wish{}) record_.wishes.emplace(relative, std::move(wish));
    }
    if (found->kind != disk::Kind::folder || disk_.is_mount_point(path)) continue;
    for (const disk::Entry& entry : disk_.list(path).value_or(std::vector<disk::Entry>{})) {
      todo.push_back(disk::join(relative, entry.name));
    }
  }
  return {};
}

Status Wishes::note(bool is_private) {
  if (is_private && lets_others_in(disk_, disk::parent_of(top_))) return {};  // it shows nobody's wishes there
  KESTREL_TRY(load(is_private));
  KESTREL_TRY(walk());
  Status saved = save();
  if (saved) return {};
  context_.unsaved_access = std::make_shared<const AccessRecord>(record_);
  if (saved.error().kind == Error::Kind::no_space) append_to_spare();
  mark_if_unsaved();
  return saved;
}

Status Wishes::note_former(const std::string& top, bool is_private) && {
  if (KESTREL_TRY(exists(disk_, top_)) || !KESTREL_TRY(exists(disk_, top))) return {};
  top_ = top;
  return note(is_private);
}

Status Wishes::note_switch(bool is_private, const std::string& staged, Heritage::Kind kind) {
  KESTREL_TRY(load(is_private));
  KESTREL_TRY(walk());
  const Heritage next = now(kind);
  decltype(record_.outgoing) outgoing;
  // A bundle of one file may keep its inode.
  if (top_inode_ && next != then_ && top_inode_ != disk_.stat(staged).value_or(disk::Stat{}).inode) {
    outgoing = {*top_inode_, then_};
  }
  unsaved_ = unsaved_ || record_.heritage != next || record_.outgoing != outgoing;
  record_.heritage = next;
  record_.outgoing = std::move(outgoing);
  KESTREL_TRY(save());
  if (record_.closes_all) tell_of_closing(bundle::shown(top_));
  return {};
}

}  // namespace kestrel::store
