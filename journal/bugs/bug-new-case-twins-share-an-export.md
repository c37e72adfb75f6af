# A withdrawal is lost from a stick beside its case twin

**Found by** a model testing the operator's tools.

**How it showed.** `Maps`, withdrawn as v2, and `maps` v2 were exported to one folder on exFAT. Export exited with 0, and the camp
kept `Maps`.

**Cause.** The folders' names differed only in letter case.

**Fix.** The later of two such folders gets eight digits of its version's identity in its name, on any disk, since exports are
copied to sticks too.

**Tests.** The first test of `tests/system/test_stick_names.py` fails without the fix. The script passes, on exFAT.

**Cost.** A longer name in that case. Import never used the name.
