# Dates went back after a fall-back

**Found by** a model checking recorded histories.

**Cause.** `TreeWriter::choose_stamp` keeps a ledger's stamp although an older version has been installed since, with a
later one.

**Fix and cost.** Those of [the repaired file's date](bug-new-repair-date.md).

**Test.** `test_dates_go_forward_after_a_fall_back` in `tests/system/test_dates.py`.
