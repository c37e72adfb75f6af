# An unchanged image was copied like a database (partly open)

**Found by** a model testing the store.

**How it showed.** An update of 314 bytes needed 63 MB, for a squashfs image. So did one with the parts of a split archive.

**Cause.** Any file of whole pages whose first KiB looks random counted as an encrypted database, which must never have two names.

**Fix.** A first KiB with four zeros in a row, as the headers of images and archives have, is not that of an encrypted database.

**Test.** `Rooms.AnUnchangedImageNeedsNoneThoughItIsCompressed`.

**Cost.** One encrypted database in four million has such a run, and is then linked.

**Still open.** No test of its bytes can tell a part of a split archive from such a database, so it is still copied. Linking it on a tight disk was considered, and not built: it would bring back
[the lost rows](bug-new-encrypted-database.md) unless the switch itself took the old name away. `test_an_unchanged_part_of_an_archive_needs_no_room` is expected to fail.
