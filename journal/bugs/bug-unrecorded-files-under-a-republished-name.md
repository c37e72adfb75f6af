# Publishing a name again gave a go over withdrawn files that had no record (open)

- **Found by** a model testing the operator's tools.
- **How it showed.** A withdrawal rightly got no go, over a file that 0.2.0 had put in `OUT/_aside`, or over its tree after the state folder was lost. Once the name was published again there was a go, and the files were still there. A restored backup did the same.
- **Cause.** A later version sought leftovers only by a home's record or number. An adopted home and a folder in `_aside` have no version's number.
- **The attempt.** Files of no known version may be withdrawn ones if they were there before any version that follows the withdrawal. The peer then leaves a mark in the workshop, names them, and prevents a go until they have all gone. It deletes none.
- **Test.** `tests/system/test_unrecorded_leftovers.py`.
- **Cost.** One empty file in that case. A tree with no record that is of neither the withdrawn nor the newest version waits for a person too.
- **Rejected.** Counting all such files whenever a head has a floor. A plain upgrade would then get no go for work that was set aside long after the withdrawal.
- **Still open.** If an earlier release installed the later version, it left no mark. The number of a folder in `_aside` is only a count, and the withdrawn version's records have gone, so this looks like that plain upgrade. An expected failure shows it.
- **A wrong guess.** A withdrawn tree does not pass for a later version that only removed files. That has a test now.
- **Undone.** The attempt was 07047052, for both bugs of unrecorded files. Its mark stayed behind in 20 cases of `Store/EveryCall`, which its author had not run. A model testing it also saw a sound version called withdrawn on exFAT, and a go after a new `--out` or an unplugged drive. There was no time to mend that, so the test is now an expected failure.
