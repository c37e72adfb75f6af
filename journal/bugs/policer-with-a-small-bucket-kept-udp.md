# A laptop stayed on UDP behind a policer with a small bucket

**Found by** the simulator's tests of streams. It was a known issue.

**How it showed.** A policer left 20 packets a second of a link of 20 Mbit/s, and the laptop never tried TCP.

**Cause.** A trial needs over 60% loss, or a link that the packets' spacing shows to be thin. Here rate control soon lost only 30 to 45%, and no two packets came together, so the link was never measured.

**Fix.** A link that stays unmeasured and loses over a fifth counts as thin. As before, ten minutes of the download must be left.

**Test.** `ByStreams.AreTriedBehindAPolicerWithASmallBucket`.

**Cost.** None was seen. With 30 laptops at 30% loss and a source that was capped or thin (0.3 and 2 Mbit/s, two seeds each), nobody made a trial. At first all 30 did under a `--down` of 37 kbit/s,
so the rule does not apply under a cap of 2 Mbit/s or less. Such a laptop stays on UDP behind this policer.
