# Bug 49: a correction waited for the mistake, and a thin link starves

**Found by** models testing histories and the documents' caveats.

**The correction** is fixed. With 9% of a mistaken update fetched, a laptop fetched all of it, installed it and ran the hook. Bytes
copied from the installed version counted as effort. The assembler now counts them, and `is_worth_finishing` leaves them out. The count is
not saved, so what was copied before a restart still counts. Test:
`test_a_correction_takes_over_from_a_mistake_that_shares_most_of_its_bytes`, which fails on 087e4df.

**The thin link.** If the publisher rewrote its folder in place faster than the link carried a version, no version was ever whole. No choice
of target can help: once a segment is overwritten, its bytes are on no machine. The edit comes with no warning, so only a copy taken at the
publication can keep them. `publish` now writes that snapshot into the version's folder, and the `Lender` offers all of a replaced version that has
one. The newest version is never served from it, so a damaged folder is still named and not offered. The finder's script, which got nothing in
80 s, had a whole version after 25 s. The last two tests of `test_versions.py` show it.

**Cost.** One more reading and writing of the files, and their room. So a version of over 256 MiB gets a snapshot only once the operator has
published from the same path again, and none does unless 1 GiB and ten times its size are free. A first draft let snapshots pile up on a
machine that runs no peer.

**Left.** A version with no snapshot, as `test_open_places.py` shows: the first large one that is edited, or any on a tight disk.

**A race at a restart** showed when that test failed 7 times in 18 under load, also with a new folder. A newer head that came before the store's first
report of progress found nothing worth finishing. `Opened` now carries what is saved, and 54 runs passed. A head that comes even before `Opened` still
takes over, which costs the time to a first whole version. The test is `Versions.ThatHoldsFromTheMomentThatItIsOpenedAfterARestart`.

A model checking changed tests saw that remainder in 1 of 32 plain restarts. Delaying the ledger's first read by 300 ms showed it every time,
and by 600 ms or more never, perhaps because the targets are reviewed every 500 ms. It is an expected failure in `test_open_places.py`. No fix was tried.
