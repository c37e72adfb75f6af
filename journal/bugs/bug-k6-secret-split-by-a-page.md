# `publish` missed a secret that a page of SQLite split

**Found by** a model testing the operator's tools.

**How it showed.** A row held `fleet.toml`, a page ended inside the secret, and the database went to the fleet.

**Cause.** The search needed all 64 digits in one run.

**Fix.** Any third of a form counts, wherever it starts. That covers two splits, in any kind of file and any order of pages. A third has 84 bits, so chance does not give it.

**Test.** `test_split_secrets.py`.

**Cost.** The search looks at three times as many places.
