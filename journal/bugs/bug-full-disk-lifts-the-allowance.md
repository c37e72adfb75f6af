# A full state disk lifted the allowance at each start

- **Found by:** a model testing uplinks and metering.
- **How it showed:** 9.2 MB in three runs, on an allowance of 3.
- **Cause:** The failure to save was dropped.
- **Fix:** A spare note keeps the sums while the state folder does not take them.
- **Test:** `test_a_full_state_disk_lifts_no_allowance`.
- **Cost:** None.
