# After a revocation, the installer's stick refused every member

**Found by** a model testing enrolment.

**How it showed.** With the new `fleet.toml` on the stick, as the manual advises, no existing machine could be upgraded.

**Cause.** The script compared the two files byte for byte.

**Fix.** It compares the publisher's key and the secret. A machine of the same fleet keeps its own file, since the stick's may be the older.

**Test.** `test_installer_fleet_file.py`.

**Cost.** None.
