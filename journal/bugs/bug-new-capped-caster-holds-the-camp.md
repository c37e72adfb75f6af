# A caster that was given a low cap held its camp to that pace

**Found by** a model testing the core. After `limit --up 64kbit` on the casting gateway, the camp had 36% after 100 s, beside an idle link of 6 Mbit/s. `--down 32kbit` did the same.

**Cause.** A change of caps ended the cast, but the same peer began another at once. Members never stand against a caster.

**Fix.** A caster whose cap is lowered sends no cast on the LAN for 30 s, in which the site elects another gateway. The finder's two cases take 30 and 31 s.

**What failed.** We thought of barring any caster whose cap is far under its channel's rate. That would end casts in every camp with a metered link, so we did not try it.

At first any lowered cap counted, so `--down 50mbit` on the only holder stopped its cast, as a model testing the fix showed. Now the cap must halve the cast's rate.

**Cost.** If that peer is the only holder, its crowd uses unicast for those 30 s.

**Test.** `OnOneChannel.ACasterThatIsGivenALowCapMakesWay`. Its half with `--up` fails without the fix. The simulator did not show the other half.
