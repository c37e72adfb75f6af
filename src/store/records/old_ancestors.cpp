#include "store/records/old_ancestors.hpp"

#include "bundle/rivalry.hpp"
#include "core/disk/files.hpp"
#include "store/records/publications.hpp"

namespace kestrel::records {
namespace {

using Mark = bundle::Ancestry::Mark;
constexpr std::size_t kMarksMax = 16'384;

std::string path_of(const std::string& state, const bundle::Head& head) {
  return disk::join(publications_folder(state), head.name + ".ancestors");
}

// What was noted before a key was replaced may be a thief's word.
std::string first_line(const bundle::Head& head) {
  return fmt::format("kestrel ancestors 1 {}\n", head.basis.replacements);
}

// The oldest first.
std::vector<Mark> read_marks(disk::FileSystem& disk, const std::string& state, const bundle::Head& head) {
  const std::string line = first_line(head);
  const Bytes record =
      disk::read_file(disk, path_of(state, head), line.size() + kMarksMax * sizeof(Mark)).value_or(Bytes{});
  Reader in(record);
  std::vector<Mark> marks;
  if (as_text(in.raw(line.size())) != line) return marks;
  while (in.left() >= sizeof(Mark)) marks.push_back(in.array<sizeof(Mark)>());
  return marks;
}

}  // namespace

Status note_old_ancestors(disk::FileSystem& disk, const std::string& state, const bundle::Head& head,
                          std::span<const Mark> marks) {
  if (marks.empty()) return {};
  std::vector<Mark> all = read_marks(disk, state, head);
  const std::size_t before = all.size();
  for (const Mark& mark : marks) {
    if (std::ranges::count(all, mark) == 0) all.push_back(mark);
  }
  if (all.size() == before) return {};
  Bytes record = to_bytes(as_bytes(first_line(head)));
  for (const Mark& mark : std::span(all).last(std::min(all.size(), kMarksMax))) Writer(record).raw(mark);
  KESTREL_TRY(disk::make_private_folder(disk, publications_folder(state)));
  return disk::replace_file(disk, path_of(state, head), record);
}

Status note_old_ancestors(disk::FileSystem& disk, const std::string& state, const bundle::SignedHead& later,
                          const bundle::SignedHead& earlier) {
  if (!earlier.is_trusted() || earlier->basis.replacements != later->basis.replacements) return {};
  std::vector<Mark> marks;
  for (const auto* list : {&earlier->ancestry.marks, &earlier->ancestry.handovers, &earlier->ancestry.outdated})
    std::ranges::copy_if(*list, std::back_inserter(marks), [&](const Mark& it) { return !later->ancestry.has(it); });
  return note_old_ancestors(disk, state, *later, marks);
}

bool asks_for_old_ancestor(disk::FileSystem& disk, const std::string& state, const bundle::Head& newest,
                           const bundle::Repeat& repeat) {
  return (is_at(repeat, bundle::ProtestStage::raised) || is_at(repeat, bundle::ProtestStage::asked)) &&
         std::ranges::count(read_marks(disk, state, newest), repeat.earlier(), bundle::protest_mark) > 0;
}

}  // namespace kestrel::records
