# With very many stuck versions, status passed old ones

**Found by** a model testing the core, from reading. A test of the store then showed it: of 200 bundles with an update on a full disk, 17 counted as complete.

**Cause.** `STATE/stuck` has a fixed size, and silently left out the versions that did not fit.

**Fix.** A list with no room for one more head may have left some out, so no ledger counts as complete while it is so. The format is as it was.

**Test.** `Rooms.NoOldVersionPassesForCompleteHoweverManyUpdatesAFullDiskCannotRecord`.

**What failed.** A model testing the fix restarted the peer with `--only`. The other bundles' entries then kept the list full for good. A peer that
starts with a full list now drops the versions that it does not take.

**Cost.** Bundles that are up to date are shown as incomplete too, until the list has room. A peer that is restarted, given room and cut off
from the fleet still forgets the versions that were left out, until it hears of them again.
