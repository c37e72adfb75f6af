# On tmpfs, a mapped write went unnoticed once the inotify watches had run out

**Found by** the author of [that fix](bug-22-mapped-write-on-tmpfs.md), as a caveat. It was shown with a limit of 0 in a user namespace.

**Cause.** With no watch, nothing told that a writer had come and gone, so the copy counted as complete until the patrol reached the file.

**Fix.** A file that gets no watch is read at each look, and a sum of its content takes the place of the count of closings.

**Test.** In `tests/system/test_hidden_writers.py`, seen to fail without the fix.

**Cost.** Those files are read from memory every 2 s.
