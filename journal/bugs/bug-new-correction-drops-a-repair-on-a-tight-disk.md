# A correction on a tight disk discards a repair, or bytes with no record (open)

**Found by** a model testing the store's fixes.

**How it showed.** On a tight exFAT drive, a correction during a repair fetched 48 MB where 13 were lacking. After a lost state folder on a tight ext4 drive it fetched 40 for 15.

**Cause,** from reading. `files_to_take_over` omits repairs, and a tree with no record is no forerunner.

There was no time for a fix or a test.
