# `status` named an older folder as the latest

**Found by** a model testing programs that use installed files.

**How it showed.** After the oldest folder in `_aside` was collected, new work took its number.

**Cause.** A new folder took the lowest free number.

**Fix.** It takes the number after the highest.

**Test.** In `tests/system/test_late_work.py`, seen to fail without the fix.

**Cost.** One listing for each new folder.
