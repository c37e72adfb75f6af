// A file of index pages, with each in turn as the top one and as edits. The same bytes as a list of duplicates.
#include "bundle/duplicates.hpp"
#include "bundle/pages.hpp"
#include "bundle/patch/index_edits.hpp"

using namespace kestrel;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const bundle::Pages pages = bundle::split_pages({data, size});
  for (const auto& [root, bytes] : pages) std::ignore = bundle::load_index({.root = root}, pages);
  for (const auto& [edits, bytes] : pages) std::ignore = patch::apply_index_edits(*bytes, pages);
  constexpr std::uint64_t kTotalBytes = 1 << 20;
  for (const bundle::Duplicate& run :
       bundle::parse_duplicates({data, size}, kTotalBytes).value_or(std::vector<bundle::Duplicate>{})) {
    if (run.source >= run.offset || run.end() > kTotalBytes) __builtin_trap();
  }
  return 0;
}
