# `import` works by the square of the number of bundles (open)

**Found by** a model testing the operator's tools. 50 bundles took 1.2 s of processor, and 150 took 10 s.

**Cause,** by reading. For each export it reads the records of every bundle, and opens a store of its own.

**Expected to fail:** `tests/system/test_import_cost.py`. It counts the opens in the state folder: about 1,400 for 8 bundles, and 12,000 for 32.
