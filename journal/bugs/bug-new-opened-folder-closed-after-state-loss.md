# A folder that was opened again is closed after the state is lost

**Found by** a model testing the store, in [the fix for modes that nobody wished](bug-new-modes-that-nobody-wished.md). It is still open.

**Cause.** A folder's mode ends a recorded closing only if a ledger shows that the peer installed the tree. Otherwise a program may have made it with `mkdir -p`.
With the state, the ledger is lost too.

These fixes were weighed, and none was built, since a folder that is closed wrongly does less harm than one that is opened wrongly.

| Sign that the folder is the peer's | Why not |
|---|---|
| It holds a file with one of the peer's dates | So does a program's new folder, after `cp -p` from a backup |
| It is older than the record of its closing | Each update makes the folders anew and leaves the record alone, so it would seldom apply |
| The record has its inode and date | That changes the format, and the record would be written at each update, also on a full disk |
| A mark beside the record says that a version is installed | A folder that is removed and made anew while the state is lost would open |

**Test.** `test_a_folder_that_was_opened_again_stays_open_when_the_state_is_lost` in `tests/system/test_open_leftovers.py`, which is expected to fail.
