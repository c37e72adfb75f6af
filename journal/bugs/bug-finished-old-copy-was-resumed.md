# A finished old copy was resumed with the new version's bytes

**Found by** a model testing served files. A reader fetched the new file to another place, and then ran `curl -C -` on its old copy.

**Cause.** The server forgot a finished download as soon as that reader began another.

**Fix.** Any earlier download of other content makes the next resume get 412.

**Cost.** A reader that has had the old file, and whose first download of the new one breaks, must start that again once.

**Test.** `tests/system/test_served_versions.py`. [The design](../design/fleet/resumed-downloads.md) says what no server can tell.
