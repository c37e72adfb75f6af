# Bug: a pause behind a relay gave up a half-fetched patch

**Found by** a model testing the core. After a pause of 20 s an update cost 22 MB, not 3.4.

**Cause.** A pause counted as time in which the patch failed to come. It was taken up again only from a neighbour with all of it, which a relay is not.

**Fix.** Only time in which the peer takes data counts. Behind a relay, the patch gets another try once segments come again.

**Cost.** If the patch is really gone, that try costs 10 s, once.

**Test.** `Relays.GoOnWithAPatchAfterAPauseOrAnOutage`. The script's update costs 3.4 MB.
