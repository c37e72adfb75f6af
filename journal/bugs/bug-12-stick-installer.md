# The stick's installer on a full disk and after a power cut

- **Found by:** a model testing installing and upgrading.
- **Showed:** An upgrade on a full disk left a cut-off program. A power cut left empty settings, and a second run was
  refused.
- **Cause:** Files were written under their final names, with one sync at the end.
- **Fix:** Every file is written beside its place, all are synced, and only then renamed. An empty fleet file counts as
  none.
- **Test:** `test_installer.py`, the first two tests. The cut is imitated there by emptying unsynced files.
- **Cost:** An upgrade needs room for the new files beside the old, and for the program once more.
