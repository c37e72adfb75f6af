# `rollback --priority` did nothing for a bundle that was once hurried

**Found by** a model testing pushes.

**Cause.** A setting beats a head's priority, and only `publish` raised the setting.

**Fix.** `rollback` and `promote` share that step.

**Test.** `test_fleets_history.py`.
