# The peer's own pruning failed its `--on-complete` command

**Found by** a model testing exit codes. Earlier versions have it too, and it takes no fault.

**How it showed.** From the third version of a folder of 1,000 files on, half the updates logged "keeps being changed", and `--exit-when-complete` gave 1.

**Cause.** Pruning removes an old tree's links to the installed files, which moves their times of change. The reading before and after a command gave up after three such passes.

**Fix.** A pass in which the files lost names does not count towards the three. Names can only run out, so it still ends, and the last pass must still be undisturbed.

**Not taken.** Trying again at the next tick after any such failure. A file that really keeps being changed would then never give an exit code.

**Cost.** The copy is read again for as long as pruning lasts.

**Test.** `test_links_that_go_while_the_copy_is_read_do_not_fail_the_command`. The finder's 30 versions pass too.
