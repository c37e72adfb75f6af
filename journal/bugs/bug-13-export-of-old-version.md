# Bug 13: export carries the previous version, or leaves a bundle off unnamed

**Found by** a model testing publishing and sticks.

**How it showed.** On a publisher that has `OUT/NAME`, `publish && export` wrote the version before and exited with 0. A bundle with a destroyed
ledger was left off without a word. A laptop that had missed a withdrawal exported the withdrawn version (part of bug 16).

**Cause.** Export had its own reading of the state folder, `read_bundles`, which drops damaged records and what is stuck. It fell back on the
installed version in silence, and ignored the published folder while that was being copied to `OUT`.

**Fix.** Export and `verify` choose their bundles with one function over `read_report`. Export takes the newest version from where it was
published while the copy lasts. If it can only carry an older one, it does so unless that is withdrawn, names both, and exits with 1.

**Tests.** `tests/release/export_test.cpp`, and the first test of `tests/system/test_answers.py`.

**Cost.** A script that exports during a download now gets 1. Refusing outright was considered, but an older version on a stick is still a useful seed.
