# A rollback that a withdrawal overruled left its files in the state folder

**Found by** a model running fresh mixed seeds, in seed 53461. It shows with real processes too.

**How it showed.** A publisher rolled back without having heard of a withdrawal. When it heard, it reported the bundle as withdrawn, but the files that `rollback` had made stayed for good.

**Cause.** The publisher's past is cleared by number, and by the heads of replaced versions. The rollback had a higher number than the withdrawal, and nothing had replaced it.

**Fix.** A withdrawn version that is served from the past takes that folder with it.

**That fix was half of one.** A second tester saw the files stay, and its test fail, in 11 runs of 24. If the publisher's own copy was unfinished when it heard, the record went first, with other unfinished versions.
It now stays until the folder has gone. The test's large case shows that.

**Test.** `test_the_files_that_such_a_rollback_made_leave_the_state_folder` in `tests/system/test_unaware_publishers.py`. It costs nothing in speed.
