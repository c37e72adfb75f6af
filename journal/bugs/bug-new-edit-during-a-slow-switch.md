# `complete` came for a file that had been edited during a slow switch

**Found by** a model that checked a record of clients' requests. Earlier versions have it too.

**How it showed.** A file of the new tree was edited while the peer waited for a sync, or for a program at a database. `complete`, and
an exit code of 0, came up to 8 s later, with the edit in place.

**Cause.** The last look at the files came before the switch, and nothing bounded the time between the two.

**Fix.** The peer surveys the installed tree after every switch, with the code that it uses after a restart, and only then says `complete`.

**Cost.** One more `stat` for each file. Where programs write to a bundle's database all the time, one of them can now get there first,
and that version has no `complete` until they pause for a repair. It would have been withdrawn at the next survey.

**Not taken.** Looking again only after a slow switch needs a threshold. Looking while the gate still bars programs would hold them for the whole survey.
To see which tests depend on the peer winning that race, I made it sleep 200 ms before the look. Of the 367 tests in the files that use databases, only
[the clerks' test](bug-test-complete-beside-clerks.md) did.

**Test.** `test_a_file_that_is_changed_in_a_slow_switch_is_repaired_before_complete`. Both cases fail on 0b15d17, and the finder's script no longer shows the bug.
