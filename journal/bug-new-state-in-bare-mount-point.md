# A state folder began afresh in a bare mount point

**Found by** a model testing the operator's tools. With the drive away, a peer whose `--state` was the mount point itself started afresh.
`sudo kestrel import` installed there too, and gave 0.

**Cause.** The note of the drive was read only if the state folder was missing, and only in the caller's own cache folder.

**Fix.** An empty state folder counts as missing. Root also reads the notes of the service and of the user who called sudo. **Still open:**
root does not find the note of any other user, or one under `XDG_CACHE_HOME`. The finder's case, with a home folder that no account names,
is of that kind. With the drive away nothing says whose peer it was, and a folder that all users may write to would let any of them stop
another's peer.

**Tests.** `tests/system/test_state_drive.py`, whose last test is expected to fail.
