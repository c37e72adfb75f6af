# A lost member of the site was not sought by another uplink

- **Found by:** a model that checked the change which gives listeners their first uplink back. It has been seen only in the simulator.
- **How it showed:** Without that change, mixed seed 31297 left a listener unfinished, though a member of its site had the bundle and its second uplink led there.
- **Cause:** Other uplinks were tried only for first contacts, outsiders, and addresses that were saved before the last start. A metered one was tried only for first contacts (seed 41930).
- **Fix:** `Paths` remembers eight members, and dials a lost one while the way out is blocked. Its answer only adds a connection, since that uplink may be dead further on. After four minutes a metered uplink's one dial goes to such addresses too.
- **Wrong guess:** 41227 was thought to be the same. Its camp has no beacons and no way out, so its members never learn each other's addresses.
- **Test:** `ALostMemberOfTheSite.IsSoughtByAnotherUplink`. The metered case has only its seed.
