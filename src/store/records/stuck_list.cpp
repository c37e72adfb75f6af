#include "store/records/stuck_list.hpp"

#include "store/records/paths.hpp"
#include "store/records/records.hpp"

namespace kestrel::records {
namespace {

// The file has two copies, and each is synced before the next is touched, so one is whole at any moment.
constexpr std::size_t kCopies = 2;
constexpr std::size_t kCopyBytes = StuckList::kFileBytes / kCopies;
constexpr std::size_t kBodyBytesMax = kCopyBytes - Records::kHeaderBytes;

Status write_copies(disk::File& file, ByteView copy) {
  for (std::size_t at = 0; at < kCopies; ++at) {
    KESTREL_TRY(file.write(at * kCopyBytes, copy));
    KESTREL_TRY(file.sync());
  }
  return {};
}

}  // namespace

Bytes StuckList::Content::encode() const {
  for (std::size_t problem_bytes_max = 4096;; problem_bytes_max /= 2) {
    Bytes body;
    Writer out(body);
    out.raw(publisher);
    if (!choice.empty()) {
      out.sized(ByteView{});
      out.sized(choice);
    }
    std::size_t fitting = body.size();
    for (const auto& [head, problem] : entries) {
      out.sized(head.bytes());
      out.sized(as_bytes(problem.substr(0, problem_bytes_max)));
      if (body.size() <= kBodyBytesMax) fitting = body.size();
    }
    if (fitting < body.size() && problem_bytes_max > 0) continue;
    body.resize(fitting);
    return body;
  }
}

bool StuckList::Content::is_full() const {
  constexpr std::size_t kLengthsBytes = 3;  // of a head, and of an empty problem
  std::size_t bytes = publisher.size() + choice.size() + bundle::kHeadBytesMax + 2 * kLengthsBytes;
  for (const Entry& entry : entries) bytes += entry.head.bytes().size() + kLengthsBytes;
  return bytes > kBodyBytesMax;
}

StuckList::Content StuckList::Content::parse(ByteView body) {
  Reader in(body);
  Content content{in.array<sizeof(crypto::PublicKey)>()};
  while (in.ok() && !in.done()) {
    const ByteView signed_head = in.sized();
    if (signed_head.empty()) {
      content.choice = to_bytes(in.sized());
      continue;
    }
    auto head = bundle::SignedHead::parse_any_signer(signed_head, content.publisher);
    if (!head) return {};
    content.entries.push_back({std::move(*head), std::string(as_text(in.sized()))});
  }
  return in.ok() ? content : Content{};
}

StuckList::Content StuckList::read(disk::FileSystem& disk, const std::string& state) {
  const auto file = disk.open(paths::stuck(state), disk::Access::read);
  Bytes copy(kCopyBytes);
  for (std::size_t at = 0; file && at < kCopies; ++at) {
    if (!disk::read_back(disk, **file, at * kCopyBytes, copy)) continue;
    if (const auto body = Records(Records::Kind::stuck).parse(copy)) return Content::parse(*body);
  }
  return {};
}

StuckList::StuckList(disk::FileSystem& disk, const std::string& state, const crypto::PublicKey& publisher,
                     std::optional<Bytes> choice)
    : disk_(disk), path_(paths::stuck(state)), content_(read(disk, state)) {
  if (content_.publisher != publisher) content_ = {publisher};
  if (choice) content_.choice = std::move(*choice);
  save();  // even if it is there, since a copy of the state folder may have made a hole of its blocks
  std::ignore = disk.sync_folder(state);
}

std::vector<bundle::SignedHead> StuckList::heads() const {
  const std::scoped_lock lock(mutex_);
  std::vector<bundle::SignedHead> heads;
  std::ranges::transform(content_.entries, std::back_inserter(heads), &Entry::head);
  return heads;
}

bool StuckList::is_full() const {
  const std::scoped_lock lock(mutex_);
  return content_.is_full();
}

bool StuckList::erase_up_to(const bundle::SignedHead& head) {
  return std::erase_if(content_.entries, [&](const Entry& entry) {
           return entry.head->name == head->name && !entry.head.supersedes(head);
         }) > 0;
}

void StuckList::set(const bundle::SignedHead& head, const std::string& problem) {
  const std::scoped_lock lock(mutex_);
  erase_up_to(head);
  content_.entries.push_back({head, problem});
  save();
}

void StuckList::clear(const bundle::SignedHead& head) {
  const std::scoped_lock lock(mutex_);
  if (erase_up_to(head) || !saved_) save();
}

bool StuckList::has_choice() const {
  const std::scoped_lock lock(mutex_);
  return !content_.choice.empty();
}

void StuckList::end_choice() {
  const std::scoped_lock lock(mutex_);
  if (!std::exchange(content_.choice, {}).empty()) save();
}

void StuckList::note_heard(std::span<const bundle::SignedHead> heads) {
  const std::scoped_lock lock(mutex_);
  const std::size_t before = content_.entries.size();
  for (const bundle::SignedHead& head : heads) {
    const auto covers = [&](const Entry& it) { return it.head->name == head->name && !head.supersedes(it.head); };
    if (std::ranges::none_of(content_.entries, covers)) content_.entries.push_back({head, ""});
  }
  if (content_.entries.size() != before) save();
}

void StuckList::set_hung(const std::string& name, std::optional<Entry> entry) {
  const std::scoped_lock lock(mutex_);
  hung_.erase(name);
  if (entry) hung_.emplace(name, std::move(*entry));
  save();
}

Status StuckList::save_successor_of(const bundle::SignedHead& head) {
  const std::scoped_lock lock(mutex_);
  const auto succeeds = [&](const Entry& entry) {
    return entry.head->name == head->name && entry.head.supersedes(head);
  };
  if (saved_ || std::ranges::none_of(content_.entries, succeeds)) return {};
  save();
  return saved_ || saved_.error().kind == Error::Kind::io ? saved_ : Status{};
}

Status StuckList::write() {
  const auto file =
      KESTREL_TRY(disk_.open(path_, disk_.stat(path_) ? disk::Access::write : disk::Access::create_private));
  Content all = content_;
  for (const auto& [name, entry] : hung_) all.entries.push_back(entry);
  Bytes copy;
  Records(Records::Kind::stuck).append(copy, all.encode());
  copy.resize(kCopyBytes);
  Status written = write_copies(*file, copy);
  // A file system that never writes in place, such as Btrfs, needs the old blocks back first.
  if (!written && written.error().kind == Error::Kind::no_space && file->resize(0)) {
    written = write_copies(*file, copy);
  }
  return written;
}

}  // namespace kestrel::records
