# An update opened a closed file once the link was renamed

- **Found by:** a model testing the installer.
- **How it showed:** After `mv OUT/maps OUT/maps.old`, an import let others read a closed file.
- **Cause:** The door was matched only to what `OUT/NAME` showed.
- **Fix:** With no link, an update, repair or withdrawal matches it to the last tree that had the name.
- **Test:** `test_closed_files.py`.
- **Cost:** None known.
- **Wrong turns:** In a withdrawal the look first came after the pruning, when the files had gone.
