# An installed version got no `--on-complete` command

**Found by** a model testing the clients, from the code. It could not show it. It showed once a bundle of one file was touched in its switch,
and so had to be read again, while the next version arrived. The version then stayed installed and whole, and its command never ran.

**Cause.** Such a version gets no `complete` event. The command's fallback for that took a version only if no earlier one had had its turn in this process.

**Fix.** The fallback takes any whole version that is later than the last one that had a turn.

**What failed.** A failing sync of the output folder does not show it, since that undoes the switch. Nor did a tree, which is announced in the step that installs it.

**Test.** `test_a_version_that_is_found_whole_only_after_the_next_has_begun_gets_its_command` in `tests/system/test_hooks.py`, which fails without the fix.
