// The page that makes a version's other pages from those of the version before. A small change touches a few records in
// most pages of an index, so those would otherwise cost more than the patch. See docs/internals/formats/index.md.
#pragma once

#include "bundle/build.hpp"

namespace kestrel::patch {

// Adds it to the index and names it in the head, if it pays.
void add_index_edits(bundle::Built& next, const bundle::Head& base, const bundle::Pages& base_pages);

// Whether these pages seem to have the index that a head's edits start from.
bool has_base_of_edits(const bundle::Head& head, const bundle::Pages& pages);
// Each is named by its own hash, so a wrong one is only a missing one. Empty if the edits cannot be applied.
bundle::Pages apply_index_edits(ByteView page, const bundle::Pages& base_pages);

}  // namespace kestrel::patch
