# Bug 11, in part: a late save stayed hidden in the previous version

**Found by** a model that checked recorded histories.

**How it showed.** A program whose working folder was `OUT/NAME` saved a file some seconds after an update. It lay under
`OUT/.kestrel`, and nothing named it.

**Cause.** A tree that stays got one pass of the pruner, and no other until the next update or start.

**Fix.** The peer sums up the names and times of such a tree before its pass, and again every 10 s or more. A new sum brings a new
pass. Repeating the pass itself would have read the files and synced the disk each time.

**Test.** The last test of `tests/system/test_proof.py`.

**Cost.** One `stat` for each entry of a kept tree, at most every 10 s and 2 ms an entry.
