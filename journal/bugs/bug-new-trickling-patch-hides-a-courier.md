# A trickling patch kept a camp from a courier's whole version

**Found by** a model testing the core. A patch of 1.5 MB came over 32 kbit/s, and for 120 s the camp took nothing from a laptop on its LAN that had the version from a stick.

**Cause.** Any gain of a patch kept the version's own segments from being requested.

**Fix.** Once the site has had the version for 20 s, but not the patch, a peer asks the site's members for segments too. The patch goes on, and no segment is asked of an outsider.
With real processes, a camp of three then had 12 MB 21 s after the courier came. Before, it had not finished after 120 s.

**Test.** `TricklingPatch.HidesNoMemberThatHasTheVersionItself`.

**Cost.** Some bytes may come both ways. So a peer whose `--down` also caps its site keeps to the patch, which is the fewest bytes.

**What failed.** An earlier fix gave the patch up if the site's copy would come sooner even at 2 Mbit/s.
A model testing it saw a laptop with `--down 48kbit` drop a patch of 0.6 MB for all 12 MB, under the same cap. Nothing is known of the site's rate until it is tried.

**A second fix.** That held even for a cap far above the patch's rate, as a model testing the first found. Now the site is asked if, at the cap, the version would come sooner than the rest of the patch at its measured rate.
A patch that fills the cap is thus never passed over for more bytes. `TricklingPatch.NorUnderACapThatCoversTheSite` had expected that failure.
