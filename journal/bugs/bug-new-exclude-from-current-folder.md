# `--exclude` missed a path that starts from the current folder

**Found by** a model testing the operator's tools. From `/srv`, `publish /srv/maps --exclude maps/private` signed that folder, with a warning.

**Cause.** A pattern could begin only with the path as it was typed, or with the absolute one.

**Fix.** It may also begin with the way from the current folder, which is what a shell completes.

**Test.** The last of `tests/system/test_exclusions.py`.
