# A trickling patch kept a camp from a courier's whole version

**Found by** a model testing the core. A patch of 1.5 MB came over 32 kbit/s, and for 120 s the camp took nothing from a laptop on its LAN that had the version from a stick.

**Cause.** Any gain of a patch kept the version's own segments from being requested.

**Fix.** When the site has the version and not the patch, the peer times the patch for 20 s. It gives that up if the version would come sooner even at 2 Mbit/s, and takes it up again if the member leaves.

**What failed.** The finder's script still failed once. We took the reason to be that the patch's index had not come, so that its size counted as nothing.

**Cost.** On a local network that is slower than that, the choice can be the slower one.

**Test.** `TricklingPatch.GivesWayToAMemberThatHasTheVersionItself`.
