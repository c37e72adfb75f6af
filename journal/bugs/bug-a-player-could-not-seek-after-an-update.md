# A player could not seek after an update

**Found by** a model testing [the fix of resumed downloads](bug-finished-old-copy-was-resumed.md). No release had it.

**How it showed.** A player opened the new file from its start, and its first seek got 412.

**Cause.** It was taken for a download that might still have its old copy.

**Fix.** An opening by the range `bytes=0-` marks a player. curl and wget begin with no range.

**Test.** `test_served_versions.py`, the last.

**Cost.** It [gave some tools a mix](bug-a-download-was-taken-for-a-player.md), until the rule was narrowed.
