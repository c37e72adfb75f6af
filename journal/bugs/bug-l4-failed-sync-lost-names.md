# A failed sync of a folder lost reported files

- **Found by:** the sweeps of failed calls, in 19 of 100.
- **How it showed:** After a failed sync and a power cut, reported files were gone.
- **Cause:** The folder was only synced again, which may succeed though its new names are lost.
- **Fix:** Each new name is renamed away and back before the next sync.
- **Test:** All sweeps of `every_call_test.cpp` now run on a disk that loses names. Without the fix, 17 fail.
- **Cost:** Two renames for each new name after a failure.
- **Still open:** A peer that is restarted between the failure and the next sync does not know of it.
