# A file from an archive undoes a closing (open)

**Found by** a model testing the latest fixes. A file was closed with `chmod 600`, and `tar` then put another in its place. The repaired copy was open to all.

**Cause,** from reading. `closers_remain` takes any file whose date is an even second for the peer's own, so the closing seems to have been taken back.
For a short while, [another bug](bug-new-untarred-file-closes-the-door.md) hid this for files of mode 0600.

**Not tried.** Asking for one of the version's own stamps, wherever `is_stamped` is asked now.

The same model saw a closing lost on an overlay, when the `chmod` and an edit fell between two looks and passed for a save. That has no test.

**Test.** `test_also_if_a_file_from_an_archive_takes_its_place` is expected to fail.
