# `set` wrote over a damaged record

**Found by** a model testing `kestrel set`. An earlier setting that only that file had was lost.

**Cause.** Only `publish` looked for damage.

**Fix.** `set` makes the same check, and also refuses if `fleet.toml` names a revocation that the folder has not heard of.

**Test.** `test_reach_of_settings.py::test_nothing_is_signed_over_a_damaged_record`. No cost was seen.
