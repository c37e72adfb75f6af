# What testers found in the last fixes

**Found by** two models, testing the store and the databases. There was time to mend only the first. No fix was tried for the others, and their fixes
were not undone, since the bugs that those had cured were worse.

| How it showed | Cause | Test |
|---|---|---|
| A user's tree that shared a quarter of its files with a withdrawn version went to `_aside` | A comparison that was cut short counted only the files that it had tried. It now counts all signed files, so a large edited copy may stay, with no go | `test_open_leftovers.py` |
| Over 1,000 own files with withdrawn names and sizes prevent a go | A comparison that is cut short counts as a doubt | [fixed since](bug-new-many-own-files-prevent-a-go.md) |
| A failed export makes later ones exit with 1 | Its lock is removed, so its sealed bytes pass for those of release 0.1.0 | [fixed since](bug-new-export-erased-a-copy-under-way.md) |
| A folder that was opened again is closed after the state is lost | With no ledger, the tree is not known to be the peer's | [still open](bug-new-opened-folder-closed-after-state-loss.md) |
| An idle journal that the peer may not read holds an update | It counts as a log | `test_open_empty_files.py` |
| A reader of an empty file, or a program that came two versions early, deletes a later database's log. This is older | Only writers hold the switch, and only for the next version's databases | the same |
| A stopper is installed with the staged tree after a kill, if the old database has gone | Only the stoppers of old databases are cleared before the move | none: it shows for 2 s, so the finder's test depends on timing |
