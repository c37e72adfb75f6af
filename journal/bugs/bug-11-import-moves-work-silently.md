# Bug 11, in part: `import` moved a user's file and named it nowhere

**Found by** a model testing publishing. Notes under `OUT/NAME` went to `_aside`, and neither `import` nor the peer's log said so.

**Cause.** The importer kept only the store's last remark, for its own error messages.

**Fix.** It prints each remark as a warning when the store makes it, which includes those of the pruning after the install.

**Test.** `test_work_that_is_set_aside_is_named` in `tests/system/test_import_guards.py`, which fails on 087e4df.
