# A closed file was opened again after an edit

- **Found by:** a model reading the project's own records.
- **How it showed:** After `chmod 600` and an edit, the repair let all users read the file.
- **Cause:** A writable file with a new date was taken for a program's own, and closings were sought only at the switch.
- **Fix:** Every file with a signed name counts. The watch notes closings when it sees them, so they outlast the file.
- **Test:** `test_closed_files.py`.
- **Cost:** One more walk of a tree after each change in it. A file that a program saves with mode 0600 while the peer
  is stopped closes the door.
- **Wrong turns:** At first such a save closed the door with the peer running too, and a closing could be taken back
  only in an untouched tree. A model testing the fixes found both.
  Then two quick saves got the old inode number again, so a change in the folder now tells of a save too.
- **Still open:** A file that is closed and then deleted before the peer has looked leaves no trace. One that is closed
  and saved over between two looks passes for a program's save.

**Expected to fail:** `test_passing_changes.py`, for a file that is closed and deleted.
