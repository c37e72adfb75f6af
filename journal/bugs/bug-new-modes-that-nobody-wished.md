# Modes that the owner had not set were taken for wishes

**Found by** a model testing the store, in and around [the fixes for moved folders](bug-new-faults-of-following-a-move.md).

| How it showed | Cause | Fix |
|---|---|---|
| A closed folder came back open after a withdrawal, if a program had run `mkdir -p` for it meanwhile | Every folder counted as the peer's, so its mode counted as the owner's opening | A folder opens nothing unless a version that has not been withdrawn is installed there |
| A private bundle on exFAT with `gid=100,umask=027` was complete, and later versions elsewhere went to that group | Any group might read | Only the peer's own group may |
| What was closed on a FUSE drive was open in a new `--out`, after `chmod -R u+rwx OUT` | An executable lock passed for a drive with no modes | The peer sets two modes on such a lock, and sees whether they differ |
| A public bundle stayed closed after it had left exFAT with `umask=077` | Only a former drive was checked, and the running peer had recorded the mount's modes | Every walk for wishes has that check |
| After a drive had hung, closings went unrecorded for ten times as long | The pause after a walk was ten times its length | It is as long as the walk, and at least 2 s |

**Wrong guess.** A ledger that names the tree was taken to show that it is installed. It stays after a withdrawal, so the withdrawal's ledger is needed too.

**Tests.** `test_a_folder_that_a_program_makes_anew_in_a_withdrawal_opens_nothing` in `tests/system/test_closed_in_update.py`, and three in `test_moved_out.py`.
Each failed before. The last row has no test, since it would need a timed assertion. The finder's five scripts pass.

**Cost.** A folder that its owner opens while the peer is stopped stays closed, if the peer next hears of a version that follows a withdrawal.
