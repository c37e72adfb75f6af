# A state folder began afresh in a bare mount point

**Found by** a model testing the operator's tools. With the drive away, a peer whose `--state` was the mount point itself started afresh.
`sudo kestrel import` installed there too, and gave 0.

**Cause.** The note of the drive was read only if the state folder was missing, and only in the caller's own cache folder.

**Fix.** An empty state folder counts as missing. Root also reads the notes of the service and of the user who called sudo.

That still missed any other user, and a note under `XDG_CACHE_HOME`. Whoever notes a drive now also leaves a link to their cache folder in
`/var/tmp`, and root follows those. The note stays in one place, so removing it is still enough.

**Cost.** One link for each such cache folder. Any user can make one, so it counts only for root, only for a new state folder, and only if
the noted folder is empty. The refusal names the note. If `/var/tmp` is wiped, the link returns at that user's next start.

**Tests.** `tests/system/test_state_drive.py`.

## Under a running peer, and in a sandbox

**Found by** another such model. With the state folder's drive detached and OUT elsewhere, a running peer rebuilt its records in the bare mount
point and said `complete`. With the drive back, its progress had gone. And a service whose sandbox binds the mount point onto itself started afresh there.

**Cause.** Only OUT's drive was guarded while running. A bind of a folder onto itself passed for a mounted drive.

**Fix.** `store::Drive` fails every call in the state folder while its drive is away. Such binds are left out of the mount table, and a state
folder exists only if it has records. **Cost:** two more `stat` calls for each call there, if it has a drive of its own.

**Tests.** Two more in that file, which failed before. The sandbox is imitated with a bind mount.

## Another drive in its place

**Found by** a model reading the code. With another drive at the mount point, a running peer wrote its records there and said `complete`.

**Cause.** Any mounted device passed.

**Fix.** It must be the device of the start, or hold the same `identity` file, since a drive that is plugged in again gets a new number. **Cost:** after
that, one small read for each call in the state folder. A blank drive is still filled at a start, and also while running if it holds OUT too.

**Tests.** `..._on_another_drive_at_the_same_mount_point` failed before. `..._as_another_device` guards the drive's return.
