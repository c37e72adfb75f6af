# `export --update` wrote nothing of a first version

**Found by** a model comparing the program with earlier releases.

**How it showed.** It exited with 2 for a dated first version, and for the first after a withdrawal whose record had gone.

**Cause.** It took the number before for a version to build on.

**Fix.** The head shows that there is none, and the version is written whole.

**Test.** `test_first_updates.py`.
