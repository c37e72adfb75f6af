# An urgent bundle got no room, or lost it at a correction

**Found by** a model testing the store.

**How it showed.** Urgent orders never arrived beside maps that had reserved the room first. In another run the maps took it while a correction's index was fetched.

**Cause.** A reservation yielded only after 20 s with no gain, and ended when its version was replaced.

**Fix.** A reservation always yields to a higher priority, and passes to a correction. The timers are gone.

**Test.** `Rooms.AnUrgentBundleTakesTheRoomThatAnotherHasYetToFill` and `Corrections.KeepTheRoomFromABundleThatWaits`.

**Cost.** An update that would have given room back may now wait behind an urgent bundle, where both would have fitted in the other order.
