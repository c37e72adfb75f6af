# A correction cost a laptop its saved packets

**Found by** models testing delivery and saved progress.

**How it showed.** A far laptop on a cast had saved 283 of 500 MB as packets, and had to receive 447 MB after a
correction of 100 bytes. A listener had no whole version after hearing 3.8 copies.

**Cause.** Only pieces in memory were handed on. Logged packets stayed with their version.

**Fix.** `PacketHeir` gives a version the logged packets of the very same blobs, by hash, if the geometry is the same.
It copies them where room is plentiful, and otherwise moves them from the end of the old log. The far laptop now
receives 148 MB after saving 321.

**Test.** `Corrections.KeepTheLoggedPacketsOnceEachHoweverManyFollow` and `KeepThemWhereOnlyOneLogFits`.

**Cost.** The old log is read and written once before the new version is planned.

**A wrong guess.** That was not enough for the listener, which rose to 99% and stayed there: the changed segment never
got enough of a pass. With the broadcaster sending changed segments first, it is whole after 1.4 copies.
