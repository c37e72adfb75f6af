# Bug 49: a correction waited for the mistake, and a thin link starves

**Found by** models testing histories and the documents' caveats.

**The correction** is fixed. With 9% of a mistaken update fetched, a laptop fetched all of it, installed it and ran the hook. Bytes
copied from the installed version counted as effort. The assembler now counts them, and `is_worth_finishing` leaves them out. The count is
not saved, so what was copied before a restart still counts. Test:
`test_a_correction_takes_over_from_a_mistake_that_shares_most_of_its_bytes`, which fails on 087e4df.

**The thin link** is open. If the publisher rewrites its folder in place faster than the link carries a version, no version is ever
whole. No choice of target can help: once a segment is overwritten, the bytes that the laptop lacks are on no machine, and
nothing can rebuild them from a hash. The edit comes from another program, with no warning, so only a copy taken when the version is
published could keep them. That is a snapshot of every version at the publisher, which doubles the room there and ends serving in place.
It was not built. Publishing from a new folder gives the same. `tests/system/test_open_places.py` shows it.
