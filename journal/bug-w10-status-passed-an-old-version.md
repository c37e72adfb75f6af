# `status` can pass an old version after a kill

- **Found by:** a model reading the project's own records.
- **How it showed:** A peer that is killed after it has heard of a version, and before it has recorded it, shows the old
  one as complete again.
- **Cause:** `status` also tells what the running peer has only in memory.
- **Fix:** None yet. Hiding the version until it is recorded would pass the old one for just as long. It ends when the
  peer hears of the version again.
- **Test:** `test_open_installs.py`, expected to fail.
- **Not reproduced:** `complete` while `verify` fails on FUSE. They agreed in 12 cases on bindfs that refused, ignored
  or altered changes of mode, also at b96d476.
