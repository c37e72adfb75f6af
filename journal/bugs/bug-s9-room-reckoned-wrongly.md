# Room was reckoned wrongly in four ways

**Found by** a model testing the store.

**How it showed.** An update filled an XFS disk. A repair waited beside another bundle's previous version. A sparse file
was never repaired. A rollback deleted the previous version, and fetched its 100 MB again.

**Cause.** Every local segment counted as shared, though only aligned blocks are. A repair did its own sum, by the
file's length, and told nobody. Only the shown tree was linked from.

**Fix.** The footprint asks the function that does the sharing. A repair makes a claim like any other, for the bytes
that are not zeros. Where copies would not fit, the previous version's files are linked too, and become the new tree's
own once that version has made room. That rollback now fetches 1.7 kB.

**Test.** One for each in `tests/system/test_tight_disks.py`.

**Cost.** A file that seems not to fit is read once more.

**What is left.** A database is never linked, so a rollback on a tight disk fetches it again. That costs only
the transfer, and `test_nor_for_a_database` is expected to fail. No fix was tried.
