# `kestrel fleet` said go while the drive of its state folder was away

A model testing the operator's tools read this in the code, and a test then showed it. Version 2 was published on a machine
whose state folder is on a drive, and had reached no peer. That is no go. With the drive unmounted, the same command said GO
for version 1.

**Cause.** `fleet` took a missing state folder for that of a machine that only watches. The commands that write there already
refused the bare mount point of a noted drive.

**Fix.** `fleet` makes the same check each time that it reads the folder, and exits with 2. Noting a drive is now a function
of its own, so that a watcher notes none. A first try checked only if the folder was missing. That passed over a state
folder that is the mount point itself, which exists and is empty.

**Cost.** A machine whose state drive is away cannot watch, until it is given another `--state`.

**Test.** `test_there_is_no_go_while_the_drive_that_records_a_publication_is_away`.
