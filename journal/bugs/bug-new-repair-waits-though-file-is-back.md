# A needless repair waited for a database, and prevented a go

**Found by** a model checking recorded histories. A file was away for 6 s while a program had the bundle's database open. The copy was whole
again, but the repair waited for its switch until the program ended.

**Cause.** `Download::recover` gave a repair up only for lack of room.

**Fix.** A repair that waits for a program is given up too, if the installed tree has no fault and every segment. That happens once until the
copy is next complete, since decay on the medium does not show in that read, and the two would otherwise take turns.

**Test.** `test_waits.py::test_a_file_that_is_back_ends_a_repair_that_waits_for_a_database`.

**Cost.** While a repair waits, the installed tree is surveyed at each retry, and read when it has changed.
