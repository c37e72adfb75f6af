# An edit to a file that two versions share shows in the installed one until its repair

**Found by** a model reviewing the limits. **Still open.**

**Cause.** A file that an update leaves alone is one file with two names.

**Tried.** Copying in place of linking. The case then no longer shows, but an update needs room for the whole bundle again, and
`test_a_rollback_needs_no_room_for_the_files_that_are_still_there` fails. A laptop with a tight disk would get no update, so it was undone.

**Not tried.** Taking the shared names from the previous version. A program that holds that version's real path would lose files, which the manual rules out.

**Test.** `tests/system/test_open_installs.py`, the first, an expected failure.
