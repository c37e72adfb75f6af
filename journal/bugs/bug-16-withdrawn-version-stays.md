# Bug 16: a withdrawn version stayed or came back

**Found by** models testing random histories and publishing. A laptop that missed a withdrawal kept the files. So did one that imported
it with another `--out`, or restored a backup, and those two got a go. `status` called a removed version installed.

**Cause.** The removal ran once, only while the withdrawal itself was the target, and only in the present output folder.

**Fix.** `store::Eviction` looks every 2 s, whatever the target. If the last version installed at a path is below a known floor, and the
tree there is that version, it is uninstalled and pruned. A file with one of the ledger's dates, or a segment that passes its hash,
shows that. In another output folder it first takes that folder's lock. `status` and `export` take no such version for installed.

**Cost.** A laptop that missed the withdrawal has no files until the next version arrives, and reuses none of their bytes. A user's own
copy of the withdrawn files is removed if it is put at `OUT/NAME`. No format changed.

**Tests.** `tests/system/test_withdrawn.py`. Each fails on 087e4df.

**Wrong guesses.** A flag "removed" in the ledger seemed needed, but it would have been another event, and a backup undoes it. The first
version missed the import with another `--out`: the store began to move the installed version to that folder before it had looked at the
withdrawal, and so forgot the path. The keeper now takes requests between opening a version and placing it. Leaving a withdrawn version
out of `status` at first made a stopped publisher look complete above it.

The first version also removed the copy before the new head was on the disk, so for a moment `status` called a missing copy complete, and a
power cut could have brought it back. The fault suite found that, at seeds 578 and 582 of 1,500.
