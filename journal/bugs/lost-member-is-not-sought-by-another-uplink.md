# A lost member of the site is not sought by another uplink (open)

- **Found by:** a model that checked the change which gives listeners their first uplink back. It has been seen only in the simulator.
- **How it showed:** Without that change, mixed seeds 31297 and 41227 each leave a listener unfinished, though a member of its site has the bundle and its second uplink leads there.
  So a program could finish those two. The other seven seeds named there pass once UDP is back.
- **Cause:** Other uplinks are tried only for first contacts, outsiders, and addresses that were saved before the last start.
- **Tried:** Giving `Paths` the present and lost neighbours at each review finishes 31297 and the test, but not 41227. It was left out, since the answer of a member behind a router could then move a laptop to an uplink that is dead further on.
- **Test:** `ALostMemberOfTheSite.IsNotYetSoughtByAnotherUplink`, which is expected to fail.
