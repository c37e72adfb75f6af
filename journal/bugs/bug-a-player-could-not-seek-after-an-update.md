# A player cannot seek after an update

**Found by** a model testing [the fix of resumed downloads](bug-finished-old-copy-was-resumed.md). No release had it.

**How it showed.** A player opened the new file from its start, and its first seek got 412.

**Cause.** It was taken for a download that might still have its old copy.

**Still open.** [A fix](bug-a-player-could-not-seek-after-an-update.patch) took an opening by the range `bytes=0-` for a player's. That [gave some tools a mix](bug-a-download-was-taken-for-a-player.md), and was undone.

**Test.** The last of `test_served_versions.py`, which is expected to fail.
