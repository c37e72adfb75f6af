# Sealing an old export mishandled the files that it had just learnt to keep

**Found by** a model testing the fix that keeps a user's files in an export of 0.1.0. All three came with that fix.

| How it showed | Cause | Fix |
|---|---|---|
| What a killed `rsync` had left of a part stayed readable, and `export` gave 0 | It passed for a user's file | It is kept, but any file that begins as a part or the index does is named, with exit code 1 |
| A `.DS_Store` in both the old folder and its spare stopped sealing for good | The move needs a free name | It adds `~` until it has one |
| After a kill, the advice was to erase a folder that had the user's notes | The message was older than the keeping | It says which files to delete |

**What failed.** At first such copies were known by their names. The next tester showed that an `index.html` then failed the export, and that an export of the same version did not look.
It also found that sealing had always deleted a user's `data20260107`. A number from 1000 on is now a part's only if `data0999` is there.

One test gave its "notes" the same random bytes as the old export, and so was told that they are a copy. They now have their own.

**Still open.** Only the export that seals the folder names such a copy, since the old bytes that show it are then gone. A third tester showed that none names it after a killed sealing, in a folder with no `head`, or if it is packed, split or in a folder beneath, and that a note named `data0107` is still deleted.
No fix was tried for those. Two more of its finds are mended: 16 bytes were compared, which any two databases share, and a file that could not be read was passed over. A fourth showed what comparing 64 KiB costs: a copy with a wrong byte there is not named, which is open too. `test_stray_copies.py` has all these.

**Tests.** `test_an_old_form_that_a_kill_has_left_is_named` and the last four of `test_old_sticks.py`, of which the last is expected to fail.
