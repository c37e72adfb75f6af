# Sealing an old export mishandled the files that it had just learnt to keep

**Found by** a model testing the fix that keeps a user's files in an export of 0.1.0. All three came with that fix.

| How it showed | Cause | Fix |
|---|---|---|
| What a killed `rsync` had left of a part stayed readable, and `export` gave 0 | It passed for a user's file | It is kept, but any file named after a part or the index is named, with exit code 1 |
| A `.DS_Store` in both the old folder and its spare stopped sealing for good | The move needs a free name | It adds `~` until it has one |
| After a kill, the advice was to erase a folder that had the user's notes | The message was older than the keeping | It says which files to delete |

**Limits.** Only the export that seals the folder names such copies, and it goes by their names, since a user's file is not the peer's to read or delete.

**Tests.** `test_an_old_form_that_a_kill_has_left_is_named` and the last two of `test_old_sticks.py`. All failed before.
