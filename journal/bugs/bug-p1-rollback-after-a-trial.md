# `rollback` did not undo a promotion on a second machine, or itself during a trial

**Found by** a model testing the operator's tools.

**How it showed.** A second machine had installed both versions, and said that it had no record. During a trial, each further `rollback` signed the fleet's content once more.

**Cause.** Only the first mark of the ancestry was looked at, and after a promotion that is the trial. Nothing was kept of a trial that a rollback ended.

**Fix.** A version comes just before another if it is in its ancestry, and the numbers leave room only for trials. A head that follows trials says how many numbers those took. A version that ends the last trial keeps that trial as the way back, for the trial's own machines alone.

**Test.** `test_a_second_machine_undoes_a_promotion`, `GoingBack.TwiceDuringATrialBringsItBackForItsOwnMachines` and `GoingBack.NeverGivesATrialToTheRest`.

**Cost.** Three bytes in a head that follows a trial, which earlier releases skip. The publisher keeps the changed segments of a trial that it has rolled back.
