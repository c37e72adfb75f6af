# On FAT, withdrawn files stayed until one run could read the largest

**Found by** a model reviewing the limits.

**Cause.** A file is deleted only once its bytes prove that it is nobody's work. FAT's times need not show a write, so no reading was carried from one run to the next.

**Fix.** From the second run on, a large file is moved out of programs' reach before it is read. Its progress is then noted, with its size and date.

**Cost.** An edit to the moved file, under its strange name, that keeps both its size and its date, is not noticed in the part that has been read.
Where writers do not show, nothing is moved, and the old limit holds.

**Test.** `tests/store/broken_runs_test.cpp`, `BrokenRunsOnFat`, on the simulated disk.

**Expected to fail:** `test_broken_runs.py`, on a share. It passes on ext4. The same file shows that a kill restarts a check.
