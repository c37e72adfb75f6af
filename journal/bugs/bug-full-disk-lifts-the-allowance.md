# A full state disk lifted the allowance at each start

- **Found by:** a model testing uplinks and metering.
- **How it showed:** 9.2 MB in three runs, on an allowance of 3.
- **Cause:** The failure to save was dropped.
- **Fix:** A spare note keeps the sums while the state folder does not take them.
- **Also:** A file that cannot be read counts as the whole allowance (`test_spending_that_cannot_be_read_counts_as_the_whole_allowance`).
- **Test:** `test_a_full_state_disk_lifts_no_allowance`.
- **Cost:** None.
