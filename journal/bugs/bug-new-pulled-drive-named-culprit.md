# A peer whose drive was pulled was named as a culprit

**Found by** a model that recorded fleets under faults.
Its neighbour said that it "offers data that it does not deliver".

**Cause.** That was true. An offer ends when a check finds the segment lost, and no check can run without the drive.

**Fix.** Once a read has failed and the output folder gives an I/O error, the bundle offers nothing, as it does while reads hang. The peer looks
again every second.

**Test.** `test_a_peer_whose_drive_is_away_offers_nothing_until_it_is_back` in `tests/system/test_medium.py`, which fails without the fix.

**Later.** A model testing the store showed the same with a drive that fails but stays mounted, since the cache still answers for the output
folder. So did a folder that the peer may not enter. The peer now tries to open the very files whose read has failed, for as long as the version is blocked.
All four cases of `test_a_peer_that_cannot_open_its_files_offers_nothing_until_it_can` failed before.

**A bug of that fix,** found by a model testing it: one closed folder stopped the offer of the whole bundle, so two peers that each had another folder closed
could not serve a third. The offer now ends only if a sample of 64 segments cannot be opened either. `test_a_peer_that_cannot_enter_one_folder_serves_the_others`
failed before. Such a peer still offers the segments that it cannot read, and can be named for that. The store can hide only a whole
bundle from its neighbours, and no fix was tried. `tests/system/test_open_offers.py` shows it, and is expected to fail.
