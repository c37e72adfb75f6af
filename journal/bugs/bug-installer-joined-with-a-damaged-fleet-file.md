# The installer joined with a damaged fleet file

**Found by** a model testing the operator's tools. It gave 0, the peer could not start, and a sound stick was then refused as another fleet's.

**Cause.** `install.sh` checked the archive, and copied the fleet file unread.

**Fix.** The new program reads the file before anything gets its name.

**Test.** `tests/system/test_installer_fleet_file.py`, `test_a_damaged_fleet_file_changes_nothing…`.
