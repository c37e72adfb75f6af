# An exclusion hid an output folder from publish

Found by a model testing the operator's tools.

With `--exclude '.*'`, a folder that held `OUT` was signed, with what users had in `_aside`. The check looked for `.kestrel`
only among the entries that were kept. It now looks among those left out too. To leave out the whole output folder still works.

Test: `tests/system/test_publish_guards.py`, which fails on 087e4df.
