// The bodies of the state folder's `stuck`, `drive`, `slices`, `replaced` and `access` records, and of what a tree was
// given.
#include <cstdlib>

#include "store/drive.hpp"
#include "store/homes/old_wishes.hpp"
#include "store/records/bookmark.hpp"
#include "store/records/passed.hpp"
#include "store/records/past.hpp"
#include "store/records/slice_hashes.hpp"
#include "store/records/snapshot.hpp"
#include "store/records/stuck_list.hpp"

using namespace kestrel;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const ByteView input(data, size);
  std::ignore = store::DriveRecord::parse(input);
  std::ignore = records::StuckList::Content::parse(input);
  std::ignore = records::Passed::parse(input);
  std::ignore = records::Snapshot::parse_runs(input);
  store::OldWishes{}.parse(input);
  std::ignore = disk::Given::parse(input);
  bundle::SliceHashes hashes;
  std::ignore = records::Bookmark::parse(input);
  records::parse_slice_hashes(input, {.segments = {{}, {.slice_checks = {1, 2}}}}, hashes);
  if (hashes.contains(0) || (hashes.contains(1) && hashes[1].size() != 2)) std::abort();

  // After a signed head, so that what lies behind the signature is reached.
  static const crypto::Secret key{1};
  static const auto head = bundle::SignedHead::sign({.name = "a", .number = 1, .root = {.bytes = 1}}, key).value();
  Bytes body = records::StuckList::Content{crypto::public_key(key), {{head, ""}}}.encode();
  body.pop_back();
  Writer(body).raw(input);
  const auto content = records::StuckList::Content::parse(body);
  if (records::StuckList::Content::parse(content.encode()).entries.size() != content.entries.size()) std::abort();
  Bytes replaced = records::Replaced{head}.encode();
  Writer(replaced).raw(input);
  std::ignore = records::Replaced::parse(input, crypto::public_key(key));
  if (!records::Replaced::parse(replaced, crypto::public_key(key))) std::abort();
  return 0;
}
