# A cleared setting came back when a key was replaced

**Found by** a model testing `kestrel set`. One key had set `only`, and the replaced one had cleared it.

**Cause.** A replacement voids the old key's clearings too, as it must for a thief's. Nothing said so.

**Fix.** `key replace` names every setting that changes, also in a dry run.

**Test.** `test_reach_of_settings.py::test_a_replacement_names_the_settings_that_come_back`. No cost was seen.
