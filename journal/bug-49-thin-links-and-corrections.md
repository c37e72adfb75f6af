# Bug 49: a correction waited for the mistake, and a thin link starves

**Found by** models testing histories and the documents' caveats.

**The correction** is fixed. With 9% of a mistaken update fetched, a laptop fetched all of it, installed it and ran the hook. Bytes
copied from the installed version counted as effort. The assembler now counts them, and `is_worth_finishing` leaves them out. The count is
not saved, so what was copied before a restart still counts. Test:
`test_a_correction_takes_over_from_a_mistake_that_shares_most_of_its_bytes`, which fails on 087e4df.

**The thin link** is open. If the publisher rewrites its folder in place faster than the link carries a version, no version is ever
whole. The old bytes are then on no machine, so no choice of target can help. It needs a snapshot of each version at the publisher, which
is a feature that doubles the room there, and was not attempted. `tests/system/test_open_places.py` shows it.
