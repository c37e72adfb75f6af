# Status says 0 for a ledger that it cannot read

Found by a model checking recorded histories.

`add_stuck` makes up an empty ledger, which `read_report` takes for a sound one.

**Fix.** No ledger is made up for a version that has an unreadable one, whether the fault comes from the list of stuck versions or from the
running peer. `status` names the damage and the fault together, and gives null for the two totals of any damaged record.

**Test.** `test_causes.py::test_an_unreadable_ledger_is_named_though_its_version_is_stuck`. No cost was seen.
