# One changed file among 3,950,000 took 1.7 GB

**Found by** a model testing old and large fleets. Its files were empty.

**Cause.** Heaptrack put over half of the peak in two places. Each blank file may be a database to be, so its whole path was kept in a set. And each file that is copied, not linked, had a node in a map for its date.

**Fix.** Blank files are kept as names by folder, and the dates in one array.

**Result.** The same update peaked at 896 MB, in one run on busy cores. It still took 18 minutes there. `publish` of that update took 1,172 MB, and was not changed.

**Test.** None measures it, since the case needs minutes. The tests of blank databases and of dates cover the behaviour.
