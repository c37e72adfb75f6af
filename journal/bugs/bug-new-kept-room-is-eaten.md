# A large download ate the room that was kept for a small one

- **Found by:** A model testing the store, in the fix for [bug 47](bug-47-stuck-though-it-fits.md).
- **How it showed:** Bundles of 100 and 40 MB were being fetched fast when another program filled the disk. In some runs both stayed stuck.
- **Cause:** If the small one noticed first, it was refused for the sake of the large one's share, which no longer fitted at all. The
  ballast was then given back, and the large one wrote into it until its next commit.
- **Fix:** A share that does not fit by itself is revoked when any version renews. The ballast is left alone while the shares do not all
  fit. A version that has been refused writes nothing more while another wants the room.
- **Tests:** `test_a_fast_large_download_leaves_a_small_one_the_room_that_was_kept_for_it` in `test_room.py`, and
  `Room.WhatIsLeftGoesToTheVersionThatFitsWhicheverAsksFirst`.
- **Cost:** The refused version fetches again what was on its way to the disk.
