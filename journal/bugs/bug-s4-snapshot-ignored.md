# A whole snapshot was ignored

**Found by** models testing the operator's tools and the project's records.

**How it showed.** `export` failed once the folder had been edited, and delivery stopped once it had been deleted.

**Cause.** `export` read only the folder. The peer took a missing folder for an unmounted drive, and then did not look
at the snapshot.

**Fix.** Delivery, `export`, the publisher's own copy and its repairs all read the snapshot for whatever the folder
lacks. A publisher whose folder stays away copies the version from there into its output folder.

**Test.** Three in `tests/system/test_snapshots.py`.

**What failed.** Three older tests made a version unobtainable by deleting or editing its folder. They now delete the
snapshot too.

**What is left.** A patch is made from the snapshot of its base alone, so damage there makes the patch larger.
