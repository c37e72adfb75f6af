# A late correction never fits (open)

**Found by** a model testing the core. A laptop with room for 1.5 bundles had 60% of version 1 when 40 bytes were corrected. It installed version 1, and was then too full.

**Cause.** Whether a version is worth finishing takes no account of room.

**What failed.** We had the correction take over if both versions would not fit whole, and the case then took 17 s. A model testing that fix showed two worse things.
A laptop with room enough installed none of 19 versions, and another gave up a nearly whole version for one whose holder then left. What an update needs is known only from its index,
which the peer has not fetched when it chooses. We undid the fix, since the laptop at least has a version, and says that it is too full.

**Test.** `test_a_late_correction_needs_no_room_for_a_second_copy` is expected to fail.
