# A closed file was opened by its repair

- **Found by:** a model testing the store.
- **How it showed:** A database with mode 0600 got a row, and was then readable by all.
- **Cause:** Any new name in its folder made it pass for a saved file. So did a save long before the closing.
- **Fix:** A save is known by its inode or time of birth, and counts once. An overlay's copy of a file fooled the first fix.
- **Test:** `test_closed_files.py`.
- **Cost:** With no time of birth, a closed save that reuses the inode closes the door.
