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
