# W15 and P5: which names of a trial prevent a go

**Found by** a model trying other tools' bug reports, and one testing two publishers.

**How it showed.** A trial for a revoked laptop, a wiped laptop's id, or a laptop that leaves the bundle out got a go. A
misspelt name prevented one even after a rollback.

**Cause.** Any card accounted for a name, and the names of every standing version were checked.

**Fix.** Only a current member that takes the bundle accounts for a name. A version with the files that the rest have
tries nothing, so its names are not checked.

**Test.** Four cases in `tests/system/test_evidence.py`, seen to fail on b96d476.

**Cost.** After a trial's only laptop is revoked or forgotten, there is no go until the trial is ended.

**What failed.** Counting every revoked name against the go stopped a trial that other laptops were running, as
`test_revocation.py` showed. A revoked name is now excused if the trial reaches some member.
