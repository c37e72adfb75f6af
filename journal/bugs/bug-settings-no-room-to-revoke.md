# Settings left no room for a revocation

**Found by** a model testing `kestrel set`, and by one testing limits. After some 22 commands for thousands of machines, `revoke` gave 2.

**Cause.** Room was kept by entries and not by bytes, and both kinds shared it.

**Fix.** Each book has its own room, and the rules travel first. Only settings for single machines are refused when half is used, so the fleet can still be paused.

**Test.** `Records.KeepRoomForARevocationAndAPauseHoweverManySettingsThereAre`. Those settings now have 4 MiB and 4,096 entries, where they had 8 MiB and 2,048.
