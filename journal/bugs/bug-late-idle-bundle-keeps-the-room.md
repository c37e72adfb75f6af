# A bundle with no holder kept an urgent one out

**Found by** a model testing the core.

**How it showed.** With 49 MB free, 1% of a 40 MB bundle kept out 15 MB of priority 9.

**Cause.** A reservation lasted for ever.

**Fix.** One that gains nothing yields to a higher priority. docs/disks.md has the rule.

**Test.** `Rooms.ABundleThatGainsNothingGivesItsRoomOnlyToAMoreUrgentOne`, and the two after it.

**What failed.** In the first form an urgent bundle with no holder kept the room for good. In the second, an outage of
30 s cost it the room. Models testing the fix found both.

**What is left.** The store knows nothing of holders. After an outage of over 10 minutes, either bundle may be the one
that gets the room.
