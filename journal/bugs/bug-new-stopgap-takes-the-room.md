# An older version took the newest one's room

- **Found by** a model testing the core.
- **How it showed.** A new laptop with room for one and a half copies lost its link for 30 s, and installed an older version from a neighbour. The newest then never fitted.
- **Cause.** A version lost its reservation when the peer fell back from it.
- **Fix.** It keeps the room for its rest until it has gained nothing for 10 minutes.
- **Test.** `tests/store/stopgap_test.cpp`.
- **Cost.** Such a laptop is without files for up to 10 minutes longer.
- **What failed.** At first a restart ended the wait, for the sake of laptops with short runs. A model testing it got the same stall by a restart. Now each start begins the wait again: such a laptop has no files until a holder is back, but then needs no person.
- **What would not do.** Without an end, a head that nobody holds would leave it with no files for good. So a longer outage still lets the older version in, and `status` then says how much to free.
- **Also.** That room at first kept out an urgent bundle too, as a model testing it found. It now yields to a higher priority.
