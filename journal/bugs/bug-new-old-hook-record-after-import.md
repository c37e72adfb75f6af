# A command that had failed under 0.1.0 counted as a success

**Found by** a model testing the operator's tools. The date was set back, and `import` came before this release's first `run`.

**Cause.** A record of format 1 counts if it is younger than `STATE/stuck`. `import` made that file without first judging the records, so dates decided.

**Fix.** `import` judges them first, as `run` does.

**Test.** `test_a_record_of_0_1_0_does_not_count_if_the_date_is_set_back_before_an_import` in `tests/system/test_hooks.py`, which fails without the fix.
