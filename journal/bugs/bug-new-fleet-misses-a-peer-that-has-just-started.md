# `kestrel fleet` said that no peer runs beside one that had just started

**Found by** a run of the system tests in which one sync in four took up to 200 ms. Three tests failed.

**How it showed.** The peer had said `listening`, and even `complete`. `kestrel fleet --wait` on that machine exited with 2 and "nobody to ask: no peer runs".

**Cause.** The command finds the peer by the file `address`, which the peer wrote in the background. After a restart on another port, the file would name
the old one for that long.

**Fix.** The peer writes the file before it says that it listens, or tells the service manager that it is ready.

**Test.** `test_a_peer_that_listens_is_found_however_slow_its_disk` in `test_fleet.py`.

**Cost.** A start waits for two more syncs in the state folder.
