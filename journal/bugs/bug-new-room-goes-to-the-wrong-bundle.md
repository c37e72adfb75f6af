# Room went to the wrong bundle, or stayed with one that did not need it

**Found by** a model testing the store. The first row was a lead from earlier work on [bug 47](bug-47-stuck-though-it-fits.md).

| How it showed | Cause | Fix |
|---|---|---|
| Another program filled most of the disk. A large download wrote on into the rest, so a small bundle that came later did not fit | The room was checked only at commits, and a refused version could write while no other had asked | A write first looks whether the shares still fit. A refused version writes nothing |
| After a restart the bundle that had waited took the room, and the half-fetched one was stuck | Reservations are only in memory, and the first to ask won | A version that has begun keeps its missing bytes from those that have not, until it has reserved again |
| With a drive that came late, the ballast stayed and counted as used | A failed look at it passed for its absence | Only a missing file does |
| A private bundle that exFAT refuses kept a public one out | Each retry renewed its reservation | A version that the disk refuses, or that fails before it has saved anything, gives its share up |
| One that was refused for a clash of letter case really took most of its size | Segments were written before and after the clash was found, and exFAT took the blocks before them | Names that may clash are made first, and a refused version writes nothing |
| A complete bundle kept the inodes of its share | Only a later commit corrected the share, and a quick download has none | The install ends the share |

**Tests.** In `tests/store/room_test.cpp`: `AVersionThatCannotFinishLeavesWhatIsFreeToOneThatComesLater`, `AVersionThatIsRefusedWritesNothing...`,
`ARestartLeavesTheRoomToTheVersionThatHasBegun` and `AnInstalledVersionKeepsNoneOfItsShare`. In `tests/system/test_room.py`: `..._on_a_drive_that_comes_late`
and `test_a_bundle_that_the_disk_refuses_keeps_no_room`. Each was seen to fail without its fix.

**Cost.** One look at the free space for each segment that is written. A lone version that is refused now fetches again what was on its way to the disk.

**Rejected.** Making new versions wait until every older download has been planned would hold up an urgent bundle for minutes. A full reservation
from the ledger's estimate could have refused another version that had begun too.

**Limits.** The estimate after a restart is in bytes, so it leaves out inodes and the unused ends of small files' blocks.
`test_a_restart_leaves_the_room_to_a_download_of_many_small_files` in `test_open_places.py` shows that, and is expected to fail. A true figure
needs the index, which is not read yet at that point.

**Later.** Only ASCII letters were folded, so `été` beside `ÉTÉ` still took 45 MB of an exFAT drive. The store now uses `fold_case` too. That folds
more than any one file system does, so up to 100 pairs are tried. The case "accented letter case" of the last test failed before.

**Wrong guess.** Dropping the segments that came after the refusal was not enough: in 7 of 10 runs some had been written before the survey's first step.
