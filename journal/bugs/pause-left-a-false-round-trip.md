# A pause left a false round trip

**Found by** a model testing delivery. After a stop of 20 s, one satellite laptop in four kept to half of its rate.

**Cause.** Stamps wrap after 16.4 s, so a report that had waited in the socket could pass for a very short round trip, which was kept for good. The data that had waited
passed for a queue of seconds.

**Fix.** Just after a silence of 8 s, no round trip becomes the least. Data that has waited through a pause times nothing.

**Test.** `tests/rate/path_test.cpp` and `tests/sim/changing_links_test.cpp`. The tester's four laptops now get 6.3 to 6.9 Mbit/s of 6.6.

**Cost.** An idle path that has really become shorter is learnt only once it is used.

**What failed.** Dropping every run of over 256 losses hid real floods: a policed laptop was sent 500 Mbit/s.
