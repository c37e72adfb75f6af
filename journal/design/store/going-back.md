# Going back without the old folder

## The problem

A laptop keeps its previous tree, so publishing the earlier files again already cost it only a head: 1.2 kB for 20 MB, on
loopback. But operators edit one folder in place, and the last snapshot went with its version. Headquarters had nothing to publish.

## What to keep

| Option | Why, or why not |
|---|---|
| Only the index, and rely on the laptops | A newcomer might find no holder, after the version has been signed |
| The whole last snapshot | 12 GB more on the disk for a change of 1 kB |
| Copy the dropped segments before the new version is on record | Scattered edits touch most segments, and an urgent update would wait for that copy |
| Copy them afterwards | An interrupt during the patch would lose them, and that is just when an operator sees the mistake |
| Punch the shared segments out of the snapshot | The peer still serves that file to laptops that are finishing the old version |
| **Link the snapshot first, and replace it with a copy of the dropped segments afterwards** | A link takes no time. If over half is dropped, the link stays |

The record names the content hash of its successor, and not a number. So a version that changes only the priority does not hide
the way back, and a version from another publisher voids it.

## Where the files go

025a61c signed the old head again, and served a snapshot that was a tree. Today's snapshot is one file, and a version whose
published folder differs never counts as complete. So `rollback` makes the tree again in the state folder and calls `publish` on it.
That brings the patch, the list of changes and every guard for nothing. It costs one more reading and a second copy, until the next version.

025a61c also raised the floor, so that no laptop would finish the bad version. A floor now means a withdrawal, and would remove the
very tree that makes going back cheap. A priority one higher does that job.

It goes back one step. 025a61c kept eight indexes, and had `--content-of` and `--from-fleet`, which could sign what nobody held.
