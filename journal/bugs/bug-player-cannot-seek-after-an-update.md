# A player cannot seek in a served file after an update

- **Found by** a model testing [the fix of resumed downloads](bug-finished-old-copy-was-resumed.md). 0.4.0 did not have it.
- **How it shows.** A reader that had `bytes=0-` of the old file opens the new one in the same way. Its seeks get 412 until it opens the file again.
- **Cause.** Its requests are those of a download that resumes an old copy.
- **Still open.** Excusing such readers would mix versions for scripts that always send a range.
- **Test.** `tests/system/test_served_versions.py`, expected to fail.
