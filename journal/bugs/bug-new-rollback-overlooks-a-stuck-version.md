# `rollback` overlooked a version that `status` showed

**Found by** a model comparing the program with earlier releases.

**How it showed.** A second publisher heard of version 3 on a full disk. With its peer stopped, `rollback` signed the files of version 1 as another 3.

**Cause.** The signing commands did not read the list of stuck versions.

**Fix.** They read the same heads as `status`.

**Test.** `test_a_version_that_was_heard_of_on_a_full_disk_is_not_passed_over`.
