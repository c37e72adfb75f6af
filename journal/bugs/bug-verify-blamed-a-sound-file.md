# `verify` blamed a sound file of another version

**Found by** the simulator's mixed seed 7020, after a switch on FAT was cut short. A restored state folder showed the same.

**Cause.** It held the folder that the drive names against the version on record, even where that folder is another version's.

**Fix.** It then says so, fails, and compares nothing.

**Test.** `tests/system/test_travelling_drives.py`, `…after_a_switch_that_was_cut_short`. The seed had stopped showing it when timing changed, and is now a plain test.
