#include "bundle/lookalikes.hpp"

#include <unordered_map>

namespace kestrel::bundle {
namespace {

// A size that more files than this share, such as that of tiles, says nothing by itself.
constexpr std::size_t kFilesOfTellingSizeMax = 16;

using Check = std::optional<std::uint16_t>;

// In a copy.
struct File {
  CopyPlace start;
  Check check;
};

// By entry, for each file that lies within one segment, beside other files.
std::vector<Check> checks_of(const Index& index) {
  std::vector<Check> checks(index.tree.entries().size());
  for (std::uint32_t segment = 0; segment < index.segments.size(); ++segment) {
    const std::vector<std::uint16_t>& given = index.segments[segment].slice_checks;
    const std::vector<Slice> slices = given.empty() ? std::vector<Slice>{} : index.slices(segment);
    for (std::size_t i = 0; i < slices.size(); ++i) {
      if (slices[i].size == index.tree.entries()[slices[i].entry].size) checks[slices[i].entry] = given[i];
    }
  }
  return checks;
}

// Whether any segment of that entry is in `set`, or is not.
bool touches(const Index& index, std::uint32_t entry, const Bitmap& set, bool value) {
  const auto [first, end] = index.segments_of(entry);
  for (std::uint32_t segment = first; segment < end; ++segment) {
    if (set.test(segment) == value) return true;
  }
  return false;
}

// The first files of one size that the copies have, under the keys of those that are sought.
struct SizeGroup {
  std::map<std::uint16_t, std::optional<File>> by_check;
  std::map<std::string_view, std::optional<File>> by_name;
  std::optional<File> first;
  std::size_t count = 0;

  void offer(const File& file, std::string_view name) {
    const auto fill = [&](auto& files, const auto& key) {
      if (const auto sought = files.find(key); sought != files.end() && !sought->second) sought->second = file;
    };
    if (file.check) fill(by_check, *file.check);
    fill(by_name, name);
    if (++count == 1) first = file;
    if (count > kFilesOfTellingSizeMax) first.reset();
  }
};

}  // namespace

std::map<std::uint32_t, Lookalike> find_lookalikes(const Index& index, const Bitmap& wanted,
                                                   std::span<const LocalCopy> copies) {
  const auto is_own = [](const LocalCopy& copy) { return copy.kind == LocalCopy::Kind::own; };
  if (std::ranges::all_of(copies, is_own)) return {};
  const std::vector<Entry>& entries = index.tree.entries();
  const std::vector<Check> checks = checks_of(index);
  std::map<std::uint32_t, std::optional<File>> sought;  // by entry: the first file with its path and size
  std::unordered_map<std::uint64_t, SizeGroup> groups;
  for (std::uint32_t entry = 0; entry < entries.size(); ++entry) {
    if (!touches(index, entry, wanted, true)) continue;
    sought.try_emplace(sought.end(), entry);
    groups[entries[entry].size].by_name.try_emplace(entries[entry].name);
    if (checks[entry]) groups[entries[entry].size].by_check.try_emplace(*checks[entry]);
  }

  for (std::size_t number = 0; number < copies.size() && !sought.empty(); ++number) {
    const LocalCopy& copy = copies[number];
    if (is_own(copy)) continue;
    const std::vector<Entry>& theirs = copy.index->tree.entries();
    const std::vector<Check> their_checks = checks_of(*copy.index);
    std::optional<Bitmap> there = copy.held;
    for (std::uint32_t at = 0; there && copy.remnants && at < there->size(); ++at) {
      if (copy.remnants->test(at)) there->set(at);
    }
    const auto file_at = [&](std::uint32_t entry) -> std::optional<File> {
      if (there && touches(*copy.index, entry, *there, false)) return std::nullopt;
      return File{{number, theirs[entry].offset}, their_checks[entry]};
    };
    for (std::uint32_t entry = 0; entry < theirs.size(); ++entry) {
      const auto group = groups.find(theirs[entry].size);
      if (const auto file = group != groups.end() ? file_at(entry) : std::nullopt)
        group->second.offer(*file, theirs[entry].name);
    }
    for (auto& [entry, at_path] : sought) {
      const auto twin = at_path ? std::nullopt : copy.index->tree.find(index.tree.path(entry));
      if (twin && theirs[*twin].size == entries[entry].size) at_path = file_at(*twin);
    }
  }

  std::map<std::uint32_t, Lookalike> found;
  for (const auto& [entry, at_path] : sought) {
    const SizeGroup& group = groups.at(entries[entry].size);
    const Check& check = checks[entry];
    for (const std::optional<File>& other : {at_path, check ? group.by_check.at(*check) : std::nullopt,
                                             group.by_name.at(entries[entry].name), group.first}) {
      if (other && (!check || !other->check || check == other->check)) {
        const bool same_path =
            at_path && at_path->start.copy == other->start.copy && at_path->start.offset == other->start.offset;
        found.try_emplace(entry, Lookalike{other->start, same_path});
      }
    }
  }
  return found;
}

}  // namespace kestrel::bundle
