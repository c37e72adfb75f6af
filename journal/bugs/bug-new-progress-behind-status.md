# On a full disk, progress stayed below what status had shown

**Found by** a model that recorded fleets under faults.
`status` gave 252,805 decoded bytes, and `progress` went on with 103,747 until there was room.

**Cause.** A save writes several copies of the ledger. The disk took the first and refused the rest. The peer counted that as no save, but
`status` read the sound copy. Nothing was lost, yet a reader of both saw a fall.

**Fix.** After any failed save the peer looks whether its totals are durable all the same, and then reports them. The first save already did so.

**Test.** `test_progress_keeps_up_with_a_ledger_that_a_full_disk_has_taken_in_part` in `tests/system/test_full_disk_records.py`, which fails
without the fix.

**While the peer's own syncs fail,** `progress` may still lag. Both figures are then true: `status` syncs the ledger itself, and `progress`
counts what the peer has synced. Neither fell over a kill or a power cut, so nothing was changed.
`test_what_status_shows_while_the_peers_syncs_fail_outlasts_a_power_cut` in `tests/system/test_medium.py` holds that.
