# Sealing an old export deleted a user's files, and could leave readable bytes unnamed

**Found by** a model testing the operator's tools, on sticks that release 0.1.0 had written. `export` gave 0 in each case.

| How it showed | Cause | Fix |
|---|---|---|
| A note in the folder of an export in the clear was gone once that was sealed | The whole old folder was removed | Export removes only files with the names that it writes, wherever it clears up. The others move to the new folder |
| After a kill while the old form was being removed, its bytes stayed in `NAME.kestrel.new` | Only names that end in `.kestrel` were looked at | Those folders are named too. A sealed one has [a mark](bug-new-export-erased-a-copy-under-way.md) or a label |
| An export in the clear with a damaged label stayed readable | Only a missing label counted | Any label that cannot be used counts, unless it begins as a sealed one does |

**Cost.** Another fleet's export in the clear is named too, with exit code 1, since it looks like one with a damaged signature. So is a sealed one whose label has lost its first bytes.

**Tests.** `tests/system/test_old_sticks.py`, which fails without the fix.
