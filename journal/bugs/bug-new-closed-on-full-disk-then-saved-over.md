# A file that was closed on a full disk came back open after a program had saved over it

**Found by** a model testing the operator's tools. The disk had no room to record the closing, the peer was killed, and a program then made the file anew.

**Cause.** A peer that finds the mark of unsaved wishes closed only what was missing. A program's new file does not show the old one's mode either.

**Fix.** It also closes each signed file that no longer has the peer's date.

**Cost.** In that state, a file that was only edited comes back closed too. The log says so.

**Test.** `test_a_file_that_was_closed_on_a_full_disk_and_then_saved_over_is_restored_closed` in `tests/system/test_closed_in_update.py`, which fails without the fix.
