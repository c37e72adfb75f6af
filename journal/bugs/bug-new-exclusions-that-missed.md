# Two kinds of pattern left nothing out

**Found by** a model testing the operator's tools. `[[:upper:]]` missed `É`, and `publish ./maps --exclude maps/private` signed that folder.

**Cause.** Classes were filled from ASCII alone, and PATH was compared as text.

**Fix.** Beyond ASCII, classes go by Unicode's categories. PATH is also tried in its plain form, with and without `./`.

**Tests.** `tests/system/test_exclusions.py`.
