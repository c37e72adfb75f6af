# A trickling patch kept a camp from a courier's whole version (open)

**Found by** a model testing the core. A patch of 1.5 MB came over 32 kbit/s, and for 120 s the camp took nothing from a laptop on its LAN that had the version from a stick.

**Cause.** Any gain of a patch kept the version's own segments from being requested.

**What failed.** We had the peer time the patch for 20 s, and give it up if the site's copy would come sooner even at 2 Mbit/s. The case then took 25 to 30 s.
But a model testing that fix saw a laptop with `--down 48kbit` drop a patch of 0.6 MB for all 12 MB, under the same cap. Nothing is known of the site's rate until it is tried.
We undid the fix, since the patch does arrive. Fetching both at once might do.

**Test.** `TricklingPatch.IsKnownToHideAMemberThatHasTheVersionItself` expects the failure.
