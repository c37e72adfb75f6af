# A stream on the LAN drove a peer off its only working uplink

**Found by** a model testing the fixes to uplinks.

**How it showed.** The dish was dead, the phone was metered, and a first contact on the camp's LAN took TCP. At each probe that drew its stream, the peer went back to the dish, and the download paused for up to 10 s.

**Cause.** [An earlier fix](metered-udp-hid-a-free-uplink-with-only-tcp.md) took any stream by a free link as proof of a free uplink.

**Fix.** The stream must lead beyond the site.

**Test.** `test_but_not_for_a_first_contact_on_the_lan_that_answers_by_tcp`.

**Cost.** The earlier fix no longer helps if the first contact has a private address, unless a tunnel or proxy leads there.
