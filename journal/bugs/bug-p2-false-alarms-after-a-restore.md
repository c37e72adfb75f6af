# Publications that no head names any more passed for ignored

- **Found by** earlier tests, and a model testing two publishers.
- **How it showed.** A publisher that was restored from over 32 versions back, or over 12 unchanged publications back, called its last one ignored. So did a laptop that came back with an earlier version of a line that had lost. Each prevented a go until somebody published again.
- **Cause.** A head names only so many ancestors, and one that loses takes its own with it.
- **Fix.** Each machine keeps the marks that its newest head for all no longer has. It answers a protest for one of those, or the question of a publisher. A publisher believes that only where the head has no room to tell.
- **Test.** `tests/system/test_old_backups.py`, and the last two in `test_ignored_publications.py`.
- **Cost.** A small synced file at each version of a bundle after its 33rd. The objection stands for a few seconds, and for as long as no machine answers that saw the replacement. The answer is not signed, and `key replace` starts the record afresh.
- **What failed.** No rule on the head alone can do it. Take two publishers that are restored to v1 while the fleet has v40. One has the backup of the fleet's own v2, and the other signs a v2 that the fleet never sees. Each has a record of a v2, and a head that names neither. Naming more ancestors only moves the bound. Our first answer came even from a publisher whose own later version had lost. It silenced the only witness, and there was a go once that publisher was off.
- **Left.** No head ever names a repeat that 12 more of the same version have followed, so only the original machine can answer for it. A later serial proves nothing, since a restored publisher continues its series. That test is expected to fail.
