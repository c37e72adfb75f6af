# Another user's open file is set aside

**Found by** a model testing programs that use installed files.

**Cause.** `Pruner::set_aside` took unknown writers for none. Writes follow the file, and were lost if the operator then removed that folder.

**Fix.** Such a file stays in the replaced tree until the machine has been restarted, and `_aside` gets a copy at once. To hold it with no copy would
have hidden everything that root saves from whoever collects `_aside`.

**Test.** In `tests/system/test_unseen_writers.py`, seen to fail without the fix.

**Cost.** The file takes its room twice, and is in `_aside` twice after the restart. One that keeps changing is copied up to ten times. One that the peer
may not read gets no copy, and the log says so.

**Not done.** `CAP_LEASE` would spare the service all this. But it lets a peer that has been broken into delay the writers of any file that it can read,
and `publish` compares its own capabilities with the peer's. The peer's own files on a share still move at once: no restart proves anything about
another machine.

**The copy caused two new bugs**, found by a model testing the store. It took the room that an update needed, and a folder that did not fit was copied
again and again, 1.6 GB in 20 s. The original is safe where it is, so a copy is now made only if it takes under a tenth of the free room.
`test_no_copy_of_another_users_file_takes_much_of_the_free_room` failed before, and both of the finder's scripts pass.
