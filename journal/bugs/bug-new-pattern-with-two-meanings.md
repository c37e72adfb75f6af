# A pattern was read in two ways at once

Found by a model testing the operator's tools.

`publish triage --exclude triage/tests` dropped both `triage/tests` and `tests`. The reading for a path that a shell has
completed is now used only if the bundle has no such leading path itself.

Test: `tests/system/test_publish_guards.py`, which fails on 087e4df.
