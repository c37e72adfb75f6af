#include "store/records/pointer.hpp"

#include "bundle/names.hpp"
#include "store/records/paths.hpp"
#include "store/records/records.hpp"

namespace kestrel::records {
namespace {

constexpr std::string_view kNotePrefix = "_link.";

// Not in the workshop, which is closed to other users, who may run `verify`.
std::string note_path(const std::string& path) {
  return disk::join(disk::parent_of(path), std::string(kNotePrefix) + disk::name_of(path) + paths::kLabelMark);
}

std::string path_in_out(const Pointer& it) { return disk::join(it.home.out(), disk::name_of(it.home.top)); }

std::string pointer_path(const Pointer& it) {
  return disk::join(disk::join(it.links, kPointersFolder), disk::name_of(it.home.top));
}

std::string draft_path(const Pointer& it) { return pointer_path(it) + paths::kLabelMark; }

std::string fixed_text(const Pointer& it) {
  const std::string text = fmt::format("{0}/{1}/{1}", kPointersFolder, disk::name_of(it.home.top));
  return disk::parent_of(it.name()) == it.links ? text : disk::join(it.links, text);
}

bool is_same_folder(disk::FileSystem& disk, const std::string& one, const std::string& other) {
  return one == other || disk.resolve(one).value_or(one) == disk.resolve(other).value_or(other);
}

Status make_draft(disk::FileSystem& disk, const Pointer& it) {
  if (!disk.stat(it.links)) KESTREL_TRY(disk::make_own_folder(disk, disk::parent_of(it.links), it.links));
  KESTREL_TRY(disk::make_own_folder(disk, it.links, disk::parent_of(pointer_path(it))));
  KESTREL_TRY(disk::remove_tree(disk, draft_path(it)));
  Status made = disk.make_link(draft_path(it), it.home.folder);
  if (made || made.error().kind != Error::Kind::bad_input) return made;
  return failure(Error::Kind::bad_input,
                 "programs reach the bundles in {} by links, which {} cannot hold: give --links a folder on the "
                 "system's own disk",
                 bundle::shown(it.home.out()), bundle::shown(it.links));
}

Status use_draft(disk::FileSystem& disk, const Pointer& it) {
  KESTREL_TRY(disk.rename(draft_path(it), pointer_path(it)));
  return disk.sync_folder(disk::parent_of(pointer_path(it)));
}

// What a damaged or missing note would say, if OUT/NAME is a fixed link that leads to one of this folder's homes.
std::optional<Pointer> follow_fixed_link(disk::FileSystem& disk, const std::string& path) {
  const std::string out = disk::parent_of(path), name = disk::name_of(path), text = disk.read_link(path).value_or("");
  if (!Pointer::is_fixed_link(text, name)) return std::nullopt;
  const std::string pointer = disk::parent_of(text.starts_with('/') ? text : disk::join(out, text));
  std::optional<Home> home = Home::named(out, name, disk::name_of(disk.read_link(pointer).value_or("")));
  if (!home) return std::nullopt;
  Pointer found{std::move(*home), disk::parent_of(disk::parent_of(pointer)), true};
  return found.is_followed(disk) ? std::optional(std::move(found)) : std::nullopt;
}

}  // namespace

Result<std::optional<Pointer>> Pointer::read(disk::FileSystem& disk, const std::string& path) {
  constexpr std::uint64_t kNoteBytesMax = 8192;
  if (!KESTREL_TRY(exists(disk, note_path(path)))) return follow_fixed_link(disk, path);
  const Result<Bytes> note = disk::read_file(disk, note_path(path), kNoteBytesMax);
  if (!note && note.error().kind == Error::Kind::io) return tl::unexpected(note.error());
  const std::optional<ByteView> body = note ? Records(Records::Kind::pointer).parse(*note) : std::nullopt;
  if (!body) return follow_fixed_link(disk, path);
  Reader in(*body);
  std::optional<Home> home = Home::named(disk::parent_of(path), disk::name_of(path), std::string(as_text(in.sized())));
  std::string links(as_text(in.sized()));
  const bool is_in_out = in.varint(1) == 1;
  if (!home || !in.done()) return std::nullopt;
  return Pointer{std::move(*home), std::move(links), is_in_out};
}

Result<std::optional<Pointer>> Pointer::in_use(disk::FileSystem& disk, const std::string& path) {
  std::optional<Pointer> pointer = KESTREL_TRY(read(disk, path));
  if (!pointer || !KESTREL_TRY(exists(disk, path))) return pointer;
  const Result<std::string> text = disk.read_link(path);
  if (!text && text.error().kind == Error::Kind::io) return tl::unexpected(text.error());
  // An earlier release knows nothing of the note, and leaves one of its own with the tree that it puts there. The note
  // about that tree is written before it moves to its home.
  const bool is_used = text ? is_fixed_link(*text, disk::name_of(path))
                            : !pointer->is_in_out && KESTREL_TRY(exists(disk, pointer->home.top)) &&
                                  !KESTREL_TRY(exists(disk, origin_memo(path)));
  return is_used ? pointer : std::nullopt;
}

bool Pointer::is_fixed_link(const std::string& text, const std::string& bundle_name) {
  return ('/' + text).ends_with(fmt::format("/{0}/{1}/{1}", kPointersFolder, bundle_name));
}

std::string Pointer::name() const { return disk::join(is_in_out ? home.out() : links, disk::name_of(home.top)); }

bool Pointer::has_fixed_link(disk::FileSystem& disk) const { return disk.read_link(name()) == fixed_text(*this); }

bool Pointer::is_followed(disk::FileSystem& disk) const {
  return has_fixed_link(disk) && is_same_folder(disk, disk.read_link(pointer_path(*this)).value_or(""), home.folder) &&
         (is_in_out || !disk.stat(path_in_out(*this)));
}

void Pointer::sync(disk::FileSystem& disk) const {
  for (const std::string& path : {pointer_path(*this), name()}) std::ignore = disk.sync_folder(disk::parent_of(path));
}

Status Pointer::set(disk::FileSystem& disk) const {
  KESTREL_TRY(make_draft(disk, *this));
  // Programs that still use a former LINKS must find nothing there, rather than an old version.
  if (const auto last = KESTREL_TRY(read(disk, path_in_out(*this))); last && !is_same_folder(disk, last->links, links))
    std::ignore = last->unset(disk);  // it may be another machine's
  Bytes body, framed;
  Writer out(body);
  out.sized(as_bytes(home.name()));
  out.sized(as_bytes(links));
  out.varint(is_in_out ? 1 : 0);
  Records(Records::Kind::pointer).append(framed, body);
  KESTREL_TRY(disk::replace_file(disk, note_path(path_in_out(*this)), framed));
  return use_draft(disk, *this);
}

Status Pointer::aim(disk::FileSystem& disk) const {
  KESTREL_TRY(make_draft(disk, *this));
  return use_draft(disk, *this);
}

Status Pointer::make_fixed_link(disk::FileSystem& disk) const {
  const bool is_new = !has_fixed_link(disk);
  if (is_new) KESTREL_TRY(disk.make_link(name(), fixed_text(*this)));
  Status synced = disk.sync_folder(disk::parent_of(name()));
  if (is_new && !synced && has_fixed_link(disk))
    std::ignore = disk.remove(name());  // only making it again can help now
  return synced;
}

Status Pointer::replace_link(disk::FileSystem& disk, const std::string& draft) const {
  KESTREL_TRY(disk::remove_tree(disk, draft));
  KESTREL_TRY(disk.make_link(draft, fixed_text(*this)));
  KESTREL_TRY(disk.sync_folder(disk::parent_of(draft)));
  return disk.rename(draft, name());
}

Status Pointer::unset(disk::FileSystem& disk) const {
  const std::string pointer = pointer_path(*this);
  if (!KESTREL_TRY(exists(disk, disk::parent_of(pointer)))) return {};
  const std::string door = disk::parent_of(home.folder), nowhere = disk::join(door, "none");
  const std::string text = KESTREL_TRY(exists(disk, pointer)) ? KESTREL_TRY(disk.read_link(pointer)) : "";
  const bool is_own = !text.empty() && is_same_folder(disk, disk::parent_of(text), door);
  if (is_own && text != nowhere) KESTREL_TRY(disk.remove(pointer));
  Status synced = disk.sync_folder(disk::parent_of(pointer));
  // That removal may never become durable now. So a pointer that leads nowhere takes the name, and stays.
  if (is_own && !synced) std::ignore = disk.remove(pointer), std::ignore = disk.make_link(pointer, nowhere);
  return synced;
}

Status Pointer::forget(disk::FileSystem& disk) const {
  KESTREL_TRY(unset(disk));
  const std::string note = note_path(path_in_out(*this));
  for (const std::string& path : {note + ".new", note}) KESTREL_TRY(disk::remove_tree(disk, path));
  return disk.sync_folder(home.out());
}

Status drop_pointer(disk::FileSystem& disk, const std::string& links, const std::string& bundle_name) {
  const std::string folder = disk::join(links, kPointersFolder);
  if (!KESTREL_TRY(exists(disk, disk::join(folder, bundle_name)))) return {};
  KESTREL_TRY(disk.remove(disk::join(folder, bundle_name)));
  return disk.sync_folder(folder);
}

// The pointers' folder appears whole, so that a crash leaves this to be done again.
Status restore_pointers(disk::FileSystem& disk, const std::string& out, const std::string& links) {
  const std::string folder = disk::join(links, kPointersFolder), draft = folder + paths::kLabelMark;
  if (KESTREL_TRY(exists(disk, folder))) return {};
  std::vector<Pointer> pointers;
  for (const disk::Entry& entry : KESTREL_TRY(disk.list(out))) {
    if (!entry.name.starts_with(kNotePrefix) || !entry.name.ends_with(paths::kLabelMark)) continue;
    const std::string name = entry.name.substr(kNotePrefix.size(), entry.name.size() - kNotePrefix.size() - 1);
    std::optional<Pointer> pointer = KESTREL_TRY(Pointer::in_use(disk, disk::join(out, name)));
    if (pointer && pointer->links == links) pointers.push_back(std::move(*pointer));
  }
  if (pointers.empty()) return {};
  KESTREL_TRY(disk::remove_tree(disk, draft));
  KESTREL_TRY(disk::make_own_folder(disk, links, draft));
  for (const Pointer& it : pointers) {
    KESTREL_TRY(disk.make_link(disk::join(draft, disk::name_of(it.home.top)), it.home.folder));
    std::ignore = it.make_fixed_link(disk);  // something else may have the name
  }
  KESTREL_TRY(disk.sync_folder(draft));
  KESTREL_TRY(disk.rename(draft, folder));
  return disk.sync_folder(links);
}

Result<bool> has_name(disk::FileSystem& disk, const std::string& path) {
  return KESTREL_TRY(exists(disk, path)) || KESTREL_TRY(Pointer::read(disk, path));
}

Result<bool> is_in_reach(disk::FileSystem& disk, const std::string& path) {
  const std::optional<Pointer> pointer = KESTREL_TRY(Pointer::in_use(disk, path));
  return pointer ? pointer->is_followed(disk) : exists(disk, path);
}

std::string name_for_programs(disk::FileSystem& disk, const std::string& path) {
  const std::optional<Pointer> pointer = Pointer::in_use(disk, path).value_or(std::nullopt);
  return pointer ? pointer->name() : path;
}

}  // namespace kestrel::records
