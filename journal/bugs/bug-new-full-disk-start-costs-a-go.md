# A laptop that was once started on a full disk did not count when it was off

**Found by** a model testing the go. The watcher had seen that run. The laptop later finished and was switched off, and the answer stayed NO-GO.

**Cause.** The start could not replace `STATE/starts`. So that run had no count, the next one did not name it, and the watcher could not order them.

**Fix.** If the file cannot be replaced, it is written in place, and so is its seal. A torn write breaks the seal, which only begins a new series.
A file with a second hard link is left alone.

**Not chosen.** To order a run with no count by the dates alone would give a wrong GO when they are wrong.

**Test.** `test_a_laptop_that_was_once_started_on_a_full_disk_counts_when_it_is_off`, which failed before.

**Cost.** None. A file system that needs new room even to overwrite, as Btrfs can, may still refuse. That was not tried.
