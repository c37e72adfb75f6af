# A correction on a tight disk freed bytes that it needed

**Found by** a model testing the store.

**How it showed.** A laptop with 47 of 60 MB fetched 62 MB after small files were sorted into folders. So did one whose bundle had files twice, and one whose segments were all shifted and changed.

**Cause.** The draining of the old tree guessed what was of use, and the reuse decided otherwise. It also kept both copies of a repeated file, and then dropped everything.

**Fix.** The old tree keeps what the reuse says it will read. See [the design](../design/store/reuse-decides-what-an-old-tree-keeps.md).

**Test.** `RandomCorrections` and `ShiftedCorrections` in `tests/store`.

**Cost.** A start looks at the missing segments' places in each unfinished tree. A tight disk reads the old tree at once, even if a patch then brings the version.

**What failed.** In one of 199 seeds, a power cut brought back a removed log and small files after their room had been used, and the disk stayed full. Each removal is now synced.
Two of those seeds, 86 and 168, still fetch more than a roomy disk does, beyond the 4% of the bundle that the test allows. In seed 86 the peer gave up no byte that the reuse had named. The cause was not found. CI runs the first 24.
