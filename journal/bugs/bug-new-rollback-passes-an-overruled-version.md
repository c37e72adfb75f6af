# `rollback` brought back withdrawn or stale files

**Found by** a model testing the operator's tools.

**How it showed.** A publisher that was restored or cut off signed a version, which beat one that it had not heard of. Later, in touch, it rolled that back, and the fleet got what came before both, with a go.

**Cause.** The way back was noted at signing, and never looked at again. A promotion took its trial's note and floor.

**Fix.** `rollback` refuses a version against which any machine has protested. `promote` works out the way back and the floor afresh.

**Test.** `test_no_rollback_passes_over_what_the_publisher_overruled_unawares` and `test_a_promotion_is_not_undone_to_what_the_fleet_had_before_a_withdrawal`.

**Cost.** One more kind of protest, which prevents no go.

**What failed.** `promote` at first deleted the bytes that its trial had kept before it copied them again, as a second trial always had. They may be the only source:
`test_what_a_trial_has_kept_outlasts_the_earlier_files`.

A `rollback` that is signed before the publisher has heard anything has [its own file](bug-new-rollback-by-a-backup.md).
