# Status says 0 for a ledger that it cannot read

Found by a model checking recorded histories.

`add_stuck` makes up an empty ledger, which `read_report` takes for a sound one.

Open: no fix was tried, for lack of time. `tests/system/test_open_views.py` shows it.
