# What `publish` may sign

## The problem

Run as an operator would, 0.1.0 exited with 0 for a file that was still being copied in, a database whose rows were in its
`-wal` file, a correction made in the output folder that the peer had already undone, files under the service's private
`/var/tmp`, files that a power cut then emptied, and an unmounted mount point. Each was shown with the real binary. The
common cause is that it signed whatever it could read twice alike.

The rule now is that the input is judged once, as a whole, before anything is read (`release/input.cpp`). The scan that was
judged is the one that the build starts from and compares with at its end, so nothing can slip in between.

## Writers

A read lease fails while any handle or shared mapping can write the file. Only the file's owner and root may try one, and
`sudo kestrel publish` becomes the service's user, so the order matters: inspect, drop root, then read. A writer that comes
after the inspection moves the file's times. Where no lease is possible, the first version warned and signed, since refusing would stop a
user from publishing any file of root's or anything on a share. But what is left there is the date of the last write. Now such a
file must have been quiet for 5 minutes, and for 2 s of watching, which needs no right clock. A copy that has stalled for longer
cannot be told from a finished one. It goes by the time of modification, so that a moved or re-moded file does not wait.
Reading `/proc/*/fd` was not built: a user who may not take the lease cannot see other users' processes either.

A name that ends in `-journal` does not make a file a log, so the log's first bytes are checked. A log that `--exclude`
leaves out still counts.

## Syncing

Up to 256 entries are synced one by one, so that a small bundle does not wait for other programs' dirty data. More get one
`syncfs`, where that can be trusted. The folders above the input are synced too, since a new folder's name can be lost.

## Asking the peer

Whether the peer can read a path depends on its user, groups and mounts, and only the peer knows those. So it has a control
socket, and `publish` sends it the list of entries. Two kinds of socket were weighed, and only the second was built. An
abstract socket leaves no file, and works when the state folder is on exFAT, but belongs to one network namespace. A socket
in the state folder crosses namespaces and containers. Its cost showed at once: a test that read every file of a running
peer's state folder failed on it.

Each request has a detached thread, because the check may hang on a share. A peer that does not answer at first did not
stop the publication, so nobody knew whether it could read the files. Refusing always would stop all publishing from a state folder on FAT.
So the command looks the holder of the lock up in `/proc`: with the same credentials and mounts, its own reading is the proof.

## What changed, without the old files

Files are edited in place, and a second publisher may have only the old index. Content hashes cannot be compared, since they
depend on compression and on the size of segments. A table of hashes for each file would exist only where the version was
published. So the new files are held against the old index: a segment that both indexes have over the same parts of the same
files is skipped, and any other is read again and checked by its old hash. Where a segment fails, its 16-bit checks name the
file. They can miss a changed file, one time in 65,536, if another file in that segment also changed. "Nothing has changed"
never rests on them.

One run each, on ext4 with a warm cache and a shared 32-core machine at a load of about 28, so differences of a few tenths
mean little:

| Seconds | 0.1.0 | Now |
|---|---|---|
| 100,000 files of 2 kB, first version | 1.27 | 1.66 |
| The same, one file changed | 1.35 | 1.46 |
| One file of 1.26 GB, first version | 1.56 | 1.90 |
| The same, with bytes appended | 1.98 | 1.85 |

## What "most of a bundle" means

Total size alone passes a wrong folder of similar size. Removed paths alone refuse a renamed folder. So a version is refused
if it ends with under half as many files, or keeps under half of the bytes, where content found under another name is kept.
A file that stays and loses under 64 KiB counts as edited, or shortening a note would need `--allow-shrink`. A bundle whose
only file gets both a new name and new content cannot be told from a wrong folder, and needs the option.

## Exclusions

The files are served in place, so what is left out is still in the folder. Recording the patterns with the version would let
the peer and `verify` tell those from later strangers. Ignoring every extra file in a published folder is simpler, removed
the special case for outside links, and loses nothing that the fleet gets.

## In the fault suite

The suite had written published files durably itself, which hid the missing sync. It now leaves them unsynced, and has a fault
that cuts the power just after `publish`. With the sync removed, 40 of 40 seeds of that fault failed. Adding it shifted every
seed, and one of the 300 then found an unrelated stall: the notice that the newest version had opened arrived after a
fall-back had been requested, so the node waited for good for a version that the store had left.

## An empty folder from a blank machine

The audit emptied a laptop from a spare publisher that knew no version, since there was nothing to compare with. With `--number`, a
folder with no files is now refused. Without it the version is number 1, which can only tie, and an empty version now loses a tie.
Refusing those too was tried first, and broke a test of an empty first version, which 0.1.0 allows.
