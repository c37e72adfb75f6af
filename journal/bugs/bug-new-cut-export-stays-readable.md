# An export of 0.1.0 that was cut short stayed readable, and `export` gave 0

**Found by** a model testing the clients. It interrupted an export by 0.1.0, and then exported the next version to that stick with this release.

**Cause.** Export seals the folders whose label shows them to be in the clear, and passed over those with no label.

**Fix.** Nothing can be imported from such a folder, so its parts and index are erased once a later version of that bundle is on the stick. Other files there stay.
Any other unlabelled folder with data is named, and the exit code is 1, unless a lock file shows that a later release wrote it.

**Cost.** A sealed export that failed halfway cannot be told from one in the clear, so it is named too. `import` already gives 1 for that stick.

**Later.** The erasing and the trust in lock files were [both wrong](bug-new-export-erased-a-copy-under-way.md), and are gone.

**Test.** `test_an_export_that_was_cut_short_in_the_clear_is_named` in `tests/system/test_stick_names.py`.
