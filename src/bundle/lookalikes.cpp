#include "bundle/lookalikes.hpp"

#include <unordered_set>

namespace kestrel::bundle {
namespace {

// A size that more files than this share, such as that of tiles, says nothing by itself.
constexpr std::size_t kFilesOfTellingSizeMax = 16;

struct File {
  std::uint64_t size;
  const Tree* tree;
  std::uint32_t entry;
  std::optional<std::uint16_t> check;
  std::optional<std::uint16_t> copy;  // unless it is a file that is looked for
};

// By entry, for each file that lies within one segment, beside other files.
std::vector<std::optional<std::uint16_t>> checks_of(const Index& index) {
  std::vector<std::optional<std::uint16_t>> checks(index.tree.entries().size());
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

// Matches the files of one size. Each is compared only with those before it.
class SizeGroup {
 public:
  void add(const File& file) {
    by_path_.try_emplace(file.tree->path(file.entry), &file);
    if (file.check) by_check_.try_emplace(*file.check, &file);
    by_name_.try_emplace(file.tree->entries()[file.entry].name, &file);
    if (++count_ == 1) first_ = &file;
    if (count_ > kFilesOfTellingSizeMax) first_ = nullptr;
  }

  [[nodiscard]] std::optional<Lookalike> find(const File& file) const {
    const File* at_path = by_path_.empty() ? nullptr : in(by_path_, file.tree->path(file.entry));
    const File* with_check = file.check ? in(by_check_, *file.check) : nullptr;
    for (const File* other : {at_path, with_check, in(by_name_, file.tree->entries()[file.entry].name), first_}) {
      if (other == nullptr || (file.check && other->check && file.check != other->check)) continue;
      return Lookalike{{*other->copy, other->tree->entries()[other->entry].offset}, other == at_path};
    }
    return std::nullopt;
  }

 private:
  static const File* in(const auto& files, const auto& key) {
    const auto found = files.find(key);
    return found == files.end() ? nullptr : found->second;
  }

  std::map<std::string, const File*> by_path_;
  std::map<std::uint16_t, const File*> by_check_;
  std::map<std::string_view, const File*> by_name_;
  const File* first_ = nullptr;
  std::size_t count_ = 0;
};

class Gatherer {
 public:
  Gatherer(const Index& index, const Bitmap& wanted) : index_(index), sought_(index.tree.entries().size()) {
    for (std::uint32_t entry = 0; entry < sought_.size(); ++entry) {
      sought_[entry] = touches(index, entry, wanted, true);
      if (sought_[entry]) sizes_.insert(index.tree.entries()[entry].size);
    }
  }

  void add_copy(const LocalCopy& copy, std::uint16_t number) {
    for_each_of_a_sought_size(*copy.index, [&](File file) {
      file.copy = number;
      if (!copy.held || !touches(*copy.index, file.entry, *copy.held, false)) files_.push_back(file);
    });
  }

  // Returns all the files by size. Within a size those of the copies come first.
  std::vector<File> finish() {
    for_each_of_a_sought_size(index_, [&](const File& file) {
      if (sought_[file.entry]) files_.push_back(file);
    });
    std::ranges::stable_sort(files_, {}, &File::size);
    return std::move(files_);
  }

 private:
  void for_each_of_a_sought_size(const Index& index, const auto& visit) const {
    const std::vector<Entry>& entries = index.tree.entries();
    std::vector<std::optional<std::uint16_t>> checks;
    for (std::uint32_t entry = 0; entry < entries.size(); ++entry) {
      if (!sizes_.contains(entries[entry].size)) continue;
      if (checks.empty()) checks = checks_of(index);
      visit(File{entries[entry].size, &index.tree, entry, checks[entry]});
    }
  }

  const Index& index_;
  std::vector<bool> sought_;  // by entry
  std::unordered_set<std::uint64_t> sizes_;
  std::vector<File> files_;
};

}  // namespace

std::map<std::uint32_t, Lookalike> find_lookalikes(const Index& index, const Bitmap& wanted,
                                                   std::span<const LocalCopy> copies) {
  const auto is_own = [](const LocalCopy& copy) { return copy.kind == LocalCopy::Kind::own; };
  if (std::ranges::all_of(copies, is_own)) return {};
  Gatherer gatherer(index, wanted);
  for (std::size_t i = 0; i < copies.size(); ++i) {
    if (!is_own(copies[i])) gatherer.add_copy(copies[i], static_cast<std::uint16_t>(i));
  }
  const std::vector<File> files = gatherer.finish();

  std::map<std::uint32_t, Lookalike> found;
  SizeGroup group;
  for (std::size_t i = 0; i < files.size(); ++i) {
    if (i > 0 && files[i].size != files[i - 1].size) group = {};
    if (files[i].copy) {
      group.add(files[i]);
    } else if (const std::optional<Lookalike> lookalike = group.find(files[i])) {
      found.emplace(files[i].entry, *lookalike);
    }
  }
  return found;
}

}  // namespace kestrel::bundle
