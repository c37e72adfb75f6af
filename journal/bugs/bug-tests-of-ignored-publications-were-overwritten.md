# 23 tests of ignored publications were overwritten

**Found by** a model that reviewed the changed tests, by comparing their names with those of 0.4.0.

**Cause.** New tests were saved as `tests/system/test_last_word.py`, which already existed.

**Fix.** The file is back, unchanged. The new tests are in `test_own_word.py`. The program had not broken any of the old ones.
