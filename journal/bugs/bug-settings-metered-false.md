# `metered=false` lifted nothing

**Found by** a model testing `kestrel set`. A laptop with its own `metered` went on waiting, and said `applied`.

**Cause.** The setting was joined to the machine's own marks by "or".

**Fix.** A setting decides, and the marks count only where there is none.

**Test.** `test_reach_of_settings.py::test_metered_false_lifts_a_machines_own_mark`. No cost was seen.
