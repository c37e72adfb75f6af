#include "store/records/ledger.hpp"

#include "bundle/target.hpp"
#include "core/base/tagged.hpp"
#include "store/records/bookmark.hpp"
#include "store/records/earlier_switch.hpp"
#include "store/records/past.hpp"
#include "store/records/paths.hpp"
#include "store/records/pointer.hpp"

namespace kestrel::records {
namespace {

constexpr std::uint64_t kLogBytesMax = 256 << 10;
constexpr std::size_t kSaveBytesGoal = 32 << 10;  // a long ledger is written in fewer copies
constexpr std::size_t kTextBytesMax = 16 << 10;

// Format 1 is the same without these fields.
enum class Tag : std::uint8_t {
  waiting,
  origin,
  modified,
  repair,
  restored,
  stamps,
  formers,
  home,
  arriving,
  unshown,
  left,
  borrowed_saved,
  borrowed_decoded
};

// The lengths of runs of non-members and members, by turns.
void write_runs(Writer& out, const Bitmap& set) {
  bool members = false;
  for (std::uint32_t at = 0; at < set.size(); members = !members) {
    const std::uint32_t end = set.find(!members, at);
    out.varint(end - at);
    at = end;
  }
}

void read_runs(Reader& in, Bitmap& set) {
  bool members = false;
  for (std::uint32_t at = 0; at < set.size() && in.ok(); members = !members) {
    const std::uint32_t end = at + in.varint32(set.size() - at);
    for (; members && at < end; ++at) set.set(at);
    at = end;
  }
}

void write_text_field(Writer& out, Tag tag, const std::string& text) {
  if (!text.empty()) write_field(out, tag, as_bytes(text.substr(0, kTextBytesMax)));
}

void write_fields(Writer& out, const Ledger& ledger) {
  if (ledger.waiting) write_field(out, Tag::waiting);
  write_text_field(out, Tag::origin, ledger.origin);
  write_text_field(out, Tag::modified, ledger.modified);
  write_number_field(out, Tag::repair, static_cast<std::uint64_t>(ledger.repair));
  Bytes restored;
  for (const auto& [entry, times] : ledger.restored) {
    Writer(restored).varint(entry);
    Writer(restored).varint(times);
  }
  if (!restored.empty()) write_field(out, Tag::restored, restored);
  Bytes stamps;
  for (const std::int64_t stamp : ledger.stamps) {
    if (stamp != ledger.stamp_ns) Writer(stamps).fixed(static_cast<std::uint64_t>(stamp));
  }
  if (!stamps.empty()) write_field(out, Tag::stamps, stamps);
  Bytes formers;
  Writer list(formers);
  for (const Former& former : ledger.formers) {
    list.sized(as_bytes(former.top));
    write_runs(list, former.held);
  }
  if (!formers.empty()) write_field(out, Tag::formers, formers);
  write_text_field(out, Tag::home, ledger.home);
  write_text_field(out, Tag::arriving, ledger.arriving);
  if (ledger.unshown) write_field(out, Tag::unshown);
  Bytes left;
  for (const std::string& place : ledger.left) Writer(left).sized(as_bytes(place));
  if (!left.empty()) write_field(out, Tag::left, left);
  write_number_field(out, Tag::borrowed_saved, ledger.borrowed_saved_bytes);
  write_number_field(out, Tag::borrowed_decoded, ledger.borrowed_decoded_bytes);
}

void read_field(Ledger& ledger, Tag tag, Reader& value) {
  if (tag == Tag::waiting) ledger.waiting = true;
  if (tag == Tag::origin) ledger.origin = as_text(value.rest());
  if (tag == Tag::modified) ledger.modified = as_text(value.rest());
  if (tag == Tag::repair) ledger.repair = static_cast<Repair>(value.varint(static_cast<std::uint8_t>(Repair::staging)));
  if (tag == Tag::home || tag == Tag::arriving) {
    const std::string name(as_text(value.rest()));
    if (Home::named("", "", name)) (tag == Tag::home ? ledger.home : ledger.arriving) = name;
  }
  if (tag == Tag::unshown) ledger.unshown = true;
  if (tag == Tag::borrowed_saved) ledger.borrowed_saved_bytes = value.varint(ledger.head->total_bytes);
  if (tag == Tag::borrowed_decoded) ledger.borrowed_decoded_bytes = value.varint(ledger.borrowed_saved_bytes);
  while (tag == Tag::left && value.ok() && value.left() > 0) ledger.left.emplace(as_text(value.sized(kTextBytesMax)));
  while (tag == Tag::stamps && value.left() > 0)
    ledger.stamps.insert(static_cast<std::int64_t>(value.fixed<std::uint64_t>()));
  while (tag == Tag::restored && value.left() > 0) {
    const std::uint32_t entry = value.varint32();
    ledger.restored[entry] = value.varint32();
  }
  while (tag == Tag::formers && value.left() > 0 && ledger.formers.size() < kFormersMax) {
    ledger.formers.push_back({std::string(as_text(value.sized(kTextBytesMax))), Bitmap(ledger.held.size())});
    read_runs(value, ledger.formers.back().held);
  }
}

std::optional<bundle::VersionId> version_named(std::string_view name) {
  constexpr std::string_view kDigits = "0123456789abcdef";
  bundle::VersionId id{};
  if (name.size() != 2 * id.size() || name.find_first_not_of(kDigits) != std::string_view::npos) return std::nullopt;
  for (std::size_t i = 0; i < id.size(); ++i) {
    id[i] = static_cast<std::uint8_t>(kDigits.find(name[2 * i]) * 16 + kDigits.find(name[2 * i + 1]));
  }
  return id;
}

// The home that the staged tree has gone to, if it has. An earlier release's has been given an adoptive one.
Result<std::optional<Home>> find_placed(disk::FileSystem& disk, const Ledger& ledger) {
  const std::string out = disk::parent_of(ledger.path);
  if (KESTREL_TRY(exists(disk, paths::staged(out, ledger.head)))) return std::nullopt;
  std::optional<Home> found;
  for (Home& home : KESTREL_TRY(list_homes(disk, out, ledger.head->name))) {
    if (ledger.arriving.empty() ? home.adopted && home.is_of(ledger.head.id()) : home.name() == ledger.arriving)
      found = std::move(home);
  }
  return found;
}

Status learn_placing(disk::FileSystem& disk, const std::string& state, Ledger& ledger) {
  const std::optional<Home> home = KESTREL_TRY(find_placed(disk, ledger));
  if (!home && !(ledger.arriving.empty() && KESTREL_TRY(earlier_switch_was_made(disk, state, ledger)))) return {};
  std::ignore =
      disk.sync_folder(home ? home->folder : disk::parent_of(ledger.path));  // or a power cut could take it back
  ledger.unshown = home && !ledger.in_out();
  ledger.place = Place::installed;
  ledger.home = home ? home->name() : "";
  ledger.arriving.clear();
  ledger.switching = ledger.complete = false;
  ledger.problem = "its install was cut short: the peer checks the files, and finishes it";
  return {};
}

// Where there are no links, an earlier release may have moved the tree from its home to OUT/NAME.
Status learn_showing(disk::FileSystem& disk, Ledger& ledger) {
  const Home home = ledger.home_named(ledger.home);
  const std::optional<Home> linked = KESTREL_TRY(linked_home(disk, ledger.path, ledger.head->name));
  const bool moved = !linked && !KESTREL_TRY(exists(disk, home.top)) && KESTREL_TRY(exists(disk, home.folder)) &&
                     KESTREL_TRY(exists(disk, ledger.path));
  if (!moved && !(linked && linked->top == home.top && KESTREL_TRY(is_in_reach(disk, ledger.path)))) return {};
  std::ignore = disk.sync_folder(disk::parent_of(ledger.path));
  if (const auto pointer = KESTREL_TRY(Pointer::in_use(disk, ledger.path))) pointer->sync(disk);
  if (moved) ledger.home.clear();
  ledger.unshown = false;
  ledger.repair = Repair::none;
  ledger.complete = ledger.held.all();  // it was proven just before
  ledger.problem.clear();
  return {};
}

// The files of a rollback lie in the state folder, and go wherever that is moved or restored to.
void follow_state_folder(disk::FileSystem& disk, const std::string& state, Ledger& ledger) {
  const Past past(disk, state, ledger.head->name);
  const std::string own = past.files_path(ledger.head->number);
  const std::string ending = own.substr(paths::publisher(state).size());
  if (!ledger.origin.ends_with(paths::publisher("/") + ending)) return;
  const std::string moved = disk.resolve(own).value_or(ledger.origin);
  if (ledger.path == ledger.origin) ledger.path = moved;
  ledger.origin = moved;
}

}  // namespace

Home Ledger::home_named(const std::string& name) const {
  return Home::named(disk::parent_of(path), head->name, name).value_or(Home{});
}

Ledger Ledger::empty(const crypto::PublicKey& publisher, const bundle::SignedHead& head) {
  return {{.head = head}, publisher, Bitmap(head->segment_count)};
}

Ledger Ledger::published(const crypto::PublicKey& publisher, const bundle::SignedHead& head, const std::string& top) {
  Ledger ledger = empty(publisher, head);
  ledger.place = Place::published;
  ledger.path = ledger.origin = top;
  ledger.complete = true;
  ledger.hold_all();
  return ledger;
}

Bytes Ledger::encode() const {
  Bytes body;
  Writer out(body);
  out.raw(publisher);
  out.sized(head.bytes());
  // A power cut can take back a move that has missed its sync.
  out.u8(static_cast<std::uint8_t>(switching ? Place::staged : place));
  out.u8(switching || complete ? 1 : 0);
  out.u8(indexed ? 1 : 0);
  out.sized(as_bytes(path));
  out.sized(as_bytes(problem.substr(0, kTextBytesMax)));
  out.varint(saved_bytes);
  out.varint(decoded_bytes);
  out.varint(0);  // format 1 had an inode's number here
  out.fixed(static_cast<std::uint64_t>(stamp_ns));
  out.fixed(static_cast<std::uint64_t>(proven_ns));
  write_runs(out, held);
  write_fields(out, *this);
  return body;
}

Result<Ledger> Ledger::parse(ByteView body) {
  Reader in(body);
  const auto key = in.array<sizeof(crypto::PublicKey)>();
  Ledger ledger = empty(key, KESTREL_TRY(bundle::SignedHead::parse_any_signer(in.sized(), key)));
  ledger.place = static_cast<Place>(in.varint(static_cast<std::uint8_t>(Place::seed)));
  const bool to_install = ledger.place == Place::staged && !ledger.head->withdrawn;
  (to_install ? ledger.switching : ledger.complete) = in.varint(1) != 0;
  ledger.indexed = in.varint(1) != 0;
  ledger.path = as_text(in.sized(kTextBytesMax));
  ledger.problem = as_text(in.sized(kTextBytesMax));
  ledger.saved_bytes = in.varint(ledger.head->total_bytes);
  ledger.decoded_bytes = in.varint(ledger.saved_bytes);
  in.varint();
  ledger.stamp_ns = static_cast<std::int64_t>(in.fixed<std::uint64_t>());
  ledger.proven_ns = static_cast<std::int64_t>(in.fixed<std::uint64_t>());
  if (ledger.stamp_ns != 0) ledger.stamps.insert(ledger.stamp_ns);
  read_runs(in, ledger.held);
  read_fields<Tag>(in, [&](Tag tag, Reader& value) { read_field(ledger, tag, value); });
  if (!in.done()) return failure(Error::Kind::damaged, "the ledger of {} is malformed", ledger.head->name);
  return ledger;
}

void Ledger::hold_all() {
  for (std::uint32_t segment = 0; segment < held.size(); ++segment) held.set(segment);
  saved_bytes = decoded_bytes = head->total_bytes;
}

void Ledger::borrow_from(const Ledger& other) {
  if (whole() || (!path.empty() && !waiting) || !bundle::are_twins(*head, *other.head) ||
      !head.supersedes(other.head) || !bundle::may_precede(other.head, head))
    return;
  borrowed_saved_bytes = std::max({borrowed_saved_bytes, other.saved_bytes, other.borrowed_saved_bytes});
  borrowed_decoded_bytes = std::max({borrowed_decoded_bytes, other.decoded_bytes, other.borrowed_decoded_bytes});
}

const bundle::SignedHead* newest_whole(std::span<const Ledger> ledgers, const std::string& name) {
  const bundle::SignedHead* newest = nullptr;
  for (const Ledger& it : ledgers) {
    if (it.head->name == name && it.whole() && (newest == nullptr || it.head.supersedes(*newest))) newest = &it.head;
  }
  return newest;
}

Result<Ledger> read_saved_ledger(disk::FileSystem& disk, const std::string& state, const std::string& folder_name,
                                 Unreadable unreadable) {
  const auto id = version_named(folder_name);
  if (!id) return failure(Error::Kind::not_found, "{} is not the folder of a version", folder_name);
  const std::string path = paths::ledger(paths::version(state, *id));
  const Bytes body = KESTREL_TRY(Records(Records::Kind::ledger, *id).read_last(disk, path, unreadable));
  Ledger ledger = KESTREL_TRY(Ledger::parse(body));
  if (ledger.head.id() != *id) return failure(Error::Kind::damaged, "{} belongs to another version", path);
  follow_state_folder(disk, state, ledger);
  if (ledger.complete && is_found_flawed(disk, state, *id)) {
    ledger.complete = false;
    ledger.problem = "verify has found its files to differ. The peer reads them again when it runs";
  }
  return ledger;
}

Status learn_switch(disk::FileSystem& disk, const std::string& state, Ledger& ledger) {
  if (ledger.switching) KESTREL_TRY(learn_placing(disk, state, ledger));
  if (!ledger.is_pending()) return {};
  if (!ledger.home.empty()) return learn_showing(disk, ledger);
  ledger.repair = Repair::none;  // an earlier release has made the exchange
  return {};
}

Result<Ledger> read_ledger(disk::FileSystem& disk, const std::string& state, const std::string& folder_name) {
  Ledger ledger = KESTREL_TRY(read_saved_ledger(disk, state, folder_name));
  KESTREL_TRY(learn_switch(disk, state, ledger));
  return ledger;
}

SavedVersion::SavedVersion(disk::FileSystem& disk, const std::string& state, Ledger ledger)
    : disk_(disk), folder_(paths::version(state, ledger.head.id())), ledger_(std::move(ledger)) {}

Status SavedVersion::make_folder() {
  if (folder_durable_ && disk_.stat(folder_)) return {};
  KESTREL_TRY(disk::make_folders(disk_, disk::parent_of(folder_)));
  // An empty one may be the work of a process whose sync then failed.
  if (const auto entries = disk_.list(folder_); entries && entries->empty()) std::ignore = disk_.remove(folder_);
  Status made = disk_.make_private_folder(folder_);  // it will hold the bundle's names and some of its bytes
  if (!made && made.error().kind != Error::Kind::exists) return made;
  if (made) {
    close();
    ledger_.indexed = false;
  }
  // Even a folder that was there may be the work of a process that was killed before its sync.
  Status synced = disk_.sync_folder(disk::parent_of(folder_));
  if (made && !synced) std::ignore = disk_.remove(folder_);  // only making it again can make it durable now
  folder_durable_ = synced.has_value();
  return synced;
}

Status SavedVersion::save() {
  const Bytes body = ledger_.encode();
  Bytes records;
  Records(Records::Kind::ledger, head().id())
      .append(records, body, std::clamp<std::size_t>(kSaveBytesGoal / body.size(), 2, kSturdyCopies));
  Status saved = log_ && log_bytes_ < kLogBytesMax ? append(records) : rewrite(records);
  if (!saved) close();
  return saved;
}

Status SavedVersion::append(ByteView records) {
  KESTREL_TRY(log_->write(log_bytes_, records));
  log_bytes_ += records.size();
  return log_->sync();
}

Status SavedVersion::rewrite(ByteView records) {
  KESTREL_TRY(make_folder());
  KESTREL_TRY(disk::replace_file(disk_, paths::ledger(folder_), records));
  std::ignore = disk_.open(paths::label(folder_, *head()), disk::Access::create);  // after the ledger, and never before
  log_ = KESTREL_TRY(disk_.open(paths::ledger(folder_), disk::Access::write));
  log_bytes_ = records.size();
  return {};
}

}  // namespace kestrel::records
