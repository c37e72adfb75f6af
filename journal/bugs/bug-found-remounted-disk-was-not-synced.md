# A command's work on a remounted disk was not synced

- **Found by:** a model testing the clients.
- **How it showed:** The command made a partition writable and copied to it. After a power cut the copy was gone, under
  a go.
- **Cause:** Disks that were read-only before the run were skipped.
- **Fix:** Only those that still are.
- **Test:** `test_remembered_flaws.py`.
- **Cost:** None known.
