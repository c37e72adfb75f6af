# An update never went on in short runs

**Found by** a model trying the simulator's stall on real processes.

**How it showed.** With three bundles of 2 GB and runs of 1.5 s, an update had 8% after 45 runs.

**Cause.** After each restart the installed version was searched as an unknown copy, through its link, before anything
else.

**Fix.** That link is no second copy. All three were then complete in the sixth run.

**Test.** `Corrections.GoOnAfterARestartWithoutSearchingTheInstalledFilesFirst`.

**Wrong guess.** We had put the whole stall down to the simulator.

**What failed.** Before this fix, 3 of 60 mixed seeds stalled once short runs had no end, so that end stays. After it, 2
of 100 seeds of `short_runs,update` still stall. In those that we read, one simulated read took the rest of a run and
held up all other work. A real read is at most 2 MB, and the real store gives other bundles a new thread after 200 ms.
