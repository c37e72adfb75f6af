# A broadcast still filled an XFS disk

**Found by** a model testing the core.

**How it showed.** Listeners with room for 1.1 to 1.2 bundles stuck. A log of 31 MB had 63 MB of blocks.

**Cause.** XFS takes blocks beyond the end of a file that grows.

**Fix.** The log is cut to its own length when room is short. Staged files of a megabyte or more get their length at
once, where that takes no room.

**Test.** `test_blocks_beyond_the_end_of_the_packet_log_keep_no_version_out`,
`Rooms.ALargeFileHasItsWholeLengthFromTheStart`.

**Wrong guess.** We first blamed only the log. One listener of three still stuck.
