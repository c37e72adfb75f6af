# Some withdrawn seeds still get a go

**Found by** models that tested withdrawals. This is open.

**Cause.** A seed is noted only by comparing it with a version's index. One that differs in over half its bytes does not match. A machine that first starts after the withdrawal has no index.

**Not tried.** Naming every seed that is no standing bundle's copy would also name unrelated folders.

**Test.** Two expected failures in `tests/system/test_withdrawn_seeds.py`.
