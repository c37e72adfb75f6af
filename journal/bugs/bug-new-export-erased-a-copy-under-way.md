# `export` erased a copy that was under way, and judged by a lock what was sealed

**Found by** a model testing the store, in [the fix for readable leftovers](bug-new-cut-export-stays-readable.md). It showed the second row, and suspected the others.

| How it showed | Cause | Fix |
|---|---|---|
| An older export that was being copied to the stick lost its data, and `export` gave 0 | A folder with no label passed for one that was cut short | Export erases no such folder. It names it, and gives 1 |
| After an export that failed halfway, exports of other bundles gave 1 | Only a lock file showed data to be sealed, and a failure removes the lock | An empty file in the folder, named after the data's first bytes, shows it |
| Readable bytes beside a stale lock were not named | A lock says nothing of who wrote the bytes | The same mark. It does not fit data that 0.1.0 has written since, and is not made over data that may be readable |

**Not taken.** Dates or open files cannot show that a copy has ended: it may be paused, or run on another machine.

**Cost.** The user must erase what was cut short. A sealed folder with no label and no mark is named too, such as a copy under way.

**Tests.** The last three in `tests/system/test_stick_names.py`. The first of them replaces one that expected the erasing.
