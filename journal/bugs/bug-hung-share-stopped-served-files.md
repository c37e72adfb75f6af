# One hung share stopped all served files

- **Found by:** the project's own tests.
- **How it showed:** A read of one bundle hung, and no other was served.
- **Cause:** One thread both talked to readers and read the disks.
- **Fix:** Each bundle is read on its own lane, and a reader waits 30 s at most.
- **Test:** `test_a_bundle_whose_share_hangs_stops_no_other`.
- **Cost:** Each piece of 128 kB changes threads twice.
