#include "records/past.hpp"

#include <charconv>

#include "bundle/pages.hpp"
#include "records/paths.hpp"

namespace kestrel::records {
namespace {

constexpr std::string_view kFirstLine = "kestrel replaced 1\n", kRecordName = "replaced";
constexpr std::uint64_t kRecordBytesMax = 2ULL << 30, kTopBytesMax = 4096;

}  // namespace

Result<Replaced> Replaced::parse(ByteView record, const crypto::PublicKey& publisher) {
  Reader in(record);
  if (as_text(in.raw(kFirstLine.size())) != kFirstLine) in.fail();
  const ByteView head = in.sized(bundle::kHeadBytesMax);
  const auto successor = in.array<sizeof(crypto::Hash)>();
  const std::string top(as_text(in.sized(kTopBytesMax)));
  if (!in.ok()) return failure(Error::Kind::damaged, "the record of a replaced version is damaged");
  bundle::SignedHead parsed = KESTREL_TRY(bundle::SignedHead::parse_any_signer(head, publisher));
  return Replaced{std::move(parsed), bundle::split_pages(in.rest()), successor, top};
}

Bytes Replaced::encode() const {
  Bytes record = to_bytes(as_bytes(kFirstLine));
  Writer out(record);
  out.sized(head.bytes());
  out.raw(successor);
  out.sized(as_bytes(top));
  out.raw(bundle::join_pages(pages));
  return record;
}

Past::Past(disk::FileSystem& disk, const std::string& state, const std::string& bundle_name)
    : disk_(disk), bundle_name_(bundle_name), folder_(disk::join(paths::publisher(state), bundle_name + ".past")) {}

std::string Past::folder_of(std::uint64_t number) const { return disk::join(folder_, std::to_string(number)); }
std::string Past::bytes_path(std::uint64_t number) const { return disk::join(folder_of(number), "bytes"); }
std::string Past::files_path(std::uint64_t number) const {
  return disk::join(folder_of(number), "files/" + bundle_name_);
}

Result<std::vector<std::uint64_t>> Past::numbers() const {
  std::vector<std::uint64_t> found;
  if (!KESTREL_TRY(disk::exists(disk_, folder_))) return found;
  for (const disk::Entry& entry : KESTREL_TRY(disk_.list(folder_))) {
    std::uint64_t number = 0;
    std::from_chars(entry.name.data(), entry.name.data() + entry.name.size(), number);
    if (std::to_string(number) == entry.name) found.push_back(number);
  }
  std::ranges::sort(found, std::greater{});
  return found;
}

Status Past::note(const Replaced& version) {
  const std::string folder = folder_of(version.head->number);
  KESTREL_TRY(disk::make_folders(disk_, folder));
  return disk::replace_file(disk_, disk::join(folder, kRecordName), version.encode(), disk::Access::create_private);
}

std::optional<Replaced> Past::before(const crypto::Hash& content, const crypto::PublicKey& publisher) const {
  for (const std::uint64_t number : numbers().value_or(std::vector<std::uint64_t>{})) {
    const Result<Bytes> record = disk::read_file(disk_, disk::join(folder_of(number), kRecordName), kRecordBytesMax);
    if (!record) continue;
    if (auto version = Replaced::parse(*record, publisher); version && version->successor == content)
      return std::move(*version);
  }
  return std::nullopt;
}

Status Past::drop_if(const std::function<bool(std::uint64_t)>& goes) {
  for (const std::uint64_t number : KESTREL_TRY(numbers())) {
    if (!goes(number)) continue;
    KESTREL_TRY(disk::remove_tree(disk_, folder_of(number)));
    KESTREL_TRY(disk_.sync_folder(folder_));
  }
  return {};
}

}  // namespace kestrel::records
