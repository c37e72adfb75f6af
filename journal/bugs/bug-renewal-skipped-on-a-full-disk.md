# A power cut took back a link whose renewal had failed

**How it showed.** It was known from reading the code. `failed_sync_test.cpp` fails each changing call of an install in turn, kills the peer, starts it, and cuts the
power after `complete`. Two new scenes leave no inode free at that start. Both failed, at the sync that ends the switch.

Two more scenes use a drive that cannot exchange names, and they failed with **no** full disk. The renewal knew only the exchange, so it never worked on exFAT, NTFS or NFS.
There the pointer, the fixed link, the pointers' folder and the links folder itself could each be lost.

**Cause.** The start ignored a failure of [the renewal](../design/store/renewed-names.md), so that a full disk could still serve, and then counted the switch as made.

**The rule.** A switch counts only once the running process has given the name and synced it. If the renewal fails, the bundle is stuck, says why, and tries again each second.

| Option | Verdict |
|---|---|
| Make the whole switch again | It waits for programs that have the new databases open, perhaps for days, and it needs room |
| Serve, and withhold `complete` until there is room | The ledger would need one more state, which a second restart must not lose |
| **Move the link away and back, if the exchange fails** | Chosen. It needs no room. The name is missing between two calls, and the note that a switch with databases uses brings it back after a kill |

A pointer is aimed again by one rename. The fixed link is made again only for a bundle's first tree, since no later switch makes it.

**The cost.** A peer that was killed within a switch, and whose output folder is then read-only, no longer serves that bundle until the folder can be written.
