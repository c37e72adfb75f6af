# A second peer could start on an output folder that had been removed

- **Found by:** a model trying other programs' public bug reports.
- **Showed:** Two peers spoiled each other's staged files.
- **Cause:** The lock was taken once, and went with the folder.
- **Fix:** `Drive` takes the lock again when it makes `.kestrel`, and when it finds another file under the lock's name.
  If another peer has it, calls fail.
- **Limits:** The locks of a state folder that is removed under a running peer are not taken again.
- **Test:** `test_claim.py::test_an_output_folder_that_was_removed_is_locked_again`.
- **Cost:** Three look-ups every 2 s.
