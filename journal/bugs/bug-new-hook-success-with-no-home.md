# A success that named no folder counted for every folder

- **Found by** a model testing the clients.
- **How it showed.** The fleet had a go, though the link that the command had made led to damaged files: after a seed was lost, after a repair or a new `--out` on exFAT, and after a repair just before or during an upgrade.
- **Cause.** The record named only a home with a link to it. Any other was empty, and an empty one matched everything.
- **Fix.** Every new record names where the files are, and counts only there. One from an earlier release counts only if the version was placed before the record's date. If the ledger cannot be read, a record that names a folder does not count.
- **Test.** `test_repaired_hooks.py` and `test_upgraded_hooks.py` in `tests/system/`.
- **Cost.** The command may run once more at an upgrade, if both folders were copied without their dates or a share's clock is ahead.
- **What failed.** Giving an old record the present home before any repair missed the repairs that the earlier release had made itself.
- **What no fix can tell.** An old record says nothing of an output folder that was renamed under that release, or of a repair that it made with the date set back.
