// What lies in an output folder, as a user finds it. It shares no code with the store.
#pragma once

#include <map>

#include "sim/top_of.hpp"

namespace kestrel::store {

// Each path beneath a top, with its kind and its content's hash or its target.
using Listing = std::map<std::string, std::string>;

using sim::top_of;

// Of top_of(top).
Listing list_tree(sim::MemoryDisk& disk, const std::string& top);
// The folders in OUT/_versions/NAME, sorted.
std::vector<std::string> homes_in(sim::MemoryDisk& disk, const std::string& out, const std::string& name = "maps");

}  // namespace kestrel::store
