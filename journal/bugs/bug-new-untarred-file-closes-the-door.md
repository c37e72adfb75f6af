# A file from an archive closed the bundle to other users

**Found by** a model testing the latest fixes. `tar` put a file of mode 0600 over an installed one.

**Cause.** Our fix for overlays took a new inode for the same file if its date was an even second, as the store's own dates are. So are half of those in an archive.

**Fix.** It is the same file only if its date is the one that was last seen.

**Cost.** Four bytes of memory for each file.

**Test.** `test_nor_does_one_with_the_whole_seconds_of_an_archive`. The overlay has only its finder's script.
