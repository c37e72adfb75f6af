# A file from an archive undid a closing

- **Found by:** a model testing the latest fixes.
- **How it showed:** A file was closed with `chmod 600`, and `tar` then put another in its place. The repaired copy was open
  to all. So it was on an overlay after a `chmod` and an edit. A closed save that kept the date closed the whole bundle.
- **Cause:** Three places guessed from dates whether a file was still the same one.
- **Fix:** The file system says so, by the file's handle. Only the very file that was closed can take that back, and only
  one that is surely another counts as a save. Where nothing tells, the door closes.
- **Test:** `test_closed_files.py`.
- **Cost:** A few calls for each file at the first look. On an overlay, a closed save closes the door if the old file had two
  names, or its inode is used again. An overlay makes a file with two names anew at a `chmod`, just as a save does.
- **Wrong guess:** Asking for one of the version's own dates would not do, since `cp -p` and `touch -r` keep those.
- **Also:** A model testing the fix wrote to a closed file without a pause, and its closing was never noted. The note left out
  any file that had changed since the last look. Mending that was not enough: rereading the file also kept the look from ending.
