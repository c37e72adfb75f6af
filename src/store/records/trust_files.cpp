#include "store/records/trust_files.hpp"

#include <bit>

#include "store/records/paths.hpp"
#include "store/records/records.hpp"
#include "store/records/state_folder.hpp"

namespace kestrel::records {
namespace {

constexpr std::string_view kMachinesLine = "kestrel machines 1\n";
constexpr const char *kVoidedSuffix = ".voided", *kOwnSuffix = ".revoked", *kListedSuffix = ".listed";
constexpr std::size_t kRoomBytes = 512 << 10;  // enough to list 5,000 members three times over
constexpr std::size_t kRoomBytesMin = 4 << 10, kFreePerRoomByte = 16;

std::string room_path(const std::string& state) { return disk::join(state, "room-for-trust"); }

// It is written in place, which takes no new block.
Status save_in_room(disk::FileSystem& disk, const std::string& state, ByteView records) {
  Bytes bytes;
  Writer(bytes).fixed(static_cast<std::uint32_t>(records.size()));
  Writer(bytes).raw(records);
  const auto file = KESTREL_TRY(disk.open(room_path(state), disk::Access::write));
  if (bytes.size() > KESTREL_TRY(disk.stat(room_path(state))).size)
    return failure(Error::Kind::no_space, "the trust records have outgrown their room");
  KESTREL_TRY(file->write(0, bytes));
  return file->sync();
}

Result<Bytes> read_room(disk::FileSystem& disk, const std::string& state) {
  const auto file = KESTREL_TRY(disk.open(room_path(state), disk::Access::read));
  std::array<std::uint8_t, sizeof(std::uint32_t)> size{};
  KESTREL_TRY(disk::read_exactly(*file, 0, size));
  Bytes records(std::min<std::size_t>(Reader(size).fixed<std::uint32_t>(), kRoomBytes));
  KESTREL_TRY(disk::read_exactly(*file, size.size(), records));
  return records;
}

std::set<trust::Key> read_machines(disk::FileSystem& disk, const std::string& path) {
  const Bytes bytes = read_trust_file(disk, path);
  Reader in(bytes);
  std::set<trust::Key> machines;
  if (as_text(in.raw(kMachinesLine.size())) != kMachinesLine) return machines;
  while (in.left() >= sizeof(trust::Key)) machines.insert(in.array<sizeof(trust::Key)>());
  return machines;
}

Status save_machines(disk::FileSystem& disk, const std::string& path, const std::set<trust::Key>& machines) {
  if (machines == read_machines(disk, path)) return {};
  Bytes bytes = to_bytes(as_bytes(kMachinesLine));
  for (const trust::Key& machine : machines) Writer(bytes).raw(machine);
  return disk::replace_file(disk, path, bytes, disk::Access::create_private);
}

// By one trust file, as it is and as it has been.
std::set<trust::Key> read_voided(disk::FileSystem& disk, const std::string& state, const std::string& path,
                                 const trust::Records& records) {
  std::set<trust::Key> machines = read_machines(disk, path + kVoidedSuffix);
  if (records.retired().empty()) return machines;
  const auto saved = trust::Records(records.fleet(), records.recovery()).merged(read_trust_file(disk, path));
  const auto is_decided = [&](const trust::Key& machine) { return records.has_ruled_on(machine); };
  if (saved && !std::ranges::all_of((*saved)->revoked(), is_decided)) {
    std::ranges::copy_if((*saved)->worth_upholding(read_own_id(disk, state).value_or(trust::Key{})),
                         std::inserter(machines, machines.end()),
                         std::bind_front(&trust::Records::is_revoked_for_good, *saved));
  }
  std::erase_if(machines, is_decided);
  return machines;
}

trust::Keys read_all_voided(disk::FileSystem& disk, const std::string& state, const trust::Records& records) {
  const trust::Keys upheld = records.upheld();
  std::set<trust::Key> all(upheld.begin(), upheld.end());
  for (const std::string& path : trust_paths(state, records.fleet()))
    all.merge(read_voided(disk, state, path, records));
  return {all.begin(), all.end()};
}

// Null if the file is damaged or cannot be read.
trust::SharedRecords with_file(disk::FileSystem& disk, const std::string& path, const trust::Records& known) {
  const Result<Bytes> bytes = disk::read_file(disk, path, trust::kRecordsBytesMax);
  if (bytes ? bytes->empty() : bytes.error().kind != Error::Kind::not_found) return nullptr;
  return known.merged(bytes ? ByteView(*bytes) : ByteView{}).value_or(nullptr);
}

}  // namespace

Result<SavedIdentity> read_identity(disk::FileSystem& disk, const std::string& state) {
  SavedIdentity saved;
  const auto file = disk.open(paths::identity(state), disk::Access::read);
  if (!file && file.error().kind == Error::Kind::not_found) return saved;
  if (!file) return tl::unexpected(file.error());
  const auto scan = [&](Unreadable unreadable) {
    return Records(Records::Kind::identity).scan(**file, unreadable, [&](std::uint64_t, ByteView body) {
      if (body.size() >= sizeof(crypto::Secret)) saved.key = Reader(body).array<sizeof(crypto::Secret)>();
    });
  };
  const Result<bool> scanned = scan(Unreadable::fail);
  if (!scanned && scan(Unreadable::skip) && saved.key) return saved;
  if (!scanned) {
    return failure(scanned.error().kind, "{}. If this lasts, remove that file: the peer then takes a new identity",
                   scanned.error().message);
  }
  saved.sound = *scanned;
  return saved;
}

// Disks lose whole sectors, so each copy has one to itself.
Status save_identity(disk::FileSystem& disk, const std::string& state, const crypto::Secret& key) {
  Bytes body(key.begin(), key.end()), framed;
  body.resize(kSectorBytes - Records::kHeaderBytes);
  Records(Records::Kind::identity).append(framed, body, kSturdyCopies);
  return disk::replace_file(disk, paths::identity(state), framed, disk::Access::create_private);
}

std::string trust_path(const std::string& state, const crypto::PublicKey& fleet, TrustFile file) {
  return disk::join(state, fmt::format("trust-{}{}", to_hex(ByteView(fleet).first(4)),
                                       file == TrustFile::signed_here ? ".signed" : ""));
}

Bytes read_trust_file(disk::FileSystem& disk, const std::string& path) {
  return disk::read_file(disk, path, trust::kRecordsBytesMax).value_or(Bytes{});
}

std::array<std::string, 3> trust_paths(const std::string& state, const crypto::PublicKey& fleet) {
  const std::string heard = trust_path(state, fleet, TrustFile::heard);
  return {heard, trust_path(state, fleet, TrustFile::signed_here), damaged_copy_of(heard)};
}

trust::SharedRecords read_trust(disk::FileSystem& disk, const std::string& state, trust::SharedRecords known) {
  for (const std::string& path : trust_paths(state, known->fleet())) {
    if (trust::SharedRecords more = with_file(disk, path, *known)) known = std::move(more);
  }
  for (const Bytes& spare : {read_trust_file(disk, spare_copy_of(trust_path(state, known->fleet(), TrustFile::heard))),
                             read_room(disk, state).value_or(Bytes{})}) {
    if (!spare.empty() && trust::Summary::of(spare) != known->summary()) known = known->merged(spare).value_or(known);
  }
  if (known->retired().empty()) return known;
  const trust::Keys voided = read_all_voided(disk, state, *known);
  return voided.empty() ? known : known->upholding(voided, read_own_id(disk, state).value_or(trust::Key{}));
}

bool is_trust_file_damaged(disk::FileSystem& disk, const std::string& path, const trust::Records& known) {
  return with_file(disk, path, known) == nullptr;
}

trust::SharedRecords take_over_trust(disk::FileSystem& disk, const std::string& state, trust::SharedRecords known) {
  const std::string heard = trust_path(state, known->fleet(), TrustFile::heard);
  // Earlier releases left them open to all.
  for (const disk::Entry& entry : disk.list(state).value_or(std::vector<disk::Entry>{})) {
    const std::string path = disk::join(state, entry.name);
    const std::uint32_t mode = path.starts_with(heard) ? disk.stat(path).value_or(disk::Stat{}).mode : 0;
    if ((mode & 0077) == 0 || entry.kind != disk::Kind::file) continue;
    if (const auto file = disk.open(path, disk::Access::read)) std::ignore = (*file)->set_mode(mode & 0700);
  }
  trust::SharedRecords more = with_file(disk, heard, *known);
  if (!more) std::ignore = disk.rename(heard, damaged_copy_of(heard));
  return read_trust(disk, state, more ? std::move(more) : std::move(known));
}

Status save_trust(disk::FileSystem& disk, const std::string& state, const trust::Records& records, TrustFile file) {
  const std::string path = trust_path(state, records.fleet(), file);
  std::set<trust::Key> voided = read_voided(disk, state, path, records);
  std::ranges::copy(records.upheld(), std::inserter(voided, voided.end()));
  const auto save = [&](const std::string& as) {
    return disk::replace_file(disk, as, records.bytes(), disk::Access::create_private);
  };
  Status saved = save_machines(disk, path + kVoidedSuffix, voided);
  if (saved) saved = save(path);
  if (file != TrustFile::heard) return saved;
  if (!saved && !std::ranges::equal(read_room(disk, state).value_or(Bytes{}), records.bytes()))
    std::ignore = save_in_room(disk, state, records.bytes());
  return saved ? save(spare_copy_of(path)) : saved;
}

void set_room_aside_for_trust(disk::FileSystem& disk, const std::string& state) {
  const std::uint64_t affordable = std::bit_floor(disk.free_bytes(state).value_or(0) / kFreePerRoomByte);
  const std::size_t size = std::clamp<std::uint64_t>(affordable, kRoomBytesMin, kRoomBytes);
  const std::uint64_t had = disk.stat(room_path(state)).value_or(disk::Stat{}).size;
  if (had >= size) return;
  Result<Bytes> bytes = had > 0 ? disk::read_file(disk, room_path(state), size) : Bytes(sizeof(std::uint32_t));
  if (!bytes) return;
  bytes->resize(size, 0xff);  // a sparse copy would make a hole of zeros
  std::ignore = disk::replace_file(disk, room_path(state), *bytes, disk::Access::create_private);
}

VoidedRevocations find_voided_revocations(disk::FileSystem& disk, const std::string& state,
                                          const trust::Records& records) {
  const std::string signed_here = trust_path(state, records.fleet(), TrustFile::signed_here);
  const std::set<trust::Key> own = read_machines(disk, signed_here + kOwnSuffix);
  VoidedRevocations voided;
  // Also those that this machine does not uphold, since it is among them.
  for (const trust::Key& machine : records.upholding(read_all_voided(disk, state, records), {})->upheld())
    (own.contains(machine) ? voided.own : voided.doubtful).push_back(machine);
  return voided;
}

Status note_own_decision(disk::FileSystem& disk, const std::string& state, const crypto::PublicKey& fleet,
                         const trust::Decision& decision) {
  if (decision.charter) return {};  // a replacement repeats a thief's too
  const auto add = [&](const char* suffix, const trust::Keys& machines) {
    const std::string path = trust_path(state, fleet, TrustFile::signed_here) + suffix;
    std::set<trust::Key> all = read_machines(disk, path);
    all.insert(machines.begin(), machines.end());
    return save_machines(disk, path, all);
  };
  KESTREL_TRY(add(kOwnSuffix, decision.revoked));
  return add(kListedSuffix, decision.listed);
}

std::set<trust::Key> read_listed_here(disk::FileSystem& disk, const std::string& state,
                                      const crypto::PublicKey& fleet) {
  return read_machines(disk, trust_path(state, fleet, TrustFile::signed_here) + kListedSuffix);
}

Status check_has_heard(const trust::Records& records, const trust::Basis& basis, std::string_view what) {
  if (records.covers(basis)) return {};
  return failure(
      Error::Kind::bad_input,
      "this state folder has not heard of a revocation that {} names, so the revoked machine could get this. "
      "Let a peer on it hear from the fleet first. If kestrel revoke was cut short, run that again. If no machine has "
      "heard of it, delete the lines policy and checksum from fleet.toml, and revoke every lost machine again",
      what);
}

}  // namespace kestrel::records
