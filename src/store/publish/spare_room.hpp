// Room that is set aside in the publisher's folder, so that each bundle can be withdrawn when the disk has filled up.
#pragma once

#include "core/disk/file_system.hpp"

namespace kestrel::publish {

// Does nothing if it is set aside already, or if there is none.
void set_room_aside(disk::FileSystem& disk, const std::string& folder, const std::string& name);
// For each bundle that has been published from this folder, since an earlier release set none aside. It first
// takes back the room of unfinished snapshots.
void set_room_aside_for_all(disk::FileSystem& disk, const std::string& folder);
// False if that bundle had none.
bool give_own_room_up(disk::FileSystem& disk, const std::string& folder, const std::string& name);
// That bundle's own room, or else the one spare that earlier releases kept for all bundles. False if there is neither.
bool give_room_up(disk::FileSystem& disk, const std::string& folder, const std::string& name);

}  // namespace kestrel::publish
