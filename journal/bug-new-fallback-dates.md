# Dates go back after a fall-back

**Found by** a model checking recorded histories.

**Cause.** `TreeWriter::choose_stamp` keeps a ledger's stamp although an older version has been installed since, with a
later one.

**Fix.** None yet, for lack of time.

**Test.** An expected failure in `tests/system/test_open_replacing.py`.
