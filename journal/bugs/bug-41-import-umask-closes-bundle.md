# Bug 41: an import with a strict umask closed a public bundle for good

**Found by** models testing the upgrade and publishing.

**How it showed.** After `sudo kestrel import` under umask 027 or 077, no user could read that version or any later one.

**Cause.** The command became the service's user and kept root's umask. The service took those modes for the owner's wish.

**Fix.** Each peer shows its umask in the mode of `STATE/running`, and root's commands take it from there, or use 022 if no peer has run.
A fixed 022 would have opened a first install on a machine whose service runs with 027.

**Test.** `test_roots_import_installs_with_the_peers_umask` in `tests/system/test_access.py`, both ways round.

**Cost.** None. A bundle that was closed in this way earlier stays so until `chmod -R a+rX`.
